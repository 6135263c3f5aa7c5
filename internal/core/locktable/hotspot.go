package locktable

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A jam is often among a few of a table's keys, such as busy accounts that many read and then update. With one gate, everybody
// else in that table would stand in line with those who feed it, and be served at the rate of its hottest key.
//
// So a jammed table notes the keys of the holders that get into deep waits. A transaction that asks for one of them first
// comes to a second gate, with the same rules, and counts there as a holder too. The first gate then sees no jam, and opens.
// If the jam has no such keys, because its members begin with a key of their own, the first gate goes on holding it down.

// A hotspot is the keys that have a part in a whole table's jam, and the gate to them.
type hotspot struct {
	gate  gate
	users int // holdings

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

// joinGate gives a new holding its gate, by the keys that it asks for.
func (h *holding) joinGate(keys []keyspace.Key) {
	h.gate = h.table.gate
	if spot := h.table.hotspot; spot != nil && slices.ContainsFunc(keys, spot.has) {
		h.gate = &spot.gate
		spot.users++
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
	if tb.gate.sharded || h.held.Entries() > fewKeys {
		return
	}
	if tb.hotspot == nil {
		if !s.store.Charge(h.branch.Held, hotspotBytes) {
			return
		}
		tb.hotspot = &hotspot{gate: s.config.Bounds.newGate()}
		tb.hotspot.gate.first = tb.gate
		tb.hotspot.gate.limitPermits(jammedPermits)
	}
	var keys [32]keyspace.Key
	for _, k := range h.held.Sample(keys[:0]) {
		at, print := tb.hotspot.place(k)
		*at = print
	}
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
	over := tb.holdings == 0 || spot.gate.permits >= spot.gate.mostPermits && !tb.gate.jammed()
	switch {
	case over && spot.users == 0:
		tb.hotspot = nil
		s.store.Refund(hotspotBytes)
	case over && cameByIt:
		clear(spot.keys[:]) // so that its users will leave
	}
	h.gate = nil
}
