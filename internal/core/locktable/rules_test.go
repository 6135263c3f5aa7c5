//go:build !race

package locktable

import (
	"maps"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// These are the promises that TestAgreesWithTheModel checks at every step.

// checkHeld: exclusion, the bound, and that nothing owed is ever lost.
func (w *world) checkHeld() {
	for i, t := range w.txns {
		if got, want := w.locksOf(t).canonical(), t.held.canonical(); !slices.Equal(got, want) {
			w.Fatalf("txn %d holds %v, want %v", t.name, got, want)
		}
		if h := t.real.find(w.table); h != nil && h.tally.entries() != t.held.entries() || t.held.entries() > w.limits.exact()+2 {
			w.Fatalf("txn %d retains %d entries under %+v, and counts %+v", t.name, t.held.entries(), w.limits, h.tally)
		}
		for i := 0; t.real.Uses(w.table) && i < keyspace.NumModes; i++ {
			atLeast := t.held.keys().where(func(l mlock) bool { return l.mode >= keyspace.Modes[i] })
			if h := t.real.find(w.table); int(h.tally.keys[i]) != atLeast.entries() {
				w.Fatalf("txn %d holds %v, and counts %+v", t.name, t.held, h.tally)
			}
		}
		if lost := t.owed.where(func(l mlock) bool { return !t.held.satisfy(l) }); len(lost) > 0 {
			w.Fatalf("txn %d has lost %v", t.name, lost)
		}
		if t.real.holder != t.holder || t.real.State() != t.state {
			w.Fatalf("txn %d should be %v, and a holder: %v", t.name, t.state, t.holder)
		}
		for _, o := range w.txns[:i] {
			if t.held.conflict(o.held) {
				w.Fatalf("txns %d and %d hold one key", t.name, o.name)
			}
		}
	}
}

// checkCover: each range of a replacement begins and ends on something that was asked for in its mode, and nothing in that mode is left out.
func (w *world) checkCover(asked, after, cover mlocks) {
	for _, r := range cover {
		if inside := asked.in(r.mode).where(r.covers); len(inside) == 0 || inside.hull() != r {
			w.Fatalf("%v is not the smallest cover of %v", r, inside)
		}
		if len(after.in(r.mode)) != len(cover.in(r.mode)) {
			w.Fatalf("%v leaves out some of %v", cover, after.in(r.mode))
		}
	}
}

func (w *world) verdict(c *mcall) verdict {
	var cover mlocks
	if real := c.txn.real.call(c.id); w.limits.KeepGaps && real != nil {
		cover = w.locksInCover(real.cover)
	}
	return c.judge(w.limits, w.table.IsSharded(), cover)
}

// ahead returns the earlier calls of other transactions that wait inside, unless c passes them.
func (w *world) ahead(c *mcall) (calls []*mcall) {
	for _, o := range w.waiting {
		if o == c || c.passes {
			break
		}
		if o.txn != c.txn && !o.outside() {
			calls = append(calls, o)
		}
	}
	return calls
}

func (w *world) heldByOthers(t *mtxn) (locks mlocks) {
	for _, o := range w.txns {
		if o != t {
			locks = append(locks, o.held...)
		}
	}
	return locks
}

// mayPass reports whether anyone could be waiting for the transaction of c, which would let c go first.
// An earlier call can wait even for a holder that has nothing here, since its call binds newcomers.
func (c *mcall) mayPass() bool {
	return c.passes || c.txn.holder
}

// rangesInTheWay returns the ranges that may block c, and those that surely do.
func (w *world) rangesInTheWay(c *mcall) (may, sure mlocks) {
	blocks := func(need mlocks) func(mlock) bool {
		return func(r mlock) bool { return need.conflict(mlocks{r}) }
	}
	need := w.verdict(c).need
	sure = w.heldByOthers(c.txn).ranges().where(blocks(need))
	may = slices.Clone(sure)
	for _, o := range w.ahead(c) {
		awaited := w.verdict(o).need.ranges().where(blocks(need))
		if w.goesFirst(c, need) && o.real().band != overdue {
			awaited = awaited.replacements()
		}
		if len(awaited) > 0 {
			may = append(may, awaited...)
			if !c.mayPass() && !w.isConfined(o) {
				sure = append(sure, awaited...)
			}
		}
	}
	return may, sure
}

func (w *world) isConfined(c *mcall) bool { return c.txn.real.call(c.id).scope.confined }

// mayReserve returns the most that rule 10 lets a waiting call reserve. Inside
// a writing range that blocks it, a reservation that is no stronger holds up nobody else.
func (w *world) mayReserve(c *mcall) (locks mlocks) {
	may, sure := w.rangesInTheWay(c)
	scopes := may.writing()
	common := mlock{lo: 0, hi: math.MaxInt, mode: keyspace.Exclusive}
	for _, r := range sure {
		common.lo, common.hi = max(common.lo, r.lo), min(common.hi, r.hi)
	}
	if len(sure.writing()) == 0 {
		scopes = append(scopes, common)
	}
	for _, scope := range scopes {
		for _, l := range w.verdict(c).need {
			l.lo, l.hi = max(l.lo, scope.lo), min(l.hi, scope.hi)
			if l.lo <= l.hi {
				l.mode = min(l.mode, scope.mode)
				locks = append(locks, l)
			}
		}
	}
	return locks
}

// justified reports whether the contract lets c wait for need.
func (w *world) justified(c *mcall, need mlocks) bool {
	return need.conflict(w.heldByOthers(c.txn)) || slices.ContainsFunc(w.waiting, func(o *mcall) bool {
		reserves := need.conflict(w.binding(o, c, need)) && need.conflict(w.mayReserve(o))
		return (reserves || w.starvedBefore(o, c, need)) && !c.txn.held.conflict(w.verdict(o).need)
	})
}

func askedFor(l mlock) bool { return l.kind == explicitRange }

// starvedBefore reports whether rule 10 gives way for o, so that c may wait for it. That is only for a range that c has asked for,
// and not while a coarsened range blocks o, unless a writing range that was asked for does too.
func (w *world) starvedBefore(o, c *mcall, need mlocks) bool {
	bound := w.config.Bounds.laterRanges()
	if o.txn == c.txn || o.id > c.id || c.passes || o.real().laterRanges < bound {
		return false
	}
	if o.laterRanges < int(bound) {
		w.Fatalf("call %d is starved, after %d ranges have passed it", o.id, o.laterRanges)
	}
	may, sure := w.rangesInTheWay(o)
	forCoarse := len(sure.replacements()) > 0 && len(may.writing().where(askedFor)) == 0
	return !forCoarse && need.where(askedFor).conflict(w.verdict(o).need)
}

// checkQueue: no wake-up is missed, and each call reserves what it should.
func (w *world) checkQueue() {
	for _, c := range w.waiting {
		if c.outside() {
			continue
		}
		if v := w.verdict(c); v.overLimit || !w.justified(c, v.need) {
			w.Fatalf("call %d waits for no reason: %+v", c.id, v)
		}
		real := c.real()
		if real.shrunk != c.tailStamp && w.config.Bounds.Front != 0 {
			c.stops, c.tailStamp = nil, real.shrunk // it may have been in a tail since the last check
		}
		if real.inTail != nil {
			w.checkTail(c)
			continue
		}
		// The stops come from the lock table, so they must be ones that the call may have.
		forgotten := func(k keyspace.Key) bool { return !slices.Contains(real.stops, k) }
		if real.stops != nil && (c.among <= w.shard.crowd || slices.ContainsFunc(c.stops, forgotten)) {
			w.Fatalf("call %d reserves only %v, after %v, and was one of %d waiting", c.id, real.stops, c.stops, c.among)
		}
		c.stops = real.stops
		if ahead := real.behind; ahead != nil && ahead.scope.inRange() && !real.scope.confined {
			w.Fatalf("call %d waits behind a confined call, and reserves all that it needs", c.id)
		}
		if may, _ := w.rangesInTheWay(c); real.scope.inRange() && len(may) == 0 && real.behind == nil {
			w.Fatalf("call %d is confined, and no range blocks it", c.id)
		}
		w.checkStuck(c)
		w.checkReservation(c)
		w.checkBand(c)
	}
}

// checkTail: only a newcomer stands in a tail, with no claims but its own kind, and its leader reserves the key that it queues for.
func (w *world) checkTail(c *mcall) {
	real := c.real()
	if c.txn.holder || w.isOverdue(c) || len(real.wanted)+len(real.reserved) > 0 || real.stuck() || real.tail.first() != nil {
		w.Fatalf("call %d stands in a tail, and reserves %v", c.id, w.reserved(real))
	}
	end := &real.link
	for end.call != nil {
		end = end.next
	}
	i := slices.IndexFunc(w.waiting, func(o *mcall) bool { return &o.real().tail.end == end })
	if key := below(w.keys, real.key); i < 0 || !c.asked.have(key) || !w.reserved(w.waiting[i].real()).have(key) {
		w.Fatalf("call %d stands in a tail for key %d, which has no leader", c.id, key)
	}
}

type sighting struct {
	call    uint64
	blocker *mtxn
}

// edges reads all edges, after the cycles of queue order that reading them resolves.
func (w *world) edges() map[sighting]Edge {
	for {
		edges := map[sighting]Edge{}
		for _, t := range w.txns {
			w.shard.edgesOfEachCall(t.real, func(e Edge) {
				s := sighting{e.Call, e.Blocker.Data.(*mtxn)}
				if _, twice := edges[s]; twice || s.blocker == t {
					w.Fatalf("edge %+v is repeated, or leads to its own transaction", e)
				}
				edges[s] = e
			})
		}
		if w.shard.due.first() == nil {
			return edges
		}
		for _, c := range w.waiting {
			c.passes = c.txn.real.call(c.id).passes
		}
		w.work()
	}
}

// checkEdges: hard edges are exactly the conflicts, every waiting call but one that is passive has an edge, and Blockers covers them all.
func (w *world) checkEdges() {
	edges, blockers := w.edges(), map[*mtxn]int{}
	w.shard.blockers(func(t *Txn) { blockers[t.Data.(*mtxn)]++ })
	w.checkPairs(edges)
	inTheWay := map[*mtxn]bool{}
	for i, c := range slices.Concat(w.waiting, w.passives) {
		need, found, passive := w.verdict(c).need, false, i >= len(w.waiting)
		if c.outside() {
			need, found = nil, true // it holds nothing, so no cycle runs through it
		}
		inTail := c.real().inTail != nil // likewise, but it has its edges
		for _, t := range w.txns {
			s := sighting{c.id, t}
			e, ok := edges[s]
			hard := t != c.txn && t.held.conflict(need)
			if hard != (ok && !e.Soft) || passive && e.Soft || ok && (hard || !inTail) && blockers[t] != 1 {
				w.Fatalf("call %d and txn %d: conflict %v, edge %v %+v, blocker %d times", c.id, t.name, hard, ok, e, blockers[t])
			}
			if at := (mlocks{w.mlock(e.Keys, keyspace.Exclusive, 0, 0)}); hard && !(at.conflict(need) && at.conflict(t.held)) {
				w.Fatalf("edge %+v names keys on which they do not meet", e)
			}
			found, inTheWay[t] = found || ok, inTheWay[t] || hard
			w.checkStamp(s, hard && !inTail, e.Stamp)
		}
		if passive || inTail {
			continue
		} else if !found {
			w.Fatalf("call %d has no edge", c.id)
		}
		for _, o := range w.waiting {
			inTheWay[o.txn] = inTheWay[o.txn] || need.conflict(w.binding(o, c, need)) || w.starvedBefore(o, c, need)
		}
	}
	for t := range blockers {
		if !inTheWay[t] {
			w.Fatalf("txn %d is listed as a blocker, and blocks nobody", t.name)
		}
	}
}

// checkStamp: an edge that lapsed and came back has another stamp.
func (w *world) checkStamp(s sighting, hard bool, stamp uint32) {
	old, seen := w.stamps[s]
	if hard && w.lapsed[s] && old == stamp {
		w.Fatalf("the edge of call %d lapsed and kept its stamp", s.call)
	}
	w.lapsed[s] = seen && !hard
	if hard {
		w.stamps[s] = stamp
	}
}

// checkPairs: a walk over all the calls of a transaction has one hard edge to each of its blockers, and every soft edge.
func (w *world) checkPairs(edges map[sighting]Edge) {
	for _, t := range w.txns {
		got, want, walk := map[sighting]int{}, map[sighting]int{}, Walk{}
		if w.oneIn(2) {
			walk = Walk{Candidates: len(w.txns), Among: func(i int) *Txn { return w.txns[i].real }}
		}
		pair := func(e Edge) sighting {
			if e.Soft {
				return sighting{e.Call, e.Blocker.Data.(*mtxn)}
			}
			return sighting{0, e.Blocker.Data.(*mtxn)}
		}
		for _, e := range edges {
			if t.real.call(e.Call) != nil {
				want[pair(e)] = 1
			}
		}
		w.shard.edges(t.real, walk, func(e Edge) {
			alone := edges[sighting{e.Call, e.Blocker.Data.(*mtxn)}]
			if walk.Among != nil {
				alone.Keys = e.Keys // they may meet in several places
			}
			got[pair(e)]++
			if e != alone {
				w.Fatalf("a walk over that call alone did not find %+v", e)
			}
		})
		if !maps.Equal(got, want) {
			w.Fatalf("txn %d has the edges %v, want %v", t.name, got, want)
		}
	}
}
