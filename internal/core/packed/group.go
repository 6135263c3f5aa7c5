package packed

import (
	"slices"
	"sync"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A group is some leaves, at least one, behind a filter. It is built for a number of keys, and rebuilt once it has many more or fewer.
type group struct {
	filter  filter
	fences  fences
	leaves  []leaf
	maxCall uint64 // no leaf has a higher one

	entries int // with the dead ones
	added   int // to the filter
	room    int // in that
	bytes   int
	dirty   bool // one of its leaves may be
	shared  bool // a clone may be reading its fences and leaves. The filter only gains bits, so it needs no copy
}

const (
	groupBytes = int(unsafe.Sizeof(group{})) + fenceBytes
	childBytes = int(unsafe.Sizeof(leaf{})) + fenceBytes
	fenceBytes = int(unsafe.Sizeof(keyspace.Key{})) + 8

	// A group is rebuilt this full, in percent. More would have it rebuilt more often, and less would take more memory.
	fill = 70
	// filterBits for each key of a full group let about one in 18 absent keys through.
	filterBits = 7
)

func (t *Tree) groupLeaves() int { return max(t.leafKeys/4, 2) }

// A filter is a Bloom filter that keeps a key's four bits in one word.
type filter []uint64

func (f filter) place(key []byte, seed uint64) (word *uint64, mask uint64) {
	h := seed + uint64(len(key))
	for ; len(key) > 0; key = key[min(8, len(key)):] {
		h = keyspace.Mix(h ^ wordOf(key))
	}
	return &f[h>>32*uint64(len(f))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

// scratches are shared by all shards, and are not charged.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

func getScratch() *scratch { return scratches.Get().(*scratch).reset() }

func (s *scratch) reset() *scratch {
	s.entries, s.space = s.entries[:0], s.space[:0]
	return s
}

// newGroup packs entries, up to so many in a leaf.
func (t *Tree) newGroup(entries []entry, leafKeys, room int) group {
	g := group{filter: slices.Grow(filter(nil), room*filterBits/64+1), room: room}
	g.filter = g.filter[:cap(g.filter)]
	g.admit(entries, t.seed)
	g.replace(0, 0, entries, leafKeys)
	return g
}

// admit adds entries to the filter.
func (g *group) admit(entries []entry, seed uint64) {
	for _, e := range entries {
		word, mask := g.filter.place(e.key, seed)
		*word |= mask
	}
	g.added += len(entries)
}

// replace puts leaves of entries in the place of those between two positions.
func (g *group) replace(from, to int, entries []entry, leafKeys int) {
	leaves, bounds := make([]leaf, 0, LeafKeys/2), make([]keyspace.Key, 0, LeafKeys/2)
	for ; len(entries) > 0; entries = entries[leaves[len(leaves)-1].n:] {
		leaves, bounds = append(leaves, pack(entries, leafKeys)), append(bounds, keyspace.Bytes(entries[0].key))
	}
	if from > 0 { // or the keys between the two bounds would belong to the leaf before
		bounds[0] = g.fences.keys[from]
	}
	g.leaves = replaced(g.leaves, from, to, leaves)
	g.fences.replace(from, to, bounds)
	g.measure()
}

// measure works out what g knows about its leaves.
func (g *group) measure() {
	g.entries, g.maxCall, g.bytes = 0, 0, groupBytes+8*len(g.filter)+childBytes*cap(g.leaves)
	for i := range g.leaves {
		l := &g.leaves[i]
		g.entries, g.maxCall, g.bytes = g.entries+int(l.n), max(g.maxCall, l.maxCall), g.bytes+cap(l.data)
		if l.longest != 8 { // its fence has a string
			g.bytes += int(l.longest)
		}
	}
}

// own must come before a change.
func (g *group) own() *group {
	if g.shared {
		g.fences, g.leaves, g.shared = g.fences.clone(), slices.Clone(g.leaves), false
		for i := range g.leaves {
			g.leaves[i].shared = true
		}
	}
	return g
}

// insert adds the entries of s to one leaf. A few go in one by one, and more are merged with it.
func (g *group) insert(li int, s *scratch, t *Tree) {
	const few = 8
	l, fresh := &g.leaves[li], s.entries
	g.admit(fresh, t.seed)
	for had := cap(l.data); len(fresh) <= few && l.insert(fresh[0], t.leafKeys); had = cap(l.data) {
		g.entries, g.maxCall, g.bytes = g.entries+1, max(g.maxCall, l.maxCall), g.bytes+cap(l.data)-had
		if fresh = fresh[1:]; len(fresh) == 0 {
			return
		}
	}
	start, from := len(s.entries), 0
	follow, _ := l.seek(fresh[0].key)
	for _, e := range fresh {
		at := from
		if from < int(l.n) {
			at, _ = l.seek(e.key)
		}
		s.unpack(l, from, at)
		s.entries, from = append(s.entries, e), at
	}
	s.unpack(l, from, int(l.n))
	all, leafKeys := s.entries[start:], t.leafKeys
	if follow < int(l.n) { // only keys that ascend leave full leaves behind
		leaves := (len(all) + leafKeys - 1) / leafKeys
		leafKeys = (len(all) + leaves - 1) / leaves
	}
	g.replace(li, li+1, all, leafKeys)
}

// isMisshapen reports whether g has outgrown its filter, or wastes a quarter of its space.
func (g *group) isMisshapen() bool { return g.added > g.room || 4*g.entries < 3*g.added }

// tidy sweeps or rebuilds one group, and reports false if none needs that.
func (t *Tree) tidy() bool {
	for ; t.tidyFrom < len(t.groups); t.tidyFrom++ {
		switch g := &t.groups[t.tidyFrom]; {
		case g.isMisshapen():
			t.rebuild(t.tidyFrom)
			return true
		case g.dirty:
			had := g.own().bytes
			for i := range g.leaves {
				if g.leaves[i].dirty {
					g.leaves[i].sweep()
				}
			}
			g.dirty = false
			g.measure()
			t.noteChange(t.tidyFrom, had)
			return true
		}
	}
	return false
}

// rebuild packs a group anew, into as many as it needs. A small one takes in a small neighbour.
func (t *Tree) rebuild(gi int) {
	leafKeys := max(t.leafKeys*fill/100, 2)
	most, end := leafKeys*t.groupLeaves(), gi+1
	if gi > 0 && t.groups[gi-1].entries+t.groups[gi].entries <= most {
		gi--
	}
	s := getScratch()
	defer scratches.Put(s)
	for i := gi; i < end; i++ {
		for li := range t.groups[i].leaves {
			l := &t.groups[i].leaves[li]
			s.unpack(l, 0, int(l.n))
		}
	}
	var groups []group
	for entries, left := s.entries, (len(s.entries)+most-1)/most; left > 0; left-- {
		n := len(entries) / left
		groups, entries = append(groups, t.newGroup(entries[:n], leafKeys, n*100/fill+leafKeys)), entries[n:]
	}
	t.replace(gi, end, groups)
}

// replace puts tidy groups in the place of those between two positions.
func (t *Tree) replace(from, to int, groups []group) {
	bounds := make([]keyspace.Key, len(groups))
	for i := range groups {
		bounds[i], t.bytes = groups[i].fences.keys[0], t.bytes+groups[i].bytes
	}
	for i := from; i < to; i++ {
		t.bytes -= t.groups[i].bytes
	}
	t.groups, t.tidyFrom = replaced(t.groups, from, to, groups), min(t.tidyFrom, from)
	t.fences.replace(from, to, bounds)
}
