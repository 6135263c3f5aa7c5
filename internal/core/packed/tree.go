package packed

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
)

type config struct {
	leafKeys int
	seed     uint64
}

// A Tree is distinct keys in order, each with a call. It changes through its Set, and must not while it yields.
type Tree struct {
	config
	fences fences
	groups []*group
	due    []*group     // for a rebuild; some may have been replaced since
	top    keyspace.Key // no key has been above it
	bytes  int
}

// A probe is a key on its way down the tree.
type probe struct {
	at    int // among the keys
	group *group
	hash  uint64
	leaf  *leaf
}

// probes is how many keys go down together. Each level is fetched for them all before it is read, so their cache misses overlap.
const probes = 16

// toFilters returns the probes of the first keys. Their words are being fetched.
func (t *Tree) toFilters(space *[probes]probe, keys []keyspace.Key) []probe {
	var key [64]byte
	some := space[:min(probes, len(keys))]
	for i := range some {
		some[i].at, some[i].group = i, t.groups[t.fences.child(keys[i])]
		prefetch.All(some[i].group)
	}
	for i := range some {
		p := &some[i]
		p.hash = t.hash(keys[i].Append(key[:0]))
		prefetch.All(p.group.filter.word(p.hash))
	}
	return some
}

// toLeaves returns those of the probes that pass the filters. Their entries are being fetched.
func (t *Tree) toLeaves(space *[probes]probe, keys []keyspace.Key) []probe {
	passed := space[:0]
	for _, p := range t.toFilters(space, keys) {
		if p.group.filter.mayHave(p.hash) {
			passed = append(passed, p)
			prefetch.Slice(p.group.fences.heads)
			prefetch.All(p.group.recent.word(p.hash))
		}
	}
	for i := range passed {
		p := &passed[i]
		p.leaf = &p.group.leaves[p.group.fences.child(keys[p.at])]
		prefetch.All(p.leaf)
	}
	for _, p := range passed {
		prefetch.Slice(p.leaf.data[max(len(p.leaf.data)/2-128, 0):])
	}
	return passed
}

// Find yields the positions of those of keys that t has, and their calls.
func (t *Tree) Find(keys []keyspace.Key) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var space [probes]probe
		var key, own [64]byte
		for from, next := 0, 0; from < len(keys) && len(t.groups) > 0; from = next {
			next = from + probes
			for _, p := range t.toLeaves(&space, keys[from:]) {
				call, after, found := p.group.find(p.leaf, keys[from+p.at].Append(key[:0]), p.hash)
				if found && !yield(from+p.at, call) {
					return
				}
				// Keys that are neighbours here too, as those of an upgrade often are, need not go down the tree.
				for l, isLast := p.leaf, from+p.at == next-1; isLast && found && next < len(keys) && after < int(l.n); after, next = after+1, next+1 {
					if !l.isLive(after, p.group.leavesTo) || !bytes.Equal(l.appendKey(own[:0], after), keys[next].Append(key[:0])) {
						break
					} else if !yield(next, l.call(after)) {
						return
					}
				}
			}
		}
	}
}

// Scan yields in order the keys in r whose calls are from first to last. It passes over the leaves that have no such call.
func (t *Tree) Scan(r keyspace.Range, first, last uint64) iter.Seq2[keyspace.Key, uint64] {
	return t.scan(r, first, last, 1)
}

func (t *Tree) scan(r keyspace.Range, first, last uint64, step int) iter.Seq2[keyspace.Key, uint64] {
	return func(yield func(keyspace.Key, uint64) bool) {
		lo := r.Lo.Append(make([]byte, 0, r.Lo.Len()+r.Hi.Len()+8))
		q := query{r, lo, r.Hi.Append(lo[len(lo):]), first, last}
		for gi := range between(t.fences.child(r.Lo), min(t.fences.child(r.Hi)+1, len(t.groups)), step) {
			if g := t.groups[gi]; max(g.leavesTo, g.inboxTo) >= first && !g.scan(&q, step, yield) {
				return
			}
		}
	}
}

// Bounds returns the smallest range around the keys that t has in r.
func (t *Tree) Bounds(r keyspace.Range) (bounds keyspace.Range, any bool) {
	for bounds.Lo = range t.scan(r, 0, math.MaxUint64, 1) {
		for bounds.Hi = range t.scan(r, 0, math.MaxUint64, -1) {
			return bounds, true
		}
	}
	return bounds, false
}

