package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A call can fail while its grant is on the way, and must then leave nothing (rule 2). So a grant is revocable until its client
// says that the call has returned, which it does with its next request. It is a provisional grant that nobody asks to have back:
//
//   - As with any, its claims carry its id and satisfy no other call. So [Shard.Revoke] frees nothing on which another call relies.
//   - Edges to it are hard, and it is never contested. Its call has most likely returned.
//   - [Shard.Withdraw] leaves it, since a grant that wins that race is the caller's (rule 5).
//   - A range absorbs the locks inside it only when it is kept.

// Revocable reports whether t has a revocable grant with that id.
func (t *Txn) Revocable(id uint64) bool {
	i, found := t.findProvision(id)
	return found && t.provisions[i].revocable
}

// Revoke frees what a call has been granted, unless that has been kept. A replacement that it caused stays.
func (s *Shard) Revoke(t *Txn, id uint64) {
	s.takeBack(t, id)
	s.reconcile()
}

// KeepBelow keeps the revocable grants of t with lower ids, or one slice of them.
func (s *Shard) KeepBelow(t *Txn, id uint64) {
	for i, effort := 0, s.slice(); i < len(t.provisions) && t.provisions[i].id < id && effort > 0; {
		if p := t.provisions[i]; p.revocable {
			h, had := p.holding, p.holding.records
			recounts := h.tally.twice && p.claim != nil && p.claim.kind != exactKeys // if it absorbs anything: see cut.tally
			s.Keep(t, p.id)
			if effort--; recounts && h.records < had {
				effort -= had / fewClaims
			}
		} else {
			i++
		}
	}
}

// Picked is for a LockAvailable that comes again while its grant is revocable. It returns the positions of the keys that only
// that grant holds, and up to limit those of the first that t has anyway. To revoke the grant and pick afresh would not be safe:
// a request can come twice on one connection, and its client then relies on the first answer.
func (s *Shard) Picked(t *Txn, r *Request, limit int) (positions []uint32) {
	h := t.find(r.Table)
	if h == nil || !t.Revocable(r.ID) {
		return nil
	}
	var anyway []uint32
	with, without := r.ask(), ask{mode: r.Mode, level: r.Level}
	for i := range r.Keys {
		if lacks, _ := s.sift(h, &without, r.Keys[i:i+1]); len(lacks) == 0 {
			anyway = append(anyway, uint32(i))
		} else if lacks, _ := s.sift(h, &with, r.Keys[i:i+1]); len(lacks) == 0 {
			positions = append(positions, uint32(i))
		}
	}
	positions = append(positions, anyway[:min(len(anyway), max(limit-len(positions), 0))]...)
	slices.Sort(positions)
	return positions
}

// RangesFor is Ranges for the answer to a call that has just been granted. It leaves out those that the call's own range is about to absorb.
func (s *Shard) RangesFor(t *Txn, id uint64, table keyspace.Table, buf []HeldRange) []HeldRange {
	var absorbs cut
	if i, found := t.findProvision(id); found {
		if c := t.provisions[i].claim; c != nil && c.kind != exactKeys {
			absorbs = c.absorbs()
		}
	}
	return t.ranges(table, func(c *claim) bool { return c.part == id || !absorbs.takes(c, c.span) }, buf)
}

// leaveProvision must come before a held claim is dropped, since any shard may use it afterwards.
func (c *claim) leaveProvision() {
	if p := c.provision(); p != nil && p.claim == c {
		p.claim = nil
	}
}

// absorbs names the locks that a held range makes redundant, and that range too.
func (c *claim) absorbs() cut { return cut{mode: c.mode, level: c.level, span: c.span} }

