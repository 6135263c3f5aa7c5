//go:build !race

package locktable

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// The model in model_test.go predicts every answer, and so draws only what it can predict. This one takes the shard's word for
// who is granted, and draws the rest: provisional parts that overlap, calls that are asked again, a shortage of memory, surveys,
// and a move at any step, even in the middle of a rollback or of a call. It checks what is held, and that the indexes say the same.
func TestPartsMovesAndFullMemoryKeepTheIndexesTrue(t *testing.T) {
	for name, size := range map[string]struct{ keys, budget, rounds int }{"tiny": {6, 4, 6}, "small": {24, 20, 3}, "runs": {200, 180, 1}} {
		t.Run(name, func(t *testing.T) {
			if size.keys > minRun {
				suite.Long(t)
			}
			t.Parallel()
			suite.Check(t, size.rounds, func(t *rapid.T) { newPartsWorld(t, size.keys, size.budget).run() })
		})
	}
}

// This also draws bursts of calls that are alike, grants that are kept in slices, tails, and moves by way of version 0.1.0.
// Here the call for a range that is final from the start always succeeds: see TestARangeThatFitsOnlyByAbsorbingCanBeRevoked.
func TestBurstsOfCallsLoseNothingAndKeepTheBound(t *testing.T) {
	for name, size := range map[string]struct{ keys, budget int }{"tiny": {6, 4}, "small": {24, 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			suite.Check(t, 3, func(t *rapid.T) {
				w := newPartsWorld(t, size.keys, size.budget)
				w.bursts, w.config.Bounds.Front = true, w.number(3)
				w.shard.Reconfigure(w.config)
				w.run()
			})
		})
	}
}

// A partsWorld has a world's dice, keys and shard, and transactions of its own.
type partsWorld struct {
	*world
	parties []*party
	ballast int64 // the lock memory that other shards use
	bursts  bool
	seen    map[edgeOf]seenEdge
}

// A party is a transaction as its client knows it.
type party struct {
	mtxn
	requests    []*request
	rollingBack bool
	rollBackTo  uint32
}

type request struct {
	Request
	locks   mlocks // what it asked for, and once it is granted what is left of that
	status  Status // Granted, Waiting or Staged
	sent    int    // keys, while it is staged
	settled bool   // its client has heard the answer, so it neither asks again nor gives it back
}

func newPartsWorld(t *rapid.T, keys, budget int) *partsWorld {
	w := &partsWorld{world: newWorld(t, keys, budget), seen: map[edgeOf]seenEdge{}}
	w.shard.Close()
	w.config.Memory, w.config.Bounds.LaterRanges = NewMemory(4<<20), 1
	w.config.Done, w.config.Queuing, w.config.Wanted = w.done, nil, nil
	w.config.Bounds.Burst = w.number(3)
	w.shard = NewShard(w.config)
	for i := range w.txns {
		w.parties = append(w.parties, &party{mtxn: mtxn{name: i}})
	}
	return w
}

func (w *partsWorld) run() {
	for _, dice := range slices.Concat(rapid.SliceOfN(rapid.SliceOf(rapid.Uint32()), 15, 15).Draw(w.T, "steps")...) {
		w.dice = w.config.Seed + uint64(dice)<<32
		w.step(w.parties[w.number(len(w.parties))])
		w.checkStamps()
		if w.oneIn(2) {
			w.work()
		} else if w.oneIn(2) {
			w.shard.Work()
		}
		w.checkStamps()
		w.checkLocks()
		w.checkIndexes()
	}
	for _, t := range w.parties {
		w.release(t)
	}
	w.work()
	if used := w.config.Memory.Used() - w.ballast; used != 0 || len(w.shard.tables) > 0 {
		w.Fatalf("%d bytes and %d tables are left", used, len(w.shard.tables))
	}
}

