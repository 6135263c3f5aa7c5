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

// A hotspot is the keys that have a part in a whole table's jam, and the gate to them.
type hotspot struct {
	gate  gate
	misses int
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

// divert moves a holder that began with other keys to the hotspot's gate, when it asks for a hot one. It reports whether w must wait
// outside that. It does so only while its transaction holds nobody up: see stopDiverting.
func (s *Shard) divert(w *Wait) (keptOut bool) {
	h, spot := w.holding, w.holding.table.hotspot
	if trial("no-divert") || spot == nil || !w.onlyHere || h.gate == &spot.gate || h.branch.waits > 0 || len(h.branch.Held.Holdings()) > 1 {
		return false
	}
	if need := s.plan.Need; len(need) != 1 || !onlyFewKeys(need) || h.held.Entries() > fewKeys || !slices.ContainsFunc(need[0].Keys, spot.has) {
		return false
	}
	if _, holdsUp := h.branch.Blocking(); holdsUp {
		return false
	}
	keptOut = spot.gate.closed()
	if trial("busy") {
		busy := false
		s.store.Conflicts(h.held, []held.Claim{{Mode: keyspace.Exclusive, Keys: s.plan.Need[0].Keys}}, func(*held.Claim, held.Lock) bool {
			busy = true
			return false
		})
		if !busy {
			return false
		}
	}
	if trial("score") {
		spot.misses = max(spot.misses-1, 0)
		if spot.misses > 1024 { return false }
		if keptOut { spot.misses = max(spot.misses-15, 0) }
	}
	if trial("only-closed") && !keptOut {
		return false
	}
	if trial("tolerate") && 2*(h.gate.holders[blockedDeep]+h.gate.holders[blocked]) < h.gate.leastJam {
		return false
	}
	if trial("deep") && 4*h.gate.holders[blockedDeep] < h.gate.leastJam {
		return false
	}
	if trial("one-permit") && h.permit == taken {
		h.permit = inConvoy
	}
	s.uncount(h)
	h.gate, h.counted, h.permit = &spot.gate, idle, noPermit
	spot.users++
	if !keptOut {
		h.takePermit()
		s.recount(h)
	}
	return keptOut
}

// stopDiverting must follow when b has come to hold someone up, or may. Its call is then let in, and the keys that it has are hot.
func (s *Shard) stopDiverting(b *Branch) {
	if w := b.diverted; w != nil {
		s.noteHotKeys(w.holding)
		if trial("cut") {
			w.holding.table.gate.limitPermits(0)
		}
		if w.onlyHere {
			n := 64
			if trial("32") { n = 32 }
			if trial("128") { n = 128 }
			w.holding.table.hotspot.misses += n
		}
		w.onlyHere = false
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
