package held

import (
	"bytes"
	"cmp"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A holding that is at its limit, and whose coarsened range has the two spare endpoints, has no room for an explicit range beside
// the keys that this will absorb. Nor may it absorb them before its call has succeeded, or an undo would free them.
// So the range displaces just two entries, and its client keeps those meanwhile:
//
//  1. The ask is refused, with the changes that would add those entries again.
//  2. It comes back with them, which shows that its client has them. Its grant takes them out of the holding.
//  3. Whatever takes the range away while its call is open brings them too, and puts them back.
//  4. They are of calls that have returned. Before a rollback that may take those and spare the range, the range is given back.

// Displaced is some encoded changes, each of which adds one key or one range.
type Displaced [][]byte

// mostDisplaced is two keys, with a record in each mode.
const mostDisplaced = 2 * keyspace.NumModes

// fitsByDisplacing is the last resort of an explicit range.
func (s *Store) fitsByDisplacing(h *Holding, a *Ask, p *Plan, limits Limits) bool {
	if len(a.Claims) != 1 || a.Claims[0].Form != Explicit || !h.Coarsened() {
		return false
	}
	r, after := &a.Claims[0], h.tally
	changes := h.displaceable(absorbingCut(r.Mode, r.Range, a.Savepoint), &after)
	weight := h.tally.weight() - after.weight()
	if after.addRanges(r.Mode, Explicit, 1); len(changes) == 0 || !after.fits(h.Table.ID, limits) {
		return false
	}
	for i := range changes {
		p.Displaced = append(p.Displaced, changes[i].Append(nil))
		if at, _ := h.calls(changes[i].first, changes[i].first); !h.records[at].hasReturned(a) { // its undo would miss them
			p.Pending = append(p.Pending, changes[i].first)
		}
	}
	if slices.SortFunc(p.Displaced, bytes.Compare); p.Pending != nil || !slices.EqualFunc(p.Displaced, a.retry().Displaced, bytes.Equal) {
		return false
	}
	p.adds, p.cover, p.tally, p.displacedWeight = append(emptied(p.adds), *r), nil, after, weight
	return true
}

// displaceable returns the records of one range or of up to two keys that c takes, and takes those off t.
func (h *Holding) displaceable(c cut, t *tally) (changes []Change) {
	losses := c.losses(h)
	slices.SortFunc(losses, func(a, b loss) int {
		x, y := a.record, b.record
		return cmp.Or(int(y.form)-int(x.form), cmp.Compare(x.call, y.call), x.mode.Index()-y.mode.Index(), byLo(x.span, y.span))
	})
	var keys []keyspace.Key
	for _, l := range losses {
		r := l.record
		if r.form == Explicit {
			t.dropRange(r)
			return []Change{r.adding(endsOf(r.span)...)}
		}
		for i := 0; i < r.keys.len() && len(keys) < 2; i++ {
			if k := r.keys.at(i); c.takes(r, only(k)) && !slices.Contains(keys, k) {
				if of := h.displaceKey(k, &c, t); of != nil {
					keys, changes = append(keys, k), append(changes, of...)
				}
			}
		}
	}
	return changes
}

// displaceKey returns nothing unless c takes every record of k.
func (h *Holding) displaceKey(k keyspace.Key, c *cut, t *tally) (changes []Change) {
	var strongest keyspace.Mode
	all := h.meetKeys([]keyspace.Key{k}, allModes, func(r *record, _ int) step {
		if !c.takes(r, only(k)) || len(changes) == keyspace.NumModes {
			return stop
		}
		changes, strongest = append(changes, r.adding(k)), stronger(strongest, r.mode)
		return next
	})
	if !all {
		return nil
	}
	t.count(strongest, -1)
	return changes
}

// adding returns the change that adds some keys of r, or the ends of its range.
func (r *record) adding(keys ...keyspace.Key) Change {
	return Change{op: opAdd, form: r.form, mode: r.mode, first: r.call, savepoint: r.savepoint, weight: r.absorbed, keys: keys}
}

// changes returns nothing if d is malformed.
func (d Displaced) changes() []Change {
	if len(d) > mostDisplaced {
		return nil
	}
	changes := make([]Change, len(d))
	for i, b := range d {
		if changes[i].Read(b) != nil {
			return nil
		}
	}
	return changes
}

// displace takes d out of h. The range must be there already, so that no copy is ever without both.
func (s *Store) displace(h *Holding, d Displaced, now clock.Time) {
	for _, c := range d.changes() {
		undo := Change{op: opUndo, first: c.first, last: c.first}
		if c.form == Keys {
			undo.keys = c.keys
		}
		s.make(h, undo, now)
	}
}

// Restore puts back what the range of a call has displaced, if it has. An Undo of that call must follow in the same step.
// It trusts d no further than to add two entries that the range holds already.
func (s *Store) Restore(h *Holding, call uint64, d Displaced) {
	if len(d) == 0 {
		return
	}
	from, to := h.calls(call, call)
	if from == to || h.records[from].form != Explicit || h.records[from].absorbed == 0 {
		return
	}
	r, changes, entries := h.records[from], d.changes(), 0
	for i, c := range changes {
		if c.op != opAdd || c.form == Coarsened || c.first == call || c.weight > r.absorbed || !r.mode.Covers(c.mode) || !r.span.Covers(boundsOf(c.keys)) {
			return
		}
		if len(c.keys) > 1 || !slices.ContainsFunc(changes[:i], func(o Change) bool { return slices.Equal(o.keys, c.keys) }) {
			entries += len(c.keys)
		}
	}
	for i := 0; entries <= 2 && i < len(changes); i++ {
		s.make(h, changes[i], r.since)
		// A range that has returned meanwhile has yet to absorb them.
		h.trees[ranged].meet(&Claim{Form: Explicit, Range: boundsOf(changes[i].keys)}, covering[changes[i].mode], nil, func(o *record) bool {
			o.returned = false
			return true
		})
	}
}
