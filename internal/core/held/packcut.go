package held

import (
	"iter"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/packed"
)

// A reader goes through the keys of a packed tree in a range, whose calls are from first to last. The tree may change between two batches.
type reader struct {
	tree        *packed.Tree
	left        keyspace.Range
	first, last uint64
	done        bool

	keys  []keyspace.Key // the batch
	calls []uint64
}

// next reads a batch of at most so many keys, and no more than a record takes. It reports whether there are any.
func (rd *reader) next(most int) bool {
	if rd.keys, rd.calls = rd.keys[:0], rd.calls[:0]; rd.done {
		return false
	}
	bytes := 0
	for k, call := range rd.tree.Scan(rd.left, rd.first, rd.last) {
		if bytes += k.Len(); len(rd.keys) == most || bytes > maxRecordTails {
			rd.left.Lo = k
			return true
		}
		rd.keys, rd.calls = append(rd.keys, k), append(rd.calls, call)
	}
	rd.done = true
	return len(rd.keys) > 0
}

// packedLosses yields the keys that c takes from the pack r, with their calls, in batches. The pack may lose each batch as it comes.
func (c *cut) packedLosses(r *record) iter.Seq2[[]keyspace.Key, []uint64] {
	return func(yield func([]keyspace.Key, []uint64) bool) {
		rd := reader{tree: r.tree(), left: r.span, first: c.first, last: c.last}
		if len(c.calls) > 0 {
			rd.first = max(c.first, head(c.calls[0]))
		}
		if len(c.cover) > 0 {
			rd.left = c.cover.bounds()
		}
		if !r.holding.mayHavePacked(rd.first) || len(c.cover) > 0 && !c.cover.modes().has(r.mode.Index()) {
			return
		}
		if c.coarsens || len(c.keys) > 0 { // its count and its change need the same few thousand keys
			inside := c.insideOf(r, r.holding.store.sizes.pack)
			if rd.keys, rd.calls, rd.done = slices.Clone(inside.keys), slices.Clone(inside.calls), len(inside.unread) == 0; !rd.done {
				rd.left = inside.unread[0]
			}
		}
		for ; len(rd.keys) > 0 || rd.next(r.holding.store.sizes.record); rd.keys = rd.keys[:0] {
			n := 0
			for i, k := range rd.keys {
				if r.call = rd.calls[i]; c.takes(r, only(k)) {
					rd.keys[n], rd.calls[n], n = k, rd.calls[i], n+1
				}
			}
			if n > 0 && !yield(rd.keys[:n], rd.calls[:n]) {
				return
			}
		}
	}
}

// takesMostOf guesses whether c is a coarsening that leaves little of the pack r. It then costs less to look at what it leaves.
func (c *cut) takesMostOf(r *record) bool {
	if !c.coarsens {
		return false
	}
	sample, left := r.tree().Sample(nil, sampled), 0
	for _, k := range sample {
		if !c.cover.absorbs(r.mode, only(k)) {
			left++
		}
	}
	return 3*left < len(sample)
}

// A side is the keys of a pack that a cut names or has within its bounds, or else those that it leaves, as far as they have been read.
type side struct {
	keys   []keyspace.Key
	calls  []uint64
	unread []keyspace.Range
	but    cover // it leaves out the keys that this absorbs
}

// insideOf is for a coarsening, or a cut of keys. It has read all, or over so many keys.
func (c *cut) insideOf(r *record, most int) *side {
	m := r.mode.Index()
	if c.inside[m] == nil {
		d := new(side)
		for i, call := range r.tree().Find(c.keys) {
			d.keys, d.calls = append(d.keys, c.keys[i]), append(d.calls, call)
		}
		if c.inside[m] = d; c.coarsens {
			d.unread = []keyspace.Range{c.cover.bounds()}
		}
	}
	return c.inside[m].read(r, most)
}

// leftOf is like insideOf.
func (c *cut) leftOf(r *record, most int) *side {
	if m := r.mode.Index(); c.left[m] == nil {
		c.left[m] = &side{unread: c.cover.gapsIn(r.mode, r.span), but: c.cover}
	}
	return c.left[r.mode.Index()].read(r, most)
}

func (d *side) read(r *record, most int) *side {
	for ; len(d.unread) > 0; d.unread = d.unread[1:] {
		for k, call := range r.tree().Scan(d.unread[0], 0, math.MaxUint64) {
			if len(d.keys) > most {
				d.unread[0].Lo = k
				return d
			}
			if n := len(d.keys); n == cap(d.keys) { // append's smaller steps would allocate five times what is read
				d.keys, d.calls = slices.Grow(d.keys, n), slices.Grow(d.calls, n)
			}
			if !d.but.absorbs(r.mode, only(k)) {
				d.keys, d.calls = append(d.keys, k), append(d.calls, call)
			}
		}
	}
	return d
}

