package held

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// An item is one key or range of one call.
type item struct {
	form      Form
	mode      keyspace.Mode
	span      keyspace.Range
	call      uint64
	savepoint uint64
	absorbed  int64
}

func (i item) String() string {
	return fmt.Sprintf("%d:%s %v by %d", i.form, i.mode, i.span, i.call)
}

func (i item) does(o item) bool { return i.mode.Covers(o.mode) && i.span.Covers(o.span) }

func (i item) conflicts(o item) bool { return i.mode.Conflicts(o.mode) && i.span.Overlaps(o.span) }

// A naive holding is a plain list, which follows the rules in the plainest way.
type naive struct {
	items  []item
	folded int64
}

func itemsOf(claims []Claim, call, savepoint uint64) (items []item) {
	for _, c := range claims {
		if c.Form != Keys {
			items = append(items, item{form: c.Form, mode: c.Mode, span: c.Range, call: call, savepoint: savepoint})
		}
		for _, k := range c.Keys {
			items = append(items, item{mode: c.Mode, span: only(k), call: call})
		}
	}
	return items
}

func (n naive) clone() naive { return naive{slices.Clone(n.items), n.folded} }

func (n *naive) delete(goes func(item) bool) (any bool) {
	before := len(n.items)
	n.items = slices.DeleteFunc(slices.Clone(n.items), goes)
	return len(n.items) < before
}

func (n naive) has(is func(item) bool) bool { return slices.ContainsFunc(n.items, is) }

func (n naive) entriesIn() (entries [keyspace.NumModes + 1]int) {
	strongest := map[keyspace.Key]keyspace.Mode{}
	for _, i := range n.items {
		if i.form != Keys {
			entries[i.mode] += 2
		} else if was, ok := strongest[i.span.Lo]; !ok || was.Index() < i.mode.Index() {
			strongest[i.span.Lo] = i.mode
		}
	}
	for _, mode := range strongest {
		entries[mode]++
	}
	return entries
}

func (n naive) entries() (all int) {
	for _, e := range n.entriesIn() {
		all += e
	}
	return all
}

func (n naive) weight() int64 {
	weight := int64(n.entries()) + n.folded
	for _, i := range n.items {
		if weight += i.absorbed; i.form == Coarsened {
			weight -= 2
		}
	}
	return weight
}

func isCoarsened(i item) bool { return i.form == Coarsened }

func (n naive) fits(table keyspace.Table, l Limits) bool {
	all, in := n.entries(), n.entriesIn()
	if n.has(isCoarsened) || table.IsSharded() && n.has(func(i item) bool { return i.form != Keys }) {
		all -= 2
	}
	return all <= max(l.Budget, l.ExactLimit) && (table.IsSharded() || all-in[keyspace.KeyShare]-in[keyspace.Shared]-in[keyspace.Increment] <= l.Budget)
}

func (n *naive) undo(first, last uint64, keys []keyspace.Key) bool {
	return n.delete(func(i item) bool {
		return i.form != Coarsened && first <= i.call && i.call <= last && (len(keys) == 0 || i.form == Keys && slices.Contains(keys, i.span.Lo))
	})
}

// prepare looks at all calls below the floor each time.
func (n *naive) prepare(a *Ask) bool {
	changed := n.undo(a.Call, a.Call, nil)
	slices.SortStableFunc(n.items, func(a, b item) int { return cmp.Compare(a.call, b.call) })
	for _, r := range slices.Clone(n.items) {
		if r.form != Explicit || r.call >= a.Floor || !slices.Contains(n.items, r) {
			continue
		}
		weight, had := n.weight(), n.clone()
		changed = n.absorb(r) || changed
		for _, k := range modelKeys {
			of := func(i item) bool { return i.form == Keys && i.span.Lo == k }
			if had.has(func(i item) bool { return of(i) && r.does(i) }) && n.has(of) && !n.has(func(i item) bool { return of(i) && i.call < r.call }) {
				weight++ // all that is left of it may be undone
			}
		}
		n.items[slices.Index(n.items, r)].absorbed += weight - n.weight()
	}
	before := n.clone()
	return n.delete(func(i item) bool {
		return i.form == Keys && i.call < a.Floor && before.has(func(o item) bool { return o.form == Keys && o.call < i.call && o.does(i) })
	}) || changed
}

func (n *naive) absorb(r item) bool {
	return n.delete(func(i item) bool { return i != r && i.form != Coarsened && i.call >= r.savepoint && r.does(i) })
}

// withExact returns n with all of a that it cannot rely on, and the weight that it then has.
func (n naive) withExact(a *Ask, asked []item) (after naive, weight int64) {
	after = n.clone()
	for _, i := range asked {
		switch {
		case n.has(func(o item) bool { return o.form == Coarsened && o.does(i) }):
			if i.form == Keys {
				weight++
			}
		case n.has(func(o item) bool { return o.call < a.Floor && o.does(i) && (o.form != Keys || i.form == Keys) }):
		case slices.ContainsFunc(asked, func(o item) bool { return o != i && o.does(i) }):
		default:
			after.items = append(after.items, i)
		}
	}
	return after, weight + after.weight()
}

func (n naive) withCover(c cover) naive {
	for _, r := range c {
		for _, span := range r.ranges {
			coarse := item{form: Coarsened, mode: r.mode, span: span}
			n.delete(coarse.does)
			n.items = append(n.items, coarse)
		}
	}
	return n
}

