package held

import (
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// A cut says what a holding loses: the locks of a span of calls, perhaps only some keys of them, or only those that a cover absorbs.
type cut struct {
	first, last uint64
	keys        []keyspace.Key
	cover       cover
	coarsens    bool           // only then does it take coarsened ranges
	whole       modeSet        // a coarsening takes all in these, which needs no look at each record
	by          *record        // the explicit range that absorbs, which does not take itself
	calls       []keyspace.Key // unless empty, that takes only the keys of these calls, whose numbers they are
	final       bool           // it is being carried out, and not just planned
	outlived    int64          // the keys that it has taken, and that count for now by another record: see weight.go
	mayGoFrom   uint64         // the first call that can be undone while the range stays

	// It keeps what it has found, so that a change need not repeat its count, nor a grant its plan.
	counted      *count
	inside, left [keyspace.NumModes]*side
}

// A count is what a cut takes from listed records, and the tally that it leaves.
type count struct {
	losses []loss
	tally  tally
}

func (s *Store) count(h *Holding, c *cut) count {
	if c.counted != nil {
		return *c.counted
	}
	losses := c.losses(h)
	return count{losses, s.tallyAfter(h, c, losses)}
}

func coarseningCut(h *Holding, c cover) cut {
	taken := cut{last: math.MaxUint64, cover: c, coarsens: true}
	for _, r := range c {
		taken.whole |= setOf(r.mode)
	}
	for _, mode := range keyspace.Modes {
		if bounds, any := h.boundsIn(setOf(mode)); !any || c.absorbs(mode, bounds) {
			taken.whole |= setOf(mode)
		}
	}
	return taken
}

// absorbingCut is for an explicit range. A rollback could part it from the records before its savepoint.
func absorbingCut(mode keyspace.Mode, r keyspace.Range, savepoint uint64) cut {
	return cut{first: savepoint, last: math.MaxUint64, cover: cover{{mode, []keyspace.Range{r}}}}
}

// takes reports whether c takes all that r has in span.
func (c *cut) takes(r *record, span keyspace.Range) bool {
	switch {
	case r.call < c.first || r.call > c.last || r == c.by || r.form == Coarsened && !c.coarsens:
		return false
	case len(c.calls) > 0 && !c.names(r.call):
		return false
	case len(c.cover) > 0:
		return c.cover.absorbs(r.mode, span)
	case len(c.keys) > 0:
		from, to := within(c.keys, span)
		return r.form == Keys && span.Lo == span.Hi && from < to
	}
	return true
}

func (c *cut) names(call uint64) bool {
	_, found := slices.BinarySearchFunc(c.calls, keyspace.Word(call), keyspace.Key.Compare)
	return found
}

// takesAll reports whether c is sure to leave nothing of h.
func (c *cut) takesAll(h *Holding) bool {
	from, to := h.calls(c.first, c.last)
	return c.whole == allModes || len(c.keys)+len(c.cover)+len(h.coarse) == 0 && to-from == len(h.records) && h.packing == nil
}

// A loss is what is taken from one record. If that is all of it, both lists are empty.
type loss struct {
	record     *record
	gone, rest []keyspace.Key
}

// split returns what r loses if those of its keys go for which goes is true.
func split(r *record, goes func(i int, k keyspace.Key) bool) (l loss, any bool) {
	n := 0
	for i := range r.keys.len() {
		if goes(i, r.keys.at(i)) {
			n++
		}
	}
	if l.record = r; n == 0 || n == r.keys.len() {
		return l, n > 0
	}
	both := make([]keyspace.Key, r.keys.len())
	l.gone, l.rest = both[:0], both[n:n]
	for i := range r.keys.len() {
		if k := r.keys.at(i); goes(i, k) {
			l.gone = append(l.gone, k)
		} else {
			l.rest = append(l.rest, k)
		}
	}
	return l, true
}

// splitAt is split for the keys in one range, and takes no look at each.
func splitAt(r *record, span keyspace.Range) (l loss, any bool) {
	keys := r.keys.appendTo(make([]keyspace.Key, 0, r.keys.len()))
	from, to := within(keys, span)
	if l.record = r; from < to && to-from < len(keys) {
		l.gone = slices.Clone(keys[from:to])
		l.rest = slices.Delete(keys, from, to)
	}
	return l, from < to
}

// losses lists what c takes from h, but for whole modes and packed keys.
func (c *cut) losses(h *Holding) (losses []loss) {
	if len(c.cover)+len(c.keys) == 0 {
		from, to := h.calls(c.first, c.last)
		losses = make([]loss, to-from)
		for i, r := range h.records[from:to] {
			losses[i].record = r
		}
		return losses
	}
	c.candidates(h, func(r *record) {
		if c.takes(r, r.span) {
			losses = append(losses, loss{record: r})
		} else if l, any := c.split(r); any {
			losses = append(losses, l)
		}
	})
	return losses
}

// split is for one of the candidates of c.
func (c *cut) split(r *record) (l loss, any bool) {
	if len(c.cover) == 1 && len(c.cover[0].ranges) == 1 {
		return splitAt(r, c.cover[0].ranges[0])
	}
	if len(c.keys) == 0 {
		return split(r, func(_ int, k keyspace.Key) bool { return c.takes(r, only(k)) })
	}
	at := 0 // both lists ascend, so each search begins where the last has ended
	return split(r, func(i int, k keyspace.Key) bool {
		if i == 0 {
			at = 0
		}
		at = seek(c.keys, at, k)
		return at < len(c.keys) && c.keys[at] == k
	})
}

// candidates visits, once each, the records that the keys or the cover of c may take something from.
func (c *cut) candidates(h *Holding, visit func(*record)) {
	if len(c.keys) > 0 {
		seen := map[*record]bool{}
		h.meetKeysBut(allModes, c.keys, allModes, func(r *record, _ int) step {
			if c.first <= r.call && r.call <= c.last && !seen[r] {
				seen[r] = true
				visit(r)
			}
			return next
		})
		return
	}
	all, modes := Claim{Form: Coarsened, Range: c.cover.bounds()}, c.cover.modes()&^c.whole
	if len(c.calls) > 0 {
		for _, call := range c.calls {
			from, to := h.calls(head(call), head(call))
			for _, r := range h.records[from:to] {
				if r.form == Keys && r.call >= c.first && modes.has(r.mode.Index()) && r.span.Overlaps(all.Range) {
					visit(r)
				}
			}
		}
		return
	}
	for place := range h.trees {
		h.trees[place].meet(&all, modes, nil, func(r *record) bool {
			h.store.looks++
			if _, found := r.keys.firstIn(all.Range); c.first <= r.call && r.call <= c.last && (found || r.form != Keys) {
				visit(r)
			}
			return true
		})
	}
}

// cut takes from h what c says, and reports whether that was anything.
func (s *Store) cut(h *Holding, c *cut) bool {
	if c.takesAll(h) {
		any := h.tally.entries() > 0
		s.Refund(s.dropAll(h))
		return any
	}
	if c.rollsBackPacks(h) {
		return s.rollBackPacks(h, c)
	}
	c.final = true
	after := s.count(h, c)
	losses := after.losses
	for _, l := range losses {
		s.looks += l.record.looksToLose(l.record.keys.len() - len(l.rest))
	}
	if h.tally = after.tally; c.coarsens {
		h.gainsFrom = h.changes
	}
	s.remove(h, losses)
	lostPacked := h.packing != nil && s.cutPacks(h, c)
	if c.whole != 0 {
		s.Refund(s.dropModes(h, c.whole))
	}
	return len(losses) > 0 || lostPacked || c.whole != 0
}

// remove carries out losses that have been counted.
func (s *Store) remove(h *Holding, losses []loss) {
	dead := make([]*record, 0, len(losses))
	first, last := uint64(math.MaxUint64), uint64(0)
	for _, l := range losses {
		r := l.record
		if len(l.rest) > 0 {
			s.replace(l, 0)
			continue
		}
		h.kill(r)
		if dead = append(dead, r); r.form != Coarsened {
			first, last = min(first, r.call), max(last, r.call)
		}
	}
	isDead := func(r *record) bool { return r.dead }
	if first <= last {
		from, to := h.calls(first, last)
		kept := slices.DeleteFunc(h.records[from:to], isDead)
		h.records = trimmed(slices.Delete(h.records, from+len(kept), to))
	}
	if len(h.coarse) > int(h.tally.coarse) {
		h.coarse = slices.DeleteFunc(h.coarse, isDead)
	}
	s.Refund(s.bury(&dead))
}
