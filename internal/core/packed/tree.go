package packed

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
)

// A Tree is distinct keys in order, each with a call. It changes through its Set, and must not while it yields.
type Tree struct {
	fences   fences
	groups   []group
	tidyFrom int // the groups before it need no tidying
	bytes    int
	leafKeys int
	seed     uint64
}

// A probe is a key on its way down the tree.
type probe struct {
	at    int // among the keys
	group *group
	word  *uint64 // of the filter
	mask  uint64
	leaf  *leaf
}

// probes is how many keys go down together. Each level is fetched for them all before it is read, so their cache misses overlap.
const probes = 16

// descend returns the probes of the keys from a position on that may be in t, or with all of every one. Their leaves are being fetched.
func (t *Tree) descend(space *[probes]probe, keys []keyspace.Key, from int, all bool) []probe {
	var key [64]byte
	some := space[:min(probes, len(keys)-from)]
	for i := range some {
		p, k := &some[i], keys[from+i]
		p.at, p.group = from+i, &t.groups[t.fences.child(k)]
		p.word, p.mask = p.group.filter.place(k.Append(key[:0]), t.seed)
		prefetch.All(p.word)
	}
	passed := some[:0]
	for _, p := range some {
		if all || *p.word&p.mask == p.mask {
			passed = append(passed, p)
			prefetch.Slice(p.group.fences.heads)
		}
	}
	for i := range passed {
		p := &passed[i]
		p.leaf = &p.group.leaves[p.group.fences.child(keys[p.at])]
		prefetch.All(p.leaf)
	}
	for _, p := range passed {
		p.leaf.fetch(keys[p.at].Append(key[:0]), all)
	}
	return passed
}

// Find yields the positions of those of keys that t has, and their calls.
func (t *Tree) Find(keys []keyspace.Key) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for from := 0; from < len(keys) && len(t.groups) > 0; from += probes {
			var space [probes]probe
			var key [64]byte
			for _, p := range t.descend(&space, keys, from, false) {
				if at, found := p.leaf.seek(keys[p.at].Append(key[:0])); found && p.leaf.call(at) <= p.leaf.maxCall && !yield(p.at, p.leaf.call(at)) {
					return
				}
			}
		}
	}
}

// Scan yields in order the keys in r whose calls are from first to last. It passes over the leaves that have no such call.
func (t *Tree) Scan(r keyspace.Range, first, last uint64) iter.Seq2[keyspace.Key, uint64] {
	return func(yield func(keyspace.Key, uint64) bool) {
		lo, hi := r.Lo.Append(make([]byte, 0, 64)), r.Hi.Append(make([]byte, 0, 64))
		for gi, end := t.fences.child(r.Lo), min(t.fences.child(r.Hi)+1, len(t.groups)); gi < end; gi++ {
			g := &t.groups[gi]
			if g.maxCall < first {
				continue
			}
			for li, end := g.fences.child(r.Lo), g.fences.child(r.Hi)+1; li < end; li++ {
				l := &g.leaves[li]
				if max(first, l.minCall) > min(last, l.maxCall) {
					continue
				}
				from, _ := l.seek(lo)
				to, found := l.seek(hi)
				for i := from; i < to || i == to && found; i++ {
					if call := l.call(i); first <= call && call <= min(last, l.maxCall) && !yield(l.key(i), call) {
						return
					}
				}
			}
		}
	}
}

// Bounds returns the smallest range around the keys of t, which must have some.
func (t *Tree) Bounds() (r keyspace.Range) {
	for r.Lo = range t.Scan(keyspace.AllKeys, 0, 1<<64-1) {
		break
	}
	for gi := len(t.groups) - 1; ; gi-- {
		for li := len(t.groups[gi].leaves) - 1; li >= 0; li-- {
			l := &t.groups[gi].leaves[li]
			for i := int(l.n) - 1; i >= 0 && l.minCall <= l.maxCall; i-- {
				if l.call(i) <= l.maxCall {
					return keyspace.Range{Lo: r.Lo, Hi: l.key(i)}
				}
			}
		}
	}
}

// Sample appends up to n keys from all over t.
func (t *Tree) Sample(keys []keyspace.Key, n int) []keyspace.Key {
	for i, n := 0, min(n, len(t.groups)); i < n; i++ {
		g := &t.groups[i*len(t.groups)/n]
		if l := &g.leaves[i%len(g.leaves)]; l.n > 0 && l.call(0) <= l.maxCall {
			keys = append(keys, l.key(0))
		}
	}
	return keys
}

// Clone returns a tree that stays as t is now. It copies only the list of groups.
func (t *Tree) Clone() *Tree {
	for i := range t.groups {
		t.groups[i].shared = true
	}
	return &Tree{fences: t.fences.clone(), groups: slices.Clone(t.groups), seed: t.seed}
}