func (w *partsWorld) step(t *party) {
	switch n := w.number(40); {
	case n < 3:
		w.move()
	case n < 5:
		w.fillMemory()
	case n < 6:
		w.survey()
	case n < 7:
		w.shard.Admit()
	case t.real == nil:
		if t.real = w.shard.Begin(); t.real != nil {
			t.real.Data = t
		}
	case n < 9:
		w.release(t)
	case t.rollingBack:
		t.rollingBack = w.shard.Rollback(t.real, t.rollBackTo)
	case n < 11:
		w.beginRollback(t, uint32(w.number(2)))
	case n < 13:
		w.unlock(t, uint32(w.number(2)))
	case n < 14:
		w.shard.SetState(t.real, State(w.number(int(Long)+1)))
	case n < 26:
		w.lockAll(t)
	case n < 28 && w.bursts:
		w.burst(t)
	case n < 30 && w.bursts:
		w.keepBelow(t)
	default:
		for _, r := range slices.Clone(t.requests) {
			if !r.settled && !w.oneIn(3) {
				w.carryOn(t, r)
			}
		}
	}
}

// lockAll sends one to three requests. They often name some keys of an earlier one, in its mode and at its level.
func (w *partsWorld) lockAll(t *party) {
	parts, call := 1+w.number(3), uint64(1+len(t.requests))
	for range parts {
		c, drawn := w.newCall(&t.mtxn)
		r := &request{Request: drawn, locks: c.asked}
		if len(t.requests) > 0 && w.oneIn(2) {
			like := t.requests[max(len(t.requests)-1-w.number(3), 0)]
			r.Request, r.locks = like.Request, nil
			r.ID, r.Keys = c.id, slices.Clone(like.Keys[min(w.number(2), max(len(like.Keys)-1, 0)):])
			r.locks = w.locksAskedBy(&r.Request)
		}
		r.Provisional, r.Holder, r.NoWait = parts > 1 || w.oneIn(3), w.oneIn(2), w.oneIn(8)
		r.Revocable, r.Call = parts == 1 && w.oneIn(2), call
		t.requests = append(t.requests, r)
		w.send(t, r)
	}
}

// burst sends revocable calls that are nearly alike: a range slides, so that each can absorb the same keys, and none another.
func (w *partsWorld) burst(t *party) {
	_, like := w.newCall(&t.mtxn)
	lo, width := w.number(len(w.keys)), w.number(len(w.keys))
	for range 2 + w.number(5) {
		w.calls++
		r := &request{Request: like}
		r.ID, r.Revocable, r.Keys = w.calls, true, slices.Clone(like.Keys)
		if lo = min(lo+w.number(2), len(w.keys)-1); !w.table.IsSharded() && width%3 > 0 {
			r.IsRange, r.Keys, r.Range = true, nil, keyspace.Range{Lo: w.keys[lo], Hi: w.keys[min(lo+width, len(w.keys)-1)]}
		}
		r.locks, t.requests = w.locksAskedBy(&r.Request), append(t.requests, r)
		w.send(t, r)
	}
}

// keepBelow says that the oldest calls have returned. The shard may take many steps to keep their grants.
func (w *partsWorld) keepBelow(t *party) {
	var id uint64
	for _, r := range t.requests {
		if !r.settled && (r.status != Granted || !r.Revocable || w.oneIn(8)) {
			break
		}
		r.settled, id = true, r.ID+1
	}
	w.Logf("txn %d keeps those below %d", t.name, id)
	w.shard.KeepBelow(t.real, id)
}

func (w *partsWorld) locksAskedBy(r *Request) (locks mlocks) {
	if r.IsRange {
		return mlocks{w.mlock(r.Range, r.Mode, r.Level, explicitRange)}
	}
	for _, k := range r.Keys {
		locks = append(locks, w.mlock(only(k), r.Mode, r.Level, exactKeys))
	}
	return locks
}

// send sends the rest of r, or some of it.
func (w *partsWorld) send(t *party, r *request) {
	piece, rest := r.Request, r.Keys[r.sent:]
	n := len(rest)
	if n > 1 && r.status != Waiting && w.oneIn(4) {
		n = 1 + w.number(n-1)
	}
	if r.sent == 0 {
		r.Part = 0
	}
	piece.Keys, piece.More, piece.Part = slices.Clone(rest[:n]), n < len(rest), r.Part
	res := w.shard.Lock(t.real, &piece)
	clear(piece.Keys)
	w.Logf("txn %d call %d (provisional: %v) sends %d of %v: %v", t.name, r.ID, r.Provisional, n, r.locks, res.Status)
	r.sent, r.Part = r.sent+n, r.Part+1
	w.answered(t, r, res)
}

