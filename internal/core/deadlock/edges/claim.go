package edges

import (
	"math"
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// A piece is one key, one range or a run of keys, in one mode.
type piece struct {
	span    keyspace.Range
	run     []keyspace.Key // if it is only these in its span
	drafted *[1]held.Claim // unless nil, the run is the keys of this one claim, and they last as long as their wait
	mode    keyspace.Mode
	isCover bool
}

func pieceOf(mode keyspace.Mode, keys []keyspace.Key) piece {
	p := piece{span: keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}, mode: mode}
	if len(keys) > 1 {
		p.run = keys
	}
	return p
}

func (p *piece) equal(o piece) bool {
	return p.span == o.span && p.mode == o.mode && held.SameKeys(p.run, o.run)
}

// meets reports whether p has a key in s, which overlaps its span.
func (p *piece) meets(s keyspace.Range) bool {
	if p.run == nil {
		return true
	}
	i, _ := slices.BinarySearchFunc(p.run, s.Lo, keyspace.Key.Compare)
	return s.Contains(p.run[i])
}

// asNeed returns p as package held takes it.
func (p *piece) asNeed() []held.Claim {
	switch {
	case p.drafted != nil:
		return p.drafted[:]
	case p.run != nil:
		return []held.Claim{{Mode: p.mode, Keys: p.run}}
	case p.span.Lo == p.span.Hi:
		return []held.Claim{{Mode: p.mode, Keys: []keyspace.Key{p.span.Lo}}}
	}
	return []held.Claim{{Form: held.Explicit, Mode: p.mode, Range: p.span}}
}

// bytes counts the long keys too, since a shared claim can outlast the wait that brought them.
func (p *piece) bytes() int64 {
	return claimBytes + keyBytes*int64(len(p.run)) + int64(p.span.Lo.Len()+p.span.Hi.Len())
}

// A claim is a piece that reported waits need. One that is a run belongs to a single wait.
type claim struct {
	piece
	audience audience // the widest that any of its waits has had
	// It has had a holder. Until then the edges to it are not worth reporting, and afterwards they outlast each hand-over.
	contended bool

	cover     *piece // or nil
	number    uint64
	table     keyspace.Table
	needs     list.Ring[need]
	holds     list.List[hold]
	unseen    int // see findHolders: the first so many holdings of its table
	inCrowded list.Link[claim]
	node      node
}

// A need is the edge from a wait to a claim.
type need struct {
	wait    *wait
	claim   *claim
	inClaim list.Link[need]
	edge    *edge // nil until it is first published
	cover   *need // if its claim has one
}

func (n *need) describe(m *wire.Edge) {
	m.Kind, m.Wait, m.Claim = wire.Edge_NEEDS, n.wait.number, n.claim.number
}

// addNeed makes n a need of w, and reports whether all that follows from it fits in memory.
func (r *Reporter) addNeed(n *need, w *wait, p piece) bool {
	table := w.Holding.Table.ID
	x := r.claims[table]
	if x == nil {
		x = &index{points: map[uint64]int{}}
	}
	c, bytes := x.find(&p), int64(needBytes)
	isNew := c == nil
	if isNew {
		bytes += p.bytes()
	}
	if !r.charge(w, bytes) {
		return false
	}
	if isNew {
		if p.drafted == nil {
			p.run = slices.Clone(p.run)
		}
		c = &claim{piece: p, number: r.number(), table: table}
		if !p.isCover {
			c.cover = r.coverFor(x, w, &p)
		}
		r.claims[table] = x
		x.insert(c)
	}
	fits := !isNew || r.findHolders(c, w, max(r.cfg.Slice/cap(w.needs), r.cfg.Slice/8))
	n.wait, n.claim = w, c
	if c.needs.Push(&n.inClaim, n); !fits || c.cover == nil {
		return fits
	}
	n.cover = new(need)
	return r.addNeed(n.cover, w, *c.cover)
}