// A List numbers the keys of a tree from 0, until that changes.
type List struct {
	leaves []*leaf
	starts []int // of each leaf, and then the end
}

// List takes a look at each leaf.
func (t *Tree) List() *List {
	all := &List{starts: []int{0}}
	for gi := range t.groups {
		for li := range t.groups[gi].leaves {
			l := &t.groups[gi].leaves[li]
			if l.dirty {
				l = new(*l)
				l.shared = true
				l.sweep()
			}
			all.leaves, all.starts = append(all.leaves, l), append(all.starts, all.Len()+int(l.n))
		}
	}
	return all
}

// Len returns the number of keys.
func (l *List) Len() int { return l.starts[len(l.starts)-1] }

// At returns key i.
func (l *List) At(i int) keyspace.Key {
	leaf := sort.SearchInts(l.starts, i+1) - 1
	return l.leaves[leaf].key(i - l.starts[leaf])
}

// eachLeaf visits the leaves that some ascending keys belong in, with the positions of their keys. Each group is the tree's own by then.
func (t *Tree) eachLeaf(keys []keyspace.Key, visit func(g *group, leaf, from, to int)) {
	var space [probes]probe
	for from, fetched := 0, 0; from < len(keys); {
		if from >= fetched && len(keys) > 1 {
			fetched = from + len(t.descend(&space, keys, from, true))
		}
		gi := t.fences.child(keys[from])
		g := t.groups[gi].own()
		had, li := g.bytes, g.fences.child(keys[from])
		n := g.fences.own(li, keys[from:])
		if li+1 == len(g.leaves) {
			n = t.fences.own(gi, keys[from:])
		}
		visit(g, li, from, from+n)
		t.noteChange(gi, had)
		from += n
	}
}

// noteChange must follow each change to a group, which had so many bytes.
func (t *Tree) noteChange(gi, had int) {
	g := &t.groups[gi]
	if t.bytes += g.bytes - had; g.dirty || g.isMisshapen() {
		t.tidyFrom = min(t.tidyFrom, gi)
	}
}

func (t *Tree) insert(keys []keyspace.Key, calls []uint64) {
	s := getScratch()
	defer scratches.Put(s)
	if t.appendGroup(s, keys, calls) {
		return
	}
	t.eachLeaf(keys, func(g *group, li, from, to int) {
		s.reset()
		for i := from; i < to; i++ {
			s.add(keys[i], calls[i])
		}
		g.insert(li, s, t)
	})
}

// appendGroup begins a group for keys that follow all others, if the last is full. So ascending keys are never packed twice.
func (t *Tree) appendGroup(s *scratch, keys []keyspace.Key, calls []uint64) bool {
	s.add(keys[0], calls[0])
	if n := len(t.groups); n > 0 {
		g := &t.groups[n-1]
		last := &g.leaves[len(g.leaves)-1]
		isFull := len(g.leaves) >= t.groupLeaves() || g.added+len(keys) > g.room
		if !isFull || last.n == 0 || bytes.Compare(last.appendKey(make([]byte, 0, 64), int(last.n)-1), s.entries[0].key) >= 0 {
			return false
		}
	}
	for i := 1; i < len(keys); i++ {
		s.add(keys[i], calls[i])
	}
	g := t.newGroup(s.entries, t.leafKeys, max(t.groupLeaves()*t.leafKeys, len(keys)))
	t.replace(len(t.groups), len(t.groups), []group{g})
	return true
}

func (t *Tree) delete(keys []keyspace.Key) {
	var key []byte
	gone := make([]int, 0, LeafKeys)
	t.eachLeaf(keys, func(g *group, li, from, to int) {
		gone = gone[:0]
		for _, k := range keys[from:to] {
			key = k.Append(key[:0])
			at, found := g.leaves[li].seek(key)
			if gone = append(gone, at); !found {
				panic("packed: a key is deleted that is not there")
			}
		}
		l, had := &g.leaves[li], g.leaves[li]
		if l.sweep(gone...); had.shared || l.maxCall < had.maxCall && had.maxCall == g.maxCall {
			g.measure()
		} else {
			g.entries -= int(had.n - l.n)
		}
	})
}

func (t *Tree) rollback(last uint64) {
	for gi := range t.groups {
		if t.groups[gi].maxCall <= last {
			continue
		}
		g := t.groups[gi].own()
		for li := range g.leaves {
			if l := &g.leaves[li]; l.maxCall > last {
				l.maxCall, l.dirty = last, true
			}
		}
		g.maxCall, g.dirty = last, true
		t.noteChange(gi, g.bytes)
	}
}