func (w *partsWorld) answered(t *party, r *request, res Result) {
	switch res.Status {
	case Staged:
		r.status = Staged
	case Granted, Waiting:
		r.status, r.sent = res.Status, 0
		r.settled = w.bursts && r.status == Granted && r.IsRange && r.Revocable && !t.real.Revocable(r.ID)
	case Invalid:
		w.Fatalf("call %d is invalid", r.ID)
	default:
		t.requests = without(t.requests, r)
	}
}

func (w *partsWorld) done(real *Txn, id uint64, res Result) {
	t := real.Data.(*party)
	w.Logf("call %d: %v", id, res.Status)
	w.answered(t, t.requests[slices.IndexFunc(t.requests, func(r *request) bool { return r.ID == id })], res)
}

// carryOn does what a client may do next with a request.
func (w *partsWorld) carryOn(t *party, r *request) {
	switch n := w.number(6); {
	case n == 0 && (r.status != Granted || r.Provisional || r.Revocable):
		w.withdraw(t, r)
	case n == 1 && r.status == Waiting:
		w.shard.Pass(t.real, r.ID)
	case n == 2 && t.real.AwaitsAnswer(r.ID):
		w.shard.AnswerIsLate(t.real, r.ID)
	case t.real.AwaitsAnswer(r.ID):
		w.shard.Answer(t.real, r.ID)
	case r.status != Granted:
		w.send(t, r)
	case n == 1:
		w.askAgain(t, r)
	default:
		w.Logf("call %d is kept", r.ID)
		w.shard.Keep(t.real, r.ID)
		r.settled = true
	}
}

// askAgain sends a request whose grant was lost with a connection.
func (w *partsWorld) askAgain(t *party, r *request) {
	again := r.Request
	again.Part = 0
	if res := w.shard.Lock(t.real, &again); res.Status != Granted {
		w.Fatalf("call %d was granted, and asked again it is %v", r.ID, res.Status)
	}
}

func (w *partsWorld) withdraw(t *party, r *request) {
	w.Logf("call %d is withdrawn", r.ID)
	if w.bursts && r.Provisional && w.oneIn(2) {
		w.shard.WithdrawPart(t.real, r.ID, t.requests[w.number(len(t.requests))].ID)
	} else {
		w.shard.Withdraw(t.real, r.ID)
	}
	if r.Revocable {
		w.shard.Revoke(t.real, r.ID)
	}
	t.requests = without(t.requests, r)
}

// shed withdraws the requests above a level that are out, and forgets some locks of those that were granted.
func (w *partsWorld) shed(t *party, level int, goes func(mlock) bool) {
	for _, r := range slices.Clone(t.requests) {
		if int(r.Level) <= level || r.settled {
			continue
		}
		if r.status == Granted && (!r.Provisional || w.oneIn(2)) {
			r.settled = true // the word that it is kept may be lost
		} else {
			w.withdraw(t, r)
		}
	}
	for _, r := range t.requests {
		r.locks = r.locks.where(func(l mlock) bool { return !goes(l) })
	}
}

func (w *partsWorld) beginRollback(t *party, level uint32) {
	w.Logf("txn %d rolls back to %d", t.name, level)
	w.shed(t, int(level), func(l mlock) bool { return l.level > level })
	t.rollingBack, t.rollBackTo = w.shard.Rollback(t.real, level), level
}

func (w *partsWorld) unlock(t *party, level uint32) {
	odds := 1 + w.number(4)
	keys := slices.DeleteFunc(slices.Clone(w.keys), func(keyspace.Key) bool { return !w.oneIn(odds) })
	named := w.locksAskedBy(&Request{Keys: keys})
	w.Logf("txn %d unlocks %v back to %d", t.name, named, level)
	w.shed(t, -1, func(l mlock) bool { return l.level > level && l.kind == exactKeys && named.have(l.lo) })
	w.shard.Unlock(t.real, w.table, keys, level)
}

func (w *partsWorld) release(t *party) {
	if t.real == nil {
		return
	}
	w.Logf("txn %d releases", t.name)
	for w.shard.Dismantle(t.real, func(uint64) {}) {
	}
	w.shard.Release(t.real)
	*t = party{mtxn: mtxn{name: t.name}}
	maps.DeleteFunc(w.seen, func(e edgeOf, _ seenEdge) bool { return e.holder == t })
}

