package locktable

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// These let an operator's tools read a transaction one table or one call at a time. They change nothing.

// Tables returns how many tables t has used.
func (t *Txn) Tables() int { return len(t.holdings) }

// Uses reports whether table is one of them.
func (t *Txn) Uses(table keyspace.Table) bool { return t.find(table) != nil }

// TableAt returns one of those tables. Each keeps its position until t is released.
func (t *Txn) TableAt(i int) keyspace.Table { return t.holdings[i].table.id }

// HoldingAt describes what t holds in that table, if anything.
func (t *Txn) HoldingAt(i int) (Holding, bool) {
	if h := t.holdings[i]; len(h.claims) > 0 {
		return h.describe(), true
	}
	return Holding{}, false
}

// spreadKeys are enough to show an operator where in a table a holder is at work.
const spreadKeys = 32

// SampleAt appends to buf at most 32 exact keys from all over that holding, in no order and perhaps twice.
func (t *Txn) SampleAt(buf []keyspace.Key, i int) []keyspace.Key {
	h := t.holdings[i]
	claims := min(len(h.claims), spreadKeys)
	for i := range claims {
		c := h.claims[i*len(h.claims)/claims].value
		n := c.len()
		if h.records > spreadKeys {
			n = min(n, spreadKeys/claims)
		}
		for j := range n {
			buf = append(buf, c.key(j*c.len()/n))
		}
	}
	return buf
}

// Holds reports whether t holds a key, exactly or by a range.
func (t *Txn) Holds(table keyspace.Table, k keyspace.Key) bool {
	h := t.find(table)
	return h != nil && h.blocksKey(k, keyspace.Exclusive)
}

// HoldsAny reports whether t holds anything.
func (t *Txn) HoldsAny() bool {
	return slices.ContainsFunc(t.holdings, func(h *holding) bool { return len(h.claims) > 0 })
}

// A Block is one reason why a call waits.
type Block struct {
	Blocker *Txn
	Mode    keyspace.Mode  // the call's
	Keys    keyspace.Range // where the call meets the blocker
	Claim   keyspace.Range // the blocker's range there, or else the key
	Gap     bool           // as in Result
	Queued  bool           // the blocker holds nothing in its way, but has a call ahead of it
}

// shownConflicts bounds the search for a call's blockers: a range may meet every key of a table.
const shownConflicts = 16

// Blocks appends to buf why a call waits, for at most so many blockers. Unlike a Walk it never lets a call pass.
// It finds nothing for a call that is about to be granted.
func (t *Txn) Blocks(buf []Block, call uint64, most int) []Block {
	c := t.call(call)
	if c == nil || c.age == 0 {
		return buf
	}
	start, seen := len(buf), 0
	for i := range c.need {
		p := &c.need[i]
		more := c.holding.table.held.conflicts(p, others(c.holding), func(held *claim, at keyspace.Range) step {
			b := Block{Blocker: held.holding.txn, Mode: c.mode, Keys: at, Claim: held.span, Gap: c.gap}
			if p.kind == exactKeys {
				b.Keys = only(at.Lo)
			}
			if held.kind == exactKeys {
				b.Claim = only(at.Lo)
			}
			if !slices.ContainsFunc(buf[start:], func(o Block) bool { return o.Blocker == b.Blocker }) {
				buf = append(buf, b)
			}
			seen++
			if seen == shownConflicts || len(buf)-start == most {
				return stop
			}
			return next
		})
		if !more {
			break
		}
	}
	if ahead := c.behind; seen == 0 && len(c.need) > 0 && ahead != nil && ahead.holding != nil {
		at := c.meeting(ahead)
		buf = append(buf, Block{Blocker: ahead.holding.txn, Mode: c.mode, Keys: at, Claim: at, Gap: c.gap, Queued: true})
	}
	return buf
}

// Outside reports whether a call waits to be admitted to its table, and so has no Blocks. at.Keys is around all that it asks for.
func (t *Txn) Outside(call uint64) (at Stop, waits bool) {
	c := t.call(call)
	if c == nil || c.side != outside {
		return Stop{}, false
	}
	at = Stop{c.holding.table.id, c.mode, c.span}
	if len(c.keys) > 0 { // its transaction holds nothing, so even a folded call has its first and last
		at.Keys = hull(only(c.keys[0]), only(c.keys[len(c.keys)-1]))
	}
	return at, true
}

// A ClosedGate is one that keeps calls outside. A table can have two: see hotspot.go.
type ClosedGate struct {
	Table   keyspace.Table // if it is sharded, it stands for all such tables in the shard
	Since   clock.Time     // it has had calls outside ever since
	Outside int
	// The first call in line. First is nil if all of them are on their way in.
	First     *Txn
	FirstCall uint64
	// The holders that are neither idle nor large, and those of them that wait, in any shard.
	Holders, Waiting int
}

// shownGates bounds ClosedGates. A gate never moves back in the set, so one that stays closed is soon among the first.
const shownGates = 64

// ClosedGates yields at most 64. yield must not change the shard.
func (s *Shard) ClosedGates(yield func(ClosedGate) bool) {
	for _, m := range s.closed[:min(len(s.closed), shownGates)] {
		g := m.value
		d := ClosedGate{Table: g.closedFor, Since: g.closedAt, Outside: g.keptOut}
		if c := g.outside.first(); c != nil {
			d.Table, d.First, d.FirstCall = c.holding.table.id, c.holding.txn, c.id
		}
		for _, n := range g.holders {
			d.Holders += n
		}
		d.Waiting = d.Holders - g.holders[Running]
		if !yield(d) {
			return
		}
	}
}
