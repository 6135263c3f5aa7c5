package owner

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
)

// A cycle of two inside one shard takes no search. Readers of a hot key who all upgrade it would otherwise pile up into a knot
// where each waits for every other. Both clients are sent a roll call. The stronger's call may have returned unheard,
// and a verdict that the weaker's client did not hear would leave the stronger waiting for its lease.

// A pairing is a call's part in that.
type pairing struct {
	rival  rival  // unless zero, the call to which it is about to lose
	roll   uint32 // the roll call that followed when those two were seen together
	paired bool   // it has had such a roll call, as either member
}

// A rival names a call by its record's id and its own.
type rival struct {
	record int64
	call   uint64
}

func (w *waitingCall) isLosing() bool { return w.rival != rival{} }

// A pair is a cycle of two. Each has just one call waiting.
type pair struct {
	weaker, stronger *record
	there, back      locktable.Edge // from the weaker, and to it
}

func (p pair) isCalled() bool { return p.weaker.waiting[0].rival == p.rival() }

func (p pair) rival() rival { return rival{p.stronger.recordID, p.stronger.waiting[0].id} }

// breakPairs follows a new wait of rec, and its client's answer. It looks at one slice of the edges, and leaves the rest to a sweep.
func (o *Owner) breakPairs(rec *record) {
	if !rec.ranked() {
		return
	}
	var wins []pair
	var loss pair // the one that has been called, or else with the strongest, which is the least likely to lose meanwhile
	self := rec.member()
	for _, there := range o.readEdges(rec, &locktable.Walk{}) {
		other := recordOf(there.Blocker)
		if !other.ranked() || there.Soft {
			continue
		}
		back, found := other.locks.EdgeTo(rec.locks, 0)
		if found {
			_, found = rec.locks.EdgeTo(other.locks, there.Call) // a walk may show a gap that would be left open
		}
		switch p := (pair{rec, other, there, back}); {
		case !found:
		case deadlock.Weaker(other.member(), self):
			wins = append(wins, pair{other, rec, back, there})
		case loss.weaker == nil, p.isCalled(), !loss.isCalled() && deadlock.Weaker(loss.stronger.member(), other.member()):
			loss = p
		}
	}
	loses := loss.weaker != nil // which breaks the others too, so no more are called
	for _, p := range wins {
		if p.weaker.ranked() && rec.ranked() && (p.isCalled() || !loses && !p.weaker.waiting[0].isLosing()) {
			o.breakPair(p)
		}
	}
	if loses && rec.ranked() && loss.stronger.ranked() {
		o.breakPair(loss)
	}
}

// breakPair calls the roll, or fails the weaker's call if both have answered.
func (o *Owner) breakPair(p pair) {
	weaker, stronger := &p.weaker.waiting[0], &p.stronger.waiting[0]
	if !p.isCalled() {
		o.rolls++
		weaker.pairing, stronger.paired = pairing{p.rival(), o.rolls, true}, true
		o.callRoll(p.stronger, stronger)
		o.callRoll(p.weaker, weaker)
	} else if min(weaker.answered, stronger.answered) >= weaker.roll {
		there, back := describe(p.weaker, p.there).Wait, describe(p.stronger, p.back).Wait
		o.abort(p.weaker, weaker.id, deadlock.Pair(p.weaker.member(), p.stronger.member(), there, back))
	}
}
