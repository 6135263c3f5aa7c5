package held

import (
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Coarsening can always reduce a holding to its locks in the sharing modes, and a range in each writing mode. While those fit the limit,
// no call is refused. That is its room. It counts on no range that has yet to be made, since the keys that would set its bounds can be undone,
// and for the same reason it counts a shared key that has been upgraded.

var sharingModes = allModes &^ setOf(keyspace.NoKeyUpdate) &^ setOf(keyspace.Exclusive)

// Room returns how many more entries h is sure to have room for, if each writing mode counts as one range. It takes no look at the keys.
func (h *Holding) Room() int {
	keys := min(sumOf(&h.tally.recorded, sharingModes), sum(&h.tally.keys))
	return h.store.config.Limits(h.Table.ID).roomBeside(keys + 2*sumOf(&h.tally.ranges, sharingModes))
}

func (l Limits) roomBeside(sharing int) int {
	if l.Budget < 2 { // which has none for a second range
		return 0
	}
	return max(l.exact()-sharing, 0)
}

func sumOf(counts *[keyspace.NumModes]int32, modes modeSet) (n int) {
	for i, c := range counts {
		if modes.has(i) {
			n += int(c)
		}
	}
	return n
}

// planRoom is for an ask that has been sifted. It reports whether that fits. A count then adds nothing.
func (s *Store) planRoom(h *Holding, a *Ask, p *Plan) (fits bool) {
	limits := s.config.Limits(h.Table.ID)
	switch {
	case len(p.folded) > 0:
	case a.Room == wire.Room_COUNT:
		p.Retained = h.roomLeft(a, p.adds, limits)
		p.adds, fits = emptied(p.adds), p.Retained >= 0
	default:
		fits = p.tally.keys == h.tally.keys && p.tally.ranges == h.tally.ranges && (len(p.adds) == 0 || h.sharingKeys(p.adds) == h.sharingKeys(nil))
	}
	if !fits {
		p.Status, p.Limit = OverLimit, limits.exact()
	}
	return fits
}

// roomLeft looks at the keys only if little is left while each of their records counts.
func (h *Holding) roomLeft(a *Ask, adds []Claim, limits Limits) int {
	left := limits.exact() - 2*sumOf(&h.tally.ranges, sharingModes) - a.Total
	writes := func(m keyspace.Mode) bool {
		return modeSet(a.Writing).has(m.Index()) || h.tally.recorded[m.Index()]+h.tally.ranges[m.Index()] > 0
	}
	if writes(keyspace.NoKeyUpdate) && writes(keyspace.Exclusive) {
		if left -= 2; limits.Budget < 2 {
			return -1
		}
	}
	most := sumOf(&h.tally.recorded, sharingModes)
	for _, c := range adds {
		most += len(c.Keys)
	}
	if left-most > limits.exact()/16 {
		return left - most
	}
	return left - h.sharingKeys(adds)
}

// sharingKeys counts the keys that h or some claims have in a sharing mode.
func (h *Holding) sharingKeys(claims []Claim) int {
	keys := map[keyspace.Key]struct{}{}
	h.each(sharingModes, func(r *record) bool {
		for i := range r.keys.len() {
			keys[r.keys.at(i)] = struct{}{}
		}
		return true
	})
	for _, c := range claims {
		for i := 0; !c.Mode.Writes() && i < len(c.Keys); i++ {
			keys[c.Keys[i]] = struct{}{}
		}
	}
	return len(keys)
}
