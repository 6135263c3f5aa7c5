package locktable

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A jam is often among a few of a table's keys, such as busy accounts that many read and then update. With one gate, everybody
// else in that table would stand in line with those who feed it, and be served at the rate of its hottest key.
//
// So a jammed table notes the keys of the holders that get into deep waits. A transaction that asks for one of them first
// comes to a second gate, with the same rules, and counts there as a holder too. The first gate then sees no jam, and opens.
// So does one that asks for such a key later, if it has used no other table. Otherwise the gates that it has passed hold the jam down.
//
// What has piled up behind something long is a jam too, once that has gone. So its members move to the second gate, whatever their keys.

// A hotspot is the keys that have a part in a whole table's jam, and the gate to them.
type hotspot struct {
	gate   gate
	misses int // see missCost
	users  int // holdings

	// Each key has one place here, for 16 bits of its hash, and takes it from any other. So the set forgets by itself, and it
	// takes a key for another once in 65,536 times. Neither mistake does more than send a newcomer to the other gate.
	keys [4096]uint16
}

const hotspotBytes = int64(unsafe.Sizeof(hotspot{}))

func (spot *hotspot) place(k keyspace.Key) (at *uint16, print uint16) {
	hash := k.Hash()
	return &spot.keys[hash%uint64(len(spot.keys))], max(uint16(hash>>48), 1)
}

func (spot *hotspot) has(k keyspace.Key) bool {
	at, print := spot.place(k)
	return *at == print
}

// isHot reports whether any of these keys has a part in a jam.
func (tb *table) isHot(keys []keyspace.Key) bool {
	return tb.hotspot != nil && slices.ContainsFunc(keys, tb.hotspot.has)
}

// joinGate gives a new holding its gate, by the keys that it asks for.
func (h *holding) joinGate(keys []keyspace.Key) {
	h.gate = h.table.gate
	if spot := h.table.hotspot; h.table.isHot(keys) {
		h.gate = &spot.gate
		spot.users++
	}
}

// A holder that is kept out and then turns out to be wanted has only slipped past the gate. Where over half do, the table is hot all
// over, and only one in 16 is still tried.
const (
	missDrain  = 16
	missCost   = 2 * missDrain
	mostMisses = 64 * missDrain
)

// divert moves a holder that began with other keys to the hotspot's gate, when it asks for a hot key that others have.
// It reports whether w must wait outside that. It does so only while its transaction holds nobody up: see stopDiverting.
func (s *Shard) divert(w *Wait) (keptOut bool) {
	h, spot := w.holding, w.holding.table.hotspot
	if spot == nil || h.gate == &spot.gate || !w.comesLateTo(spot, s.plan.Need) {
		return false
	}
	if spot.misses > mostMisses {
		spot.misses--
		return false
	}
	keptOut = spot.gate.closed()
	if s.moveToHotspot(h); keptOut {
		spot.misses = max(spot.misses-missDrain, 0)
	} else {
		h.takePermit()
		s.recount(h)
	}
	return keptOut
}

// comesLateTo reports whether w is about to join the jam, and its transaction has only a few keys of this table, which nobody wants.
func (w *Wait) comesLateTo(spot *hotspot, need []held.Claim) bool {
	b, s := w.Branch, w.Branch.shard
	if !w.onlyHere || w.standing != holder || b.waits > 0 || len(b.Held.Holdings()) > 1 || w.Holding.Entries() > fewKeys || len(need) != 1 || !onlyFewKeys(need) {
		return false
	}
	inUse := func(k keyspace.Key) bool { return spot.has(k) && w.meetsLock(s.probe.key(k, keyspace.Exclusive)) }
	if !slices.ContainsFunc(need[0].Keys, inUse) {
		return false
	}
	_, holdsUp := b.Blocking()
	return !holdsUp
}

// stopDiverting must follow when b has come to hold someone up, or may. Its call is then let in, and the keys that it has are hot.
func (s *Shard) stopDiverting(b *Branch) {
	if w := b.diverted; w != nil && w.onlyHere {
		w.onlyHere = false
		w.holding.table.hotspot.misses += missCost
		s.noteHotKeys(w.holding)
		s.wake(w)
	}
}

// feedsJam reports whether a deep wait of h makes its keys hot. Once the hotspot keeps newcomers out, it does not take
// another jam at the first gate to add a key: the others would stand in line each time.
func (h *holding) feedsJam() bool {
	spot := h.table.hotspot
	return h.gate.jammed() || spot != nil && spot.gate.closed()
}

// noteHotKeys adds the keys of h to the hotspot. It passes over a holder of many keys, most of which are bystanders'.
func (s *Shard) noteHotKeys(h *holding) {
	tb := h.table
	if h.held.Entries() > fewKeys || !s.openHotspot(h) {
		return
	}
	var keys [32]keyspace.Key
	for _, k := range h.held.Sample(keys[:0]) {
		at, print := tb.hotspot.place(k)
		*at = print
	}
}

// openHotspot reports whether the table of h has one, or could be given one.
func (s *Shard) openHotspot(h *holding) bool {
	tb := h.table
	if tb.hotspot == nil && !tb.gate.sharded && s.store.Charge(h.branch.Held, hotspotBytes) {
		tb.hotspot = &hotspot{gate: s.config.Bounds.newGate(tb)}
		tb.hotspot.gate.first = tb.gate
		tb.hotspot.gate.limitPermits(jammedPermits)
	}
	return tb.hotspot != nil
}

// joinPile moves h to the hotspot, unless the pile has long since closed the first gate. Two gates would let in twice as many of it.
// Fewer transactions than the least burst are no pile: a new hotspot has only a jam's permits, and would keep newcomers out.
func (s *Shard) joinPile(h *holding) {
	g, isOutside := h.gate, func(w *Wait) bool { return w.place == outside }
	isPile := h.table.holdings >= 2*g.few || h.table.hotspot != nil && h.table.hotspot.gate.closed() || g.closed()
	if isPile && g == &h.table.ownGate && g.closedTicks <= conflictTicks && !slices.ContainsFunc(h.waits, isOutside) && s.openHotspot(h) {
		s.moveToHotspot(h)
	}
}

// moveToHotspot makes h count at the second gate from now on. None of its calls may be outside the first.
func (s *Shard) moveToHotspot(h *holding) {
	s.uncount(&h.seat)
	h.gate, h.counted, h.permit = &h.table.hotspot.gate, idle, noPermit
	h.table.hotspot.users++
}

// leaveGate must follow when h has left its table, and come before its locks go. The jam is over once the hotspot has saved up all its permits again.
// Its keys are then forgotten, or the next jam would take their users with it.
func (s *Shard) leaveGate(h *holding) {
	tb, spot := h.table, h.table.hotspot
	if spot == nil {
		return
	}
	cameByIt := h.gate == &spot.gate
	if cameByIt {
		spot.users--
	}
	if cameByIt && spot.gate.closed() {
		s.noteHotKeys(h) // the next may begin with another of them, and would jam the first gate before that was known
	}
	s.reviewHotspot(tb, cameByIt)
	h.gate = nil
}

// reviewHotspot follows when a holder has left a table that has one.
func (s *Shard) reviewHotspot(tb *table, cameByIt bool) {
	spot := tb.hotspot
	over := tb.holdings == 0 || spot.gate.permits >= spot.gate.mostPermits && !tb.gate.jammed()
	switch {
	case over && spot.users == 0:
		tb.hotspot = nil
		s.store.Refund(hotspotBytes)
	case over && cameByIt:
		clear(spot.keys[:]) // so that its users will leave
	}
}