// fillMemory leaves lock memory empty, or so full that some sizes of transaction are refused, or all.
func (w *partsWorld) fillMemory() {
	m := w.config.Memory
	m.Free(w.ballast)
	w.ballast = 0
	if w.oneIn(2) {
		w.ballast = max(m.ceiling(1<<w.number(14))-m.Used()-int64(w.number(8<<10))+1<<10, 0)
		m.Free(-w.ballast)
	}
	w.Logf("%d of %d bytes are in use", m.Used(), m.limit)
}

func (w *partsWorld) move() {
	old, state := w.shard.Export()
	earlier := w.bursts && w.oneIn(8)
	if earlier {
		state = w.asAnEarlierVersionReads(state)
	}
	shard, txns, err := Import(w.config, state)
	w.Logf("the shard moves, by way of an earlier version (%v): %v", earlier, err)
	if errors.Is(err, errNoRoom) {
		return
	} else if err != nil {
		w.Fatal(err)
	}
	for i, real := range txns {
		t := old[i].Data.(*party)
		t.real, real.Data = real, t
		for _, r := range t.requests {
			r.sent = 0 // what was staged does not move
			if earlier && r.Revocable {
				r.Revocable, r.Provisional, r.settled = false, false, r.status == Granted
			}
		}
	}
	w.shard.Close()
	w.shard = shard
	clear(w.seen) // a confirmation does not outlast an epoch
	if w.oneIn(2) {
		w.survey()
	}
}

// asAnEarlierVersionReads takes from a snapshot what version 0.1.0 does not know of. It takes revocable grants for final.
func (w *partsWorld) asAnEarlierVersionReads(state []byte) []byte {
	var snap snapshot
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
		w.Fatal(err)
	}
	for i := range snap.Txns {
		t := &snap.Txns[i]
		t.KeptBelow, t.Spares = 0, 0
		for j, h := range t.Holdings {
			for k, c := range h.Claims {
				h.Claims[k] = savedClaim{Kind: c.Kind, Mode: c.Mode, Level: c.Level, Part: c.Part, Keys: c.Keys}
			}
			t.Holdings[j] = savedHolding{Table: h.Table, Locked: h.Locked, Claims: h.Claims}
		}
	}
	for i := range snap.Calls {
		c := &snap.Calls[i]
		c.Revocable, c.Call, c.InRange, c.Named = false, 0, 0, nil
	}
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(snap); err != nil {
		w.Fatal(err)
	}
	return b.Bytes()
}

// survey reads all that an operator can. That must be true, and change nothing.
func (w *partsWorld) survey() {
	txns, before := w.shard.Export()
	for _, real := range txns {
		held := w.locksOf(&real.Data.(*party).mtxn)
		for i := range real.Tables() {
			if d, holds := real.HoldingAt(i); holds != (len(held) > 0) || d.Entries != held.entries() {
				w.Fatalf("%v is described as %+v", held, d)
			}
			for _, k := range real.SampleAt(nil, i) {
				if !real.Holds(w.table, k) {
					w.Fatalf("%v is in the sample, and is not held", k)
				}
			}
		}
		real.Waits(func(c Wait) {
			real.Outside(c.Call)
			for _, b := range real.Blocks(nil, c.Call, 4) {
				if b.Blocker == real || !slices.Contains(txns, b.Blocker) {
					w.Fatalf("call %d is blocked by its own transaction, or by one that has gone", c.Call)
				}
			}
		})
	}
	for range w.shard.ClosedGates {
	}
	if _, after := w.shard.Export(); !bytes.Equal(before, after) {
		w.Fatal("a survey changed the shard")
	}
}