// findHolders gives a new claim its edges. One leads to the waiter itself if that is in the way, since others may come to share c.
// A range can have 100,000 holders. If there are more than most, Work asks every holding of the table, which can be done in slices.
func (r *Reporter) findHolders(c *claim, w *wait, most int) bool {
	own, need, fits, met := w.Holding, c.asNeed(), true, 0
	crowded := func() bool {
		return c.holds.Len() > most || (c.isCover || c.cover != nil || c.drafted != nil) && met > most
	}
	add := func(_ *held.Claim, l held.Lock) bool {
		fits, met = fits && (!c.counts(l) || r.addHold(c, l.Holding, w)), met+1
		return fits && !crowded()
	}
	manyThin := r.store.InflateInTheWay(own.Table, &need[0])
	if !manyThin {
		if r.store.Conflicts(own, need, add); c.drafted == nil {
			own.InTheWay(need, add)
		}
	}
	if manyThin || crowded() {
		c.unseen = uncounted
		r.crowded.Push(&c.inCrowded, c)
	}
	return fits
}

// uncounted is claim.unseen while thin grants may be in the way, which have no holdings yet. Follows keeps out further ones.
const uncounted = math.MaxInt

// tendCrowded finds more holders of the claims that have very many, or drops those of one that has ended. They take turns.
func (r *Reporter) tendCrowded(most int) (work int) {
	for c := r.crowded.First(); c != nil && work < most; c = r.crowded.First() {
		for ; work < most && c.hasWork(); work++ {
			if c.needs.Empty() {
				r.dropHold(c.holds.First())
			} else if c.unseen == uncounted && r.store.InflateInTheWay(c.needs.First().wait.Holding.Table, &c.asNeed()[0]) {
				work = most
			} else {
				r.askNextHolding(c)
			}
		}
		if c.inCrowded.Leave(); c.hasWork() {
			r.crowded.Push(&c.inCrowded, c)
		}
	}
	return work
}

func (c *claim) hasWork() bool {
	if c.needs.Empty() {
		return c.holds.Len() > 0
	}
	return c.unseen > 0
}

func (r *Reporter) askNextHolding(c *claim) {
	w := c.needs.First().wait
	holdings := w.Holding.Table.Holdings()
	c.unseen = min(c.unseen, len(holdings))
	if h := holdings[c.unseen-1]; (c.drafted == nil || h != w.Holding) && c.isBlockedBy(h) {
		r.block(c, h)
	}
	c.unseen--             // only now, since that can drop c
	if w.reported == nil { // c was abandoned. A new report would fit, and come to the same end
		r.cfg.Refuse(w.Wait)
	}
}

func (c *claim) isBlockedBy(h *held.Holding) (is bool) {
	if h != nil {
		h.InTheWay(c.asNeed(), func(_ *held.Claim, l held.Lock) bool { is = c.counts(l); return !is })
	}
	return is
}

// widen sees to it that an audience is told of n and of its claim's holders, if there have been any.
func (r *Reporter) widen(n *need, to audience) {
	if n.cover != nil && n.cover.claim != nil {
		r.widen(n.cover, to)
	}
	c := n.claim
	if r.widenHolds(c, to); !c.contended || n.edge != nil && n.edge.audience == to {
		return
	}
	if n.edge == nil {
		n.edge = &edge{of: n}
	}
	r.publish(n.edge, to)
}

func (r *Reporter) widenHolds(c *claim, to audience) {
	if c.audience < to {
		c.audience = to
		for h := range c.holds.All {
			r.publish(&h.edge, to)
		}
	}
}

func (r *Reporter) dropNeeds(needs []need) {
	for i := range needs {
		for n := &needs[i]; n != nil && n.claim != nil; n = n.cover {
			if n.edge != nil {
				r.retract(n.edge)
			}
			r.refund(needBytes)
			if n.inClaim.Leave(); n.claim.needs.Empty() {
				r.dropClaim(n.claim)
			}
		}
	}
}

func (r *Reporter) dropClaim(c *claim) {
	for n := min(c.holds.Len(), maxTested); n > 0; n-- {
		r.dropHold(c.holds.First())
	}
	if c.holds.Len() > 0 && !c.inCrowded.Listed() {
		r.crowded.Push(&c.inCrowded, c)
	}
	r.refund(c.bytes())
	x := r.claims[c.table]
	if x.remove(c); x.root == nil {
		delete(r.claims, c.table)
	}
}

// abandon is for a claim that has a holder for which there is no memory. Its waits are reported afresh, or else refused.
func (r *Reporter) abandon(c *claim) {
	for n := c.needs.First(); n != nil; n = c.needs.First() {
		w := n.wait
		r.withdraw(w)
		r.lookSoon(w)
	}
}