// uncountPacked takes off t what c takes from the pack r. It reports whether it has counted all keys in that mode anew.
func (s *Store) uncountPacked(t *tally, c *cut, r *record) (anew bool) {
	h, m := r.holding, r.mode.Index()
	entries, _ := h.packing.set.Count(r.mode)
	// A key goes with its stronger records. If all of those go, each key that is left counts here, and needs no search for them.
	allCount := c.coarsens && atLeast[r.mode]&^c.whole == setOf(r.mode)
	recount := func(left, counting int) bool {
		t.recorded[m] -= int32(entries - left)
		t.count(r.mode, s.countLeft(h, c, r.mode)+counting-int(t.keys[m]))
		return true
	}
	if c.takesMostOf(r) {
		left := c.leftOf(r, math.MaxInt).keys
		if allCount {
			return recount(len(left), len(left))
		}
		return recount(len(left), r.countAmong(left))
	}
	if listed := int(h.tally.recorded[m]) - entries; allCount && r.doubled && c.cover.modes().has(m) && listed < len(c.insideOf(r, s.sizes.pack).keys) {
		left := entries
		for keys := range c.packedLosses(r) {
			left -= len(keys)
		}
		return recount(left, left)
	}
	for keys := range c.packedLosses(r) {
		if r.doubled {
			t.recorded[m] -= int32(len(keys))
			s.uncountDoubles(t, c, r.mode, []loss{{record: r, gone: keys}})
		} else {
			t.addKeys(r.mode, -len(keys))
		}
	}
	return false
}

// cutPacks carries out c on the packs of h, once that has been counted. It reports whether they have lost anything.
func (s *Store) cutPacks(h *Holding, c *cut) (any bool) {
	set, partly := h.packing.set, []keyspace.Mode(nil)
	for r := range h.eachPack {
		if !c.whole.has(r.mode.Index()) {
			partly = append(partly, r.mode)
		}
	}
	if len(partly) == 1 {
		set.ClearOthers(partly[0])
	}
	for r := range h.eachPack { // the weakest first, as Set.Clear needs
		if c.whole.has(r.mode.Index()) {
			set.Clear(r.mode)
			any = true
			continue
		}
		if c.takesMostOf(r) {
			left := c.leftOf(r, math.MaxInt)
			set.KeepOnly(r.mode, left.keys, left.calls)
			any = true
			continue
		}
		for keys, calls := range c.packedLosses(r) {
			set.Delete(r.mode, keys, calls)
			s.looks, any = s.looks+looksPerPackedKey*len(keys), true
		}
	}
	if any {
		s.notePackedLoss(h)
	}
	return any
}

// rollsBackPacks reports whether c takes the last calls of h, back to a packed one, and so leaves only ranges and packed keys.
func (c *cut) rollsBackPacks(h *Holding) bool {
	if len(c.keys)+len(c.cover) > 0 || !h.mayHavePacked(c.first) || c.last < h.packing.last {
		return false
	}
	from, to := h.calls(c.first, c.last)
	return to == len(h.records) && !slices.ContainsFunc(h.records[:from], func(r *record) bool { return r.form == Keys })
}

// rollBackPacks looks at no key, since the set counts what is left. It reports whether h has lost anything.
func (s *Store) rollBackPacks(h *Holding, c *cut) bool {
	p, had, losses := h.packing, h.tally, c.losses(h)
	for _, l := range losses {
		if l.record.form != Keys {
			h.tally.dropRange(l.record)
		}
	}
	s.remove(h, losses)
	p.last = max(c.first, 1) - 1
	p.set.Rollback(p.last)
	for n := len(p.marks); n > 1 && p.marks[n-1].call > p.last; n-- {
		p.marks = p.marks[:n-1]
	}
	h.countPacked()
	s.notePackedLoss(h)
	return h.tally != had
}

// looksPerPackedKey lets a request absorb 2,048 of them, which takes about a millisecond.
const looksPerPackedKey = 128

// firstPackedSlice reports whether r is a range with more packed keys to absorb than one request has looks for. It then returns where to stop.
func (s *Store) firstPackedSlice(r *record) (end keyspace.Key, any bool) {
	for o := range r.holding.eachPack {
		if r.form != Explicit || !r.mode.Covers(o.mode) {
			continue
		}
		rd := reader{tree: o.tree(), left: r.span, first: r.savepoint, last: math.MaxUint64}
		if rd.next(max(s.sizes.looks/looksPerPackedKey, 1)); !rd.done && (!any || rd.keys[len(rd.keys)-1].Less(end)) {
			end, any = rd.keys[len(rd.keys)-1], true
		}
	}
	return end, any
}