// checkLocks: each transaction holds all that it was granted and has not let go, nothing else but coarsened ranges, and nothing of another's.
func (w *partsWorld) checkLocks() {
	var ofOthers mlocks
	for _, t := range w.parties {
		if t.real == nil {
			continue
		}
		held, granted := slices.Compact(w.locksOf(&t.mtxn).canonical()), map[mlock]bool{}
		for _, r := range t.requests {
			for i := 0; r.status == Granted && i < len(r.locks); i++ {
				if l := r.locks[i]; !granted[l] && !held.satisfy(l) {
					w.Fatalf("txn %d has lost %v of call %d", t.name, l, r.ID)
				}
				granted[r.locks[i]] = true
			}
		}
		for _, l := range held {
			if !granted[l] && l.kind != coarseRange && !(t.rollingBack && l.level > t.rollBackTo) {
				w.Fatalf("txn %d holds %v, which no call of its has", t.name, l)
			}
		}
		if held.conflict(ofOthers) {
			w.Fatalf("txn %d holds a key of another's", t.name)
		}
		ofOthers = append(ofOthers, held...)
		if h, all := t.real.find(w.table), w.locksOf(&t.mtxn); h != nil && (h.tally.entries() != all.entries() || all.entries() > w.limits.exact()+2) {
			w.Fatalf("txn %d retains %d entries under %+v, and counts %+v", t.name, all.entries(), w.limits, h.tally)
		}
	}
	if used := w.config.Memory.Used() - w.ballast; used != w.shard.Memory() {
		w.Fatalf("the shard uses %d bytes, and has been charged %d", w.shard.Memory(), used)
	}
}

type edgeOf struct {
	call   uint64
	holder *party
}

// A seenEdge has the stamps that an edge has shown: the first few before it last lapsed, and the rest since.
type seenEdge struct {
	stamps []uint32
	lapsed int
}

// checkStamps: an edge never shows a stamp that it had before it lapsed, or was soft.
func (w *partsWorld) checkStamps() {
	for _, t := range w.parties {
		for i := 0; t.real != nil && i < len(t.real.calls); i++ {
			c := t.real.calls[i]
			for _, o := range w.parties {
				if o.real == nil || !c.hasNeed() {
					continue
				}
				e, hard := t.real.EdgeTo(o.real, c.id)
				seen := w.seen[edgeOf{c.id, o}]
				switch {
				case !hard:
					seen.lapsed = len(seen.stamps)
				case slices.Contains(seen.stamps[:seen.lapsed], e.Stamp):
					w.Fatalf("the edge from call %d to txn %d has lapsed, and shows an earlier stamp", c.id, o.name)
				case c.inTail == nil:
					seen.stamps = append(seen.stamps, e.Stamp)
				}
				w.seen[edgeOf{c.id, o}] = seen
			}
		}
	}
}

// checkIndexes: every key and range of every claim is in its index once, in its place, and nothing else is.
func (w *partsWorld) checkIndexes() {
	for _, tb := range w.shard.tables {
		for _, l := range []*layer{&tb.held, &tb.wanted, &tb.reserved, cmp.Or(tb.inTails, new(layer))} {
			for i := range l {
				w.checkIndex(&l[i])
			}
		}
	}
}

func (w *partsWorld) checkIndex(x *index) {
	type record struct {
		claim *claim
		at    int // or -1 for the claim as a whole
	}
	found := map[record]int{}
	for _, seg := range x.hash.segments {
		for _, b := range seg.buckets {
			if b.at != 0 {
				found[record{x.claims[b.id], int(b.at) - 1}]++
			}
		}
	}
	if x.root != nil {
		var last *place
		for at := x.seek(keyspace.AllKeys.Lo, math.MaxUint64); at.leaf != nil; at = at.next() {
			p := x.placeOf(at.entry())
			if last != nil && !last.less(&p) {
				w.Fatalf("the tree has %v after %v", p, *last)
			}
			last = &p
			found[record{x.claims[p.id], int(at.entry().at)}]++
		}
	}
	for spans := []*spanNode{x.runs, x.ranges}; len(spans) > 0; spans = spans[1:] {
		if n := spans[0]; n != nil {
			found[record{n.claim, -1}]++
			spans = append(spans, n.left, n.right)
		}
	}
	for _, c := range x.claims {
		if c == nil {
			continue
		}
		if !keyspace.Ascending(sorted(c.appendKeys(nil))) {
			w.Fatalf("a claim has a key twice: %v", c.appendKeys(nil))
		}
		if c.run || c.kind != exactKeys {
			found[record{c, -1}]--
			continue
		}
		for at := range c.len() {
			found[record{c, at}]--
		}
	}
	for r, n := range found {
		if n != 0 {
			w.Fatalf("entry %d of %+v is in its index %d times too often", r.at, r.claim, n)
		}
	}
}