// Around returns the keys of t that are next to k, which must lie within its bounds.
func (t *Tree) Around(k keyspace.Key) (gap keyspace.Range) {
	if gap, ok := t.groups[t.fences.child(k)].around(k); ok {
		return gap
	}
	for gap.Lo = range t.scan(keyspace.Range{Lo: keyspace.AllKeys.Lo, Hi: k}, 0, math.MaxUint64, -1) {
		break
	}
	for gap.Hi = range t.scan(keyspace.Range{Lo: k, Hi: t.top}, 0, math.MaxUint64, 1) {
		break
	}
	return gap
}

// Sample appends up to n keys from all over t.
func (t *Tree) Sample(keys []keyspace.Key, n int) []keyspace.Key {
	for i := 0; i < n && len(t.groups) > 0; i++ {
		g, random := t.groups[i*len(t.groups)/n], keyspace.Mix(uint64(i))
		l := &g.leaves[(i*len(t.groups)%n)*len(g.leaves)/n]
		if at := int(random % uint64(l.n)); l.isLive(at, g.leavesTo) {
			keys = append(keys, l.key(at))
		}
	}
	return keys
}

// Precedes reports whether k is above all keys that t has ever had.
func (t *Tree) Precedes(k keyspace.Key) bool { return len(t.groups) == 0 || t.top.Less(k) }

// noteChange must follow each change to a group, which had so many bytes.
func (t *Tree) noteChange(g *group, had int) {
	if t.bytes += g.bytes - had; !g.queued && g.isDue() {
		g.queued, t.due = true, append(t.due, g)
	}
}

// append makes a group of ascending entries that t precedes.
func (t *Tree) append(entries []entry) {
	t.top = keyspace.Bytes(entries[len(entries)-1].key)
	t.replace(len(t.groups), len(t.groups), []*group{t.newGroup(entries, noPause)})
}

// add puts ascending keys into the inboxes. Many that follow all others become a group at once, so ascending keys are packed only once.
func (t *Tree) add(keys []keyspace.Key, call uint64) {
	if len(t.groups) == 0 || len(keys) >= t.groupKeys()/8 && t.Precedes(keys[0]) {
		s := getScratch()
		defer scratches.Put(s)
		t.append(s.of(keys, call))
		return
	}
	if last := keys[len(keys)-1]; t.top.Less(last) {
		t.top = last.Clone()
	}
	var space [probes]probe
	var key [64]byte
	var overdue []*group
	for some := range slices.Chunk(keys, probes) {
		found := t.toFilters(&space, some)
		for _, p := range found {
			prefetch.Slice(p.group.inbox[len(p.group.inbox):min(len(p.group.inbox)+32, cap(p.group.inbox))])
			prefetch.All(p.group.recent.word(p.hash))
		}
		for i, p := range found {
			had := p.group.bytes
			p.group.add(entry{some[i].Append(key[:0]), call}, p.hash)
			if t.noteChange(p.group, had); p.group.hasOutgrown(3) && !slices.Contains(overdue, p.group) {
				overdue = append(overdue, p.group)
			}
		}
	}
	for _, g := range overdue { // whoever is to run the rebuilds has fallen behind
		if at := slices.Index(t.groups, g); at >= 0 {
			r := t.rebuild(at)
			r.Run(noPause)
			r.Finish()
		}
	}
}

func (t *Tree) delete(keys []keyspace.Key) {
	s := getScratch()
	defer scratches.Put(s)
	for len(keys) > 0 {
		at, n := t.fences.child(keys[0]), 1
		for n < len(keys) && (at+1 == len(t.groups) || keys[n].Less(t.fences.keys[at+1])) {
			n++
		}
		g, had := t.groups[at], t.groups[at].bytes
		g.delete(keys[:n], s.of(keys[:n], 0))
		t.noteChange(g, had)
		keys = keys[n:]
	}
}

func (t *Tree) rollback(last uint64) {
	for _, g := range t.groups {
		if max(g.leavesTo, g.inboxTo) > last {
			g.deadInLeaves, g.deadInInbox = g.deadInLeaves || g.leavesTo > last, g.deadInInbox || g.inboxTo > last
			g.leavesTo, g.inboxTo, g.version = min(g.leavesTo, last), min(g.inboxTo, last), g.version+1
			t.noteChange(g, g.bytes)
		}
	}
}

// replace puts new groups in the place of those between two positions.
func (t *Tree) replace(from, to int, groups []*group) {
	bounds := make([]keyspace.Key, len(groups))
	for i, g := range groups {
		bounds[i], t.bytes = g.fences.keys[0], t.bytes+g.bytes
	}
	for _, g := range t.groups[from:to] {
		t.bytes -= g.bytes
	}
	t.groups = slices.Replace(t.groups, from, to, groups...)
	t.fences.replace(from, to, bounds)
}
