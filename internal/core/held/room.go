package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Coarsening can always reduce a holding to its locks in the sharing modes, and a range in each writing mode. While those fit the limit,
// no call is refused. That is its room. It counts on a range that has yet to be made only between keys that cannot be undone meanwhile,
// and for the same reason it counts a shared key that has been upgraded.

var sharingModes = allModes &^ setOf(keyspace.NoKeyUpdate) &^ setOf(keyspace.Exclusive)

// Room is how many more entries are sure to fit a table's exact limit, if each writing mode counts as one range.
type Room struct{ Left, Limit int }

// Room returns that of h. It takes no look at the keys.
func (h *Holding) Room() Room {
	keys := min(sumOf(&h.tally.recorded, sharingModes), sum(&h.tally.keys))
	return h.store.roomBeside(h.Table.ID, keys+2*sumOf(&h.tally.ranges, sharingModes))
}

func (s *Store) roomBeside(table keyspace.Table, sharing int) Room {
	l := s.config.Limits(table)
	s.highestLimit = max(s.highestLimit, l.exact())
	switch {
	case table.IsSharded(): // only its client knows what is left
		return Room{Limit: l.exact()}
	case l.Budget < 2: // which has none for a second range, and so promises nothing
		return Room{}
	}
	return Room{max(l.exact()-sharing, 0), l.exact()}
}

// limitsFor returns those that a is held to. A call that may have coarsened elsewhere keeps the exact limit that it had then.
// That is only its client's word, so it counts up to the default, or to the highest that this store has given out.
func (s *Store) limitsFor(h *Holding, a *Ask) Limits {
	l := s.config.Limits(h.Table.ID)
	if a.Retry != nil {
		l.ExactLimit = max(l.ExactLimit, min(a.Retry.KeptLimit, max(s.highestLimit, keyspace.DefaultBudget)))
	}
	return l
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
	limits := s.limitsFor(h, a)
	switch {
	case slices.ContainsFunc(p.folded, func(c Claim) bool { return a.Room != wire.Room_COUNT || !c.Mode.Writes() }):
	case a.Room == wire.Room_COUNT:
		if p.Retained = h.roomLeft(a, p.adds, limits); limits.Budget < 2 {
			p.Retained = min(p.Retained, 0) // or a guess could admit the other writing mode
		}
		p.adds, p.folded, fits = emptied(p.adds), emptied(p.folded), p.Retained >= 0
	default:
		fits = p.tally.keys == h.tally.keys && p.tally.ranges == h.tally.ranges && (len(p.adds) == 0 || h.sharingEntries(p.adds, omission{}) == h.sharingEntries(nil, omission{}))
	}
	if !fits {
		p.Status, p.Limit = OverLimit, limits.exact()
		if len(a.Claims) == 1 && a.Claims[0].Form == Explicit {
			p.Inside = h.sharingEntries(nil, omission{}) - h.sharingEntries(nil, omission{cover: cover{{keyspace.Exclusive, []keyspace.Range{a.Claims[0].Range}}}})
		}
	}
	return fits
}

// roomLeft looks at the keys only if little is left while each of their records counts.
func (h *Holding) roomLeft(a *Ask, adds []Claim, limits Limits) int {
	left := limits.exact() - a.Total
	if h.writes(a, keyspace.NoKeyUpdate) && h.writes(a, keyspace.Exclusive) {
		if left -= 2; limits.Budget < 2 {
			return -1
		}
	}
	most := sumOf(&h.tally.recorded, sharingModes) + 2*sumOf(&h.tally.ranges, sharingModes)
	for _, c := range adds {
		most += len(c.Keys)
	}
	if left-most > limits.exact()/16 {
		return left - most
	}
	if most = h.sharingEntries(adds, omission{}); most <= left {
		return left - most
	}
	absorbed := omission{cover: h.sureCover(a)}
	if i := slices.IndexFunc(adds, func(c Claim) bool { return c.Form == Explicit }); i >= 0 {
		absorbed.cut = absorbingCut(adds[i].Mode, adds[i].Range, a.Savepoint)
	}
	return min(left-h.sharingEntries(adds, absorbed), 0) // it is sure for this count alone, so it admits no later guess
}

// sureCover returns the least that a coarsening will cover. An exclusive range could absorb the keys that bound one in the weaker mode.
func (h *Holding) sureCover(a *Ask) cover {
	o := outline{mode: keyspace.NoKeyUpdate, most: 1}
	if h.writes(a, keyspace.Exclusive) {
		o.mode = keyspace.Exclusive
	}
	o.addClaims(a.Claims)
	h.each(setOf(o.mode), func(r *record) bool {
		if r.call < a.floor() {
			o.add(r.span)
		}
		return true
	})
	if len(o.spans) == 0 {
		return nil
	}
	return cover{{o.mode, o.spans}}
}

// writes reports whether h, or a call that a counts, has anything in a mode.
func (h *Holding) writes(a *Ask, m keyspace.Mode) bool {
	return modeSet(a.Writing).has(m.Index()) || h.tally.recorded[m.Index()]+h.tally.ranges[m.Index()] > 0
}