// hulls returns the smallest range around each of some modes.
func (n naive) hulls(modes ...keyspace.Mode) (c cover) {
	for _, mode := range modes {
		var ranges []keyspace.Range
		for _, i := range n.items {
			if i.mode == mode {
				ranges = []keyspace.Range{hull(append(ranges, i.span)[0], i.span)}
			}
		}
		if len(ranges) > 0 && !c.absorbs(mode, ranges[0]) {
			c = append(c, replacement{mode, ranges})
		}
	}
	return c
}

// coarsen returns the cover that rule 7 of the contract asks of exact, which is n after a call.
func (n naive) coarsen(exact naive, table keyspace.Table, l Limits) cover {
	var asked [keyspace.NumModes + 1]int
	for _, i := range exact.items[len(n.items):] {
		if i.form == Keys {
			asked[i.mode]++
		}
	}
	x, u, in := keyspace.Exclusive, keyspace.NoKeyUpdate, exact.entriesIn()
	larger, smaller := u, x
	if asked[x] > l.Budget || asked[u] <= l.Budget && in[x] > in[u] {
		larger, smaller = x, u
	}
	c := exact.hulls(larger)
	if (in[smaller] > 0 || asked[smaller] > l.Budget) && !exact.withCover(c).fits(table, l) {
		return exact.hulls(x, u)
	}
	return c
}

// grant returns n after a call, whether it may have that, and its cover.
func (n naive) grant(a *Ask, asked []item, table keyspace.Table, l Limits) (after naive, fits bool, c cover) {
	exact, _ := n.withExact(a, asked)
	if len(exact.items) == len(n.items) || exact.fits(table, l) {
		return exact, true, nil
	}
	if table.IsSharded() {
		return exact, exact.entries() == n.entries(), nil
	}
	lent := n.has(func(i item) bool { return i.form == Explicit && i.call >= a.Floor })
	if absorbed := exact.clone(); asked[0].form == Explicit && (n.fits(table, l) || !lent) && !n.has(isCoarsened) {
		if absorbed.absorb(asked[0]); absorbed.fits(table, l) {
			return exact, true, nil
		}
	}
	c = n.coarsen(exact, table, l)
	after = exact.withCover(c)
	return after, after.fits(table, l) || len(c) == 0 && !lent && after.entries() == n.entries(), c
}

// unbrokenRuns returns the modes of exact, which is n after a call, that rule 6.4 has coarsened.
func (n naive) unbrokenRuns(exact naive, table keyspace.Table, least int) (modes []keyspace.Mode) {
	for _, mode := range writingModes {
		adds := slices.ContainsFunc(exact.items[len(n.items):], func(i item) bool { return i.mode == mode })
		entries := exact.entriesIn()[mode]
		if exact.has(isCoarsened) {
			entries -= 2
		}
		weaker := n.clone()
		weaker.delete(func(i item) bool { return i.form != Keys || i.mode == mode || !mode.Covers(i.mode) })
		if adds && least > 0 && entries > least && len(weaker.items) <= least && !table.IsSharded() && exact.isUnbroken(mode) {
			modes = append(modes, mode)
		}
	}
	return modes
}

func (n naive) isUnbroken(mode keyspace.Mode) bool {
	own := n.clone()
	own.delete(func(i item) bool { return i.mode != mode })
	var ranges []keyspace.Range
	for _, i := range own.items {
		if i.form != Keys {
			ranges = joined(append(ranges, i.span))
		}
	}
	own.delete(func(i item) bool { return i.form != Keys })
	for _, r := range ranges {
		own.items = append(own.items, item{form: Explicit, mode: mode, span: r})
	}
	next := head(sorted(own.items)[0].span.Lo)
	for _, i := range sorted(own.items) {
		inRange := own.has(func(o item) bool { return o.form != Keys && o.span.Covers(i.span) })
		outranked := n.has(func(o item) bool { return o.form == Keys && o.mode != mode && o.does(i) })
		if rangeBytes(i.span) > 0 || head(i.span.Lo) > next || i.form == Keys && (inRange || outranked) {
			return false
		}
		next = max(next, head(i.span.Hi)+1)
	}
	return true
}

// sorted returns items in an order that follows from them alone.
func sorted(items []item) []item {
	return slices.SortedFunc(slices.Values(items), func(a, b item) int {
		return cmp.Or(byLo(a.span, b.span), a.span.Hi.Compare(b.span.Hi), cmp.Compare(a.call, b.call), cmp.Compare(a.mode, b.mode), cmp.Compare(a.form, b.form))
	})
}

// describe reads a real holding, which may be nil.
func describe(h *Holding) (n naive) {
	if h == nil {
		return n
	}
	n.items = packedItems(h)
	h.each(allModes, func(r *record) bool {
		if r.form != Keys {
			n.items = append(n.items, item{r.form, r.mode, r.span, r.call, r.savepoint, r.absorbed})
		}
		if r.form == Coarsened {
			n.items[len(n.items)-1].savepoint = 0 // its cause
		}
		for _, k := range r.keys.appendTo(nil) {
			n.items = append(n.items, item{mode: r.mode, span: only(k), call: r.call})
		}
		return true
	})
	return naive{sorted(n.items), h.tally.folded}
}

func packedItems(h *Holding) (items []item) {
	for r := range h.eachPack {
		for k, call := range r.tree().Scan(keyspace.AllKeys, 0, math.MaxUint64) {
			items = append(items, item{mode: r.mode, span: only(k), call: call})
		}
	}
	return items
}

func (n naive) equal(o naive) bool {
	return n.folded == o.folded && slices.Equal(sorted(n.items), sorted(o.items))
}
