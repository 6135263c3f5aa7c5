package locktable

import (
	"cmp"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Sharers, the calls in a mode that does not conflict with itself, cost a key one hold if they are granted together.
// By age, each writer splits them, and so costs a second hold beside its own.
// So a busy key, to which more sharers come than writers, is served in phases:
//
//	came     i1 W2 i3 s4 i5 W6 i7 s8      (i increments, s reads, W writes)
//	served   i1 i3 i5 i7, W2, s4 s8, W6
//
//  1. A sharer joins the phase of the last call that waits there in its mode: it takes the rank of that phase's first call, the opener.
//     Once the opener has gone the phase is closed, and the next sharer opens another. So each phase ends, and nobody starves.
//  2. An opener stands behind the oldest writer, and behind those that began within wire.LongAfter of that one, but no further back.
//     So more writers than a key can serve delay its sharers only a little.
//  3. Holders keep their turn, or a stream of them would keep a phase from ending. But they go first as usual where that may be
//     what unties a knot: past a call whose wait has been long, and in a table that has many deep waits.
//
// A rank is settled before its call enters the index, so the order of the calls inside is total and never changes.
// journal/phases.md has the figures, and the rules that lost.

// leads counts, for each key that has a queue, by how many the sharers that have come to it of late outnumber the writers.
// Those that wait now would not show that: sharers come and go in a body, and holders among them may not wait at all.
// Keys share the counters by their hash, so the busiest key decides each. A wrong guess only costs speed.
type leads [1024]uint8

// A key is busy from a lead of busyLead. Where writers are the more, phases gain little, and they slowed the end of a jam by seconds.
const busyLead, mostLead = 8, 32

// note counts a call that has come to the queue for k, and returns the lead there.
func (l *leads) note(table keyspace.Table, k keyspace.Key, mode keyspace.Mode) uint8 {
	lead := &l[(k.Hash()+uint64(table))%uint64(len(l))]
	if !mode.Writes() {
		*lead = min(*lead+1, mostLead)
	} else if *lead > 0 {
		*lead--
	}
	return *lead
}

var sharingModes = inMode(keyspace.KeyShare) | inMode(keyspace.Shared) | inMode(keyspace.Increment)

// joinPhase must come before the first search for an obstacle to need. The first busy key decides.
func (w *Wait) joinPhase(need []held.Claim) {
	s, tb := w.Branch.shard, w.holding.table
	if !tb.index.points.has(reservedKeys) || !onlyFewKeys(need) {
		return
	}
	var busy keyView
	for _, c := range need {
		for i, k := range c.Keys {
			at := keyView{w, tb.index.points.tops.find(k.Head()), c.Keys[i : i+1], c.Mode}
			if at.top == nil || at.youngest(^class(0)) == nil {
				continue
			}
			isBusy := s.leads.note(tb.id, k, c.Mode) >= s.config.Bounds.Lead
			if isBusy && busy.top == nil && at.takesPart() {
				busy = at
			}
		}
	}
	if w.phased = busy.top != nil; w.phased && !busy.mode.Writes() {
		busy.takeRank()
	}
}

// A keyView shows w the earlier calls that reserve a key which it wants.
type keyView struct {
	w    *Wait
	top  *entry
	key  []keyspace.Key // just one
	mode keyspace.Mode
}

func (at *keyView) search(modes class) search {
	return search{classes: reservedKeys & modes, began: at.w.rank, except: at.w.Branch, before: at.w}
}

// youngest returns the last of those in any of the modes, if it is stopped at that key.
func (at *keyView) youngest(modes class) (v *Wait) {
	q := at.search(modes)
	q.keys(at.top, at.key, func(e *entry, _ keyspace.Range) step {
		if e.wait.key == e.key {
			v = e.wait
		}
		return stop
	})
	return v
}

// takesPart is false if there is nobody to take turns with, or the call is a writer that keeps its turn anyway. For holders it is rule 3.
func (at *keyView) takesPart() bool {
	rival := at.youngest(against(at.mode))
	switch {
	case rival == nil:
		return false
	case at.w.standing != holder:
		return !at.mode.Writes()
	}
	return !rival.wasStuck && !rival.cause.long() && !at.w.holding.gate.isTangled()
}

// takeRank is rules 1 and 2.
func (at *keyView) takeRank() {
	w, k := at.w, at.key[0]
	writers := at.search(against(at.mode) &^ sharingModes)
	if oldest := writers.oldestAt(at.top, k); oldest != nil && oldest.wait.key == k {
		w.rank = min(w.rank, oldest.wait.Began.Add(wire.LongAfter))
	}
	if last := at.youngest(inMode(at.mode)); last != nil {
		opener := cmp.Or(last.opener, last)
		// The last of a rank came after its opener. So if that has a later serial, it has ended and been used again.
		if stillWaits := opener.serial != 0 && opener.serial <= last.serial; stillWaits && opener.key == k {
			w.rank, w.opener = opener.rank, opener
		}
	}
}
