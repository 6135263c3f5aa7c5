package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// An omission is what a count of the entries in the sharing modes leaves out. Each of its two parts has at most one range.
type omission struct {
	cover cover // all that this absorbs
	cut   cut   // what an explicit range takes of the records
}

// spans returns the disjoint ranges in which o leaves out the keys of r.
func (o *omission) spans(r *record) []keyspace.Range {
	spans := slices.Collect(o.cover.ranges(r.mode))
	if r.call >= o.cut.first {
		spans = slices.AppendSeq(spans, o.cut.cover.ranges(r.mode))
	}
	if len(spans) == 2 && spans[0].Overlaps(spans[1]) {
		return []keyspace.Range{hull(spans[0], spans[1])}
	}
	return spans
}

func (o *omission) omits(r *record, span keyspace.Range) bool {
	return o.cover.absorbs(r.mode, span) || len(o.cut.cover) > 0 && o.cut.takes(r, span)
}

// sharingEntries counts what h or some claims have in a sharing mode, and each key once.
// Below the floor no two records of one mode have the same key, so those of the main mode are counted without a look at each key.
func (h *Holding) sharingEntries(claims []Claim, o omission) (n int) {
	main := h.mainSharingMode()
	isBulk := func(r *record) bool { return main.has(r.mode.Index()) && r.call < h.floor }
	var rest []keyspace.Key
	h.each(sharingModes, func(r *record) bool {
		switch {
		case o.omits(r, r.span):
		case r.form != Keys:
			n += 2
		case isBulk(r):
			n += r.keys.len()
			for _, span := range o.spans(r) {
				n -= r.keys.countIn(span)
			}
		default:
			for i := range r.keys.len() {
				if k := r.keys.at(i); !o.omits(r, only(k)) {
					rest = append(rest, k)
				}
			}
		}
		return true
	})
	for _, c := range claims {
		for _, k := range c.Keys {
			if !c.Mode.Writes() && !o.cover.absorbs(c.Mode, only(k)) {
				rest = append(rest, k)
			}
		}
	}
	keyspace.Sort(rest)
	rest = slices.Compact(rest)
	h.meetKeys(rest, main, func(r *record, at int) step {
		if isBulk(r) && !o.omits(r, only(rest[at])) {
			n--
		}
		return next
	})
	return n + len(rest)
}

// mainSharingMode returns the one that has nearly all the keys, or none. Each of the other keys costs a search among those.
func (h *Holding) mainSharingMode() modeSet {
	all := sumOf(&h.tally.recorded, sharingModes)
	for i, mode := range keyspace.Modes {
		if sharingModes.has(i) && int(h.tally.recorded[i]) >= all-all/4 {
			return setOf(mode)
		}
	}
	return 0
}