// aboutToBeAbsorbed reports whether a held range goes once a revocable one is kept. Of two that are alike, the first stays.
func (c *claim) aboutToBeAbsorbed() bool {
	h, lo, x := c.holding, keysPiece([]keyspace.Key{c.span.Lo}, c.mode), c.absorbs()
	return len(h.txn.provisions) > 0 && !h.meet(&lo, func(o *claim, _ keyspace.Range) step {
		if o.kind == explicitRange && h.txn.Revocable(o.savedPart()) {
			if y := o.absorbs(); y.takes(c, c.span) && (o.slot < c.slot || !x.takes(o, o.span)) {
				return stop
			}
		}
		return next
	})
}

// noteRevocable follows when a grant has made c, and no other claim.
func (h *holding) noteRevocable(c *claim) {
	if p := c.provision(); p != nil && p.revocable {
		p.claim = c
	}
}

// putOffAbsorbing changes the plan of a range so that it absorbs nothing, and returns how many entries more that leaves.
// If the bound of rule 9 has no room for them, it changes nothing and returns -1. That range is final, as a replacement is.
func (s *Shard) putOffAbsorbing(h *holding, a *ask, p *plan) (entries int) {
	without := plan{addRange: true, cut: cut{cover: p.cut.cover}}
	without.count(h, a, keyCount{})
	after, limits := &without.tally, s.config.Limits(h.table.id)
	entries = after.entries() - p.tally.entries()
	if h.table.id.IsSharded() {
		entries = after.keys.all() - p.tally.keys.all() // see holding.entries
	} else if after.entries() > max(limits.exact()+2, p.tally.entries()) || after.writing() > max(limits.Budget+2, p.tally.writing()) {
		return -1
	}
	p.cut, p.lost, p.tally = without.cut, append(emptied(p.lost), without.lost...), without.tally
	return entries
}

// manyCalls is how many calls of one transaction may be unsettled before a key stops getting a record for each. Every such grant goes through
// all the records of the key and all who wait for it, so the thousands of calls that may be waiting would hold their owner for seconds.
const manyCalls = 64

// repeatsInBurst reports whether there are that many, and one already has some of the keys, or the start of the range.
// The grant is then final, and satisfies those that follow. That of a LockAvailable never is, since [Shard.Picked] reads it.
func (h *holding) repeatsInBurst(a *ask, planned *plan) bool {
	keys := planned.keys
	if planned.addRange {
		keys = []keyspace.Key{a.span.Lo}
	}
	if len(keys) == 0 || a.picked || len(h.txn.provisions)+len(h.txn.calls) < manyCalls {
		return false
	}
	p := keysPiece(keys, a.mode)
	return !h.meet(&p, func(c *claim, _ keyspace.Range) step {
		if h.txn.Revocable(c.savedPart()) {
			return stop
		}
		return next
	})
}

// settle leaves the claim of a grant that has been kept as if that had been final from the start.
func (s *Shard) settle(c *claim) {
	if c.kind == exactKeys {
		s.joinOpenClaim(c)
		return
	}
	h, x := c.holding, c.absorbs()
	if lost := slices.DeleteFunc(x.lost(nil, h), func(o *claim) bool { return o == c }); len(lost) > 0 {
		after := x.tally(h, lost)
		s.apply(&x, h, lost)
		h.tally = after
		s.replan(h)
		s.reclassify(h)
	}
}

// joinOpenClaim spares a transaction that locks one key at a time a claim for each. Calls that are parked on c are not disturbed.
func (s *Shard) joinOpenClaim(c *claim) {
	h := c.holding
	if h.tally.twice {
		if s.dropRedundant(c); c.holding == nil {
			return
		}
	}
	c.part = 0
	s.scratch.keys = c.appendKeys(s.scratch.keys[:0])
	keys, open, o := s.scratch.keys, &h.open[c.mode.Index()], origin{level: c.level}
	if *open == nil || *open == c || !(*open).sharesOrigin(o) || !(*open).hasRoomFor(keys, tailBytes(keys...)) {
		*open = c
	} else if c.parked.first() == nil {
		s.letGo(h, c)
		s.holdKeys(h, sorted(keys), c.mode, o)
	}
}
