package packed

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
	"rowlock/internal/core/spare"
	"rowlock/internal/poison"
)

// A group is the keys between two fences of a tree. Those that it was built with are in its leaves, and later ones in its inbox.
type group struct {
	filter filter // of all its keys
	recent filter // of those in the inbox
	inbox  []byte // in no order: the length of a key, the key, and its call
	fences fences
	leaves []leaf // at least one

	leavesTo, inboxTo uint64 // entries with later calls are dead
	deadInLeaves      bool   // there may be such
	deadInInbox       bool

	built, lost int // the entries that its leaves began with, and have lost
	added, room int // the entries that its inbox has got, and may get before a rebuild is due
	version     int // counts all changes but additions
	bytes       int
	queued      bool // in Tree.due
	shared      bool // an image or a rebuild may be reading its leaves and its inbox, so it must copy those before it changes them
	readers     int  // the images that have been taken of it, and the rebuilds under way. While there are any, none of its bytes are used again
}

// A filter is a Bloom filter that keeps a key's four bits in one word.
type filter []uint64

// newFilter with 8 bits for each key lets about one in 30 absent keys through.
func newFilter(bits int) filter {
	f := slices.Grow(filter(nil), bits/64+1)
	return f[:cap(f)]
}

func (c config) hash(key []byte) uint64 { return keyspace.Mix(xxhash.Sum64(key) ^ c.seed) }

func (f filter) word(hash uint64) *uint64 { return &f[hash>>32*uint64(len(f))>>32] }

func maskOf(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f filter) add(hash uint64) { *f.word(hash) |= maskOf(hash) }

func (f filter) mayHave(hash uint64) bool { return ^*f.word(hash)&maskOf(hash) == 0 }

// newGroup packs ascending entries. Its inbox gets room for an eighth to a quarter as many: more would take memory, and less time.
// The share is drawn at random, or all groups would be due together.
func (c config) newGroup(entries []entry, pause func()) *group {
	n := len(entries)
	g := &group{built: n, room: max(n/8+int(keyspace.Mix(wordOf(entries[n-1].key))%uint64(n/8+1)), c.leafKeys)}
	g.filter, g.recent = newFilter(8*n), newFilter(4*g.room)
	leaves, bounds := make([]leaf, 0, LeafKeys), make([]keyspace.Key, 0, LeafKeys)
	for ; len(entries) > 0; entries = entries[leaves[len(leaves)-1].n:] {
		leaves, bounds = append(leaves, pack(entries, c.leafKeys)), append(bounds, keyspace.Bytes(entries[0].key))
		for _, e := range entries[:leaves[len(leaves)-1].n] {
			g.filter.add(c.hash(e.key))
		}
		pause()
	}
	g.leaves, g.leavesTo = slices.Clone(leaves), 1<<64-1
	g.fences.replace(0, 0, bounds)
	g.measure()
	return g
}

// measure works out what g knows about its leaves.
func (g *group) measure() {
	const fenceBytes = int(unsafe.Sizeof(keyspace.Key{})) + 8
	maxCall := uint64(0)
	g.bytes = int(unsafe.Sizeof(*g)) + 2*fenceBytes + 8*(len(g.filter)+len(g.recent)) + cap(g.inbox) + (int(unsafe.Sizeof(leaf{}))+fenceBytes)*cap(g.leaves)
	for i := range g.leaves {
		l := &g.leaves[i]
		if maxCall, g.bytes = max(maxCall, l.maxCall), g.bytes+cap(l.data); l.longest > 8 {
			g.bytes += int(l.longest) // its fence has a string
		}
	}
	g.leavesTo = min(g.leavesTo, maxCall)
}

// inboxBytes is for long keys, as room is for short ones.
const inboxBytes = 64 << 10

// hasOutgrown reports whether the inbox has so many times what it should.
func (g *group) hasOutgrown(times int) bool {
	return g.added > times*g.room || len(g.inbox) > times*inboxBytes
}

func (g *group) isDue() bool { return g.hasOutgrown(1) || g.deadInLeaves || 4*g.lost > g.built }

func appendEntry(inbox []byte, e entry) []byte {
	return binary.AppendUvarint(append(binary.AppendUvarint(inbox, uint64(len(e.key))), e.key...), e.call)
}

// entriesOf yields those of an inbox whose calls are up to last.
func entriesOf(inbox []byte, last uint64) iter.Seq[entry] {
	lo, hi := uint64(0), uint64(math.MaxUint64)
	return entriesNear(inbox, last, &lo, &hi)
}

// passOthers returns an inbox from the first entry on whose first word may be from lo to hi. It decodes nothing.
func passOthers(inbox []byte, lo, hi uint64) []byte {
	at := 0
	for at < len(inbox) && 8 <= inbox[at] && inbox[at] < 0x80 && binary.BigEndian.Uint64(inbox[at+1:])-lo > hi-lo {
		for at += 1 + int(inbox[at]); inbox[at] >= 0x80; { // the call
			at++
		}
		at++
	}
	return inbox[at:]
}

// entriesNear is entriesOf, less most of those whose first words are not from lo to hi. Its caller may narrow these as it goes.
func entriesNear(inbox []byte, last uint64, lo, hi *uint64) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for {
			if inbox = passOthers(inbox, *lo, *hi); len(inbox) == 0 {
				return
			}
			length, start := binary.Uvarint(inbox)
			end := start + int(length)
			call, size := binary.Uvarint(inbox[end:])
			if call <= last && !yield(entry{inbox[start:end], call}) {
				return
			}
			inbox = inbox[end+size:]
		}
	}
}

func (g *group) setInbox(inbox []byte) { g.inbox, g.bytes = inbox, g.bytes+cap(inbox)-cap(g.inbox) }

// growInbox makes room for e, and for a quarter of what the inbox is to get. By append's smaller steps it would be copied a dozen times.
func (g *group) growInbox(e entry) {
	old, quarter := g.inbox, min(g.room*(len(g.inbox)+len(e.key))/(g.added+1), inboxBytes)/4
	g.setInbox(append(spareBytes.Get(len(old)+max(quarter, len(old)/4, e.mostBytes())), old...))
	if g.readers == 0 {
		recycle(old)
	}
}

// mostBytes is for an inbox.
func (e entry) mostBytes() int { return binary.MaxVarintLen16 + len(e.key) + binary.MaxVarintLen64 }

// spareBytes has those of leaves and inboxes. A key is packed anew some six times while its tree grows.
var spareBytes spare.Slices[byte]

func recycle(unused []byte) {
	poison.Bytes(unused)
	spareBytes.Put(unused)
}

// end empties a group that has been replaced, since Tree.due may still point to it.
func (g *group) end() {
	if g.readers == 0 {
		recycle(g.inbox)
		for i := range g.leaves {
			recycle(g.leaves[i].data)
		}
	}
	*g = group{}
}

// share returns a copy of g that stays as it is.
func (g *group) share() group {
	g.shared, g.readers = true, g.readers+1
	return *g
}

func (g *group) own() {
	if g.shared {
		g.leaves, g.shared = slices.Clone(g.leaves), false
		g.setInbox(slices.Clone(g.inbox))
	}
	g.version++
}

func (g *group) add(e entry, hash uint64) {
	if g.deadInInbox {
		g.removeFromInbox(nil)
	}
	g.filter.add(hash)
	g.recent.add(hash)
	if cap(g.inbox)-len(g.inbox) < e.mostBytes() {
		g.growInbox(e)
	}
	g.setInbox(appendEntry(g.inbox, e))
	g.added, g.inboxTo = g.added+1, max(g.inboxTo, e.call)
}

// removeFromInbox takes out the dead entries, and some ascending ones.
func (g *group) removeFromInbox(gone []entry) {
	if g.own(); len(gone) == 1 && g.cutOut(gone[0].key) {
		return
	}
	rest, last := g.inbox[:0], uint64(0)
	for e := range entriesOf(g.inbox, g.inboxTo) {
		if _, goes := slices.BinarySearchFunc(gone, e, byKey); !goes {
			rest, last = appendEntry(rest, e), max(last, e.call)
		}
	}
	g.inbox, g.inboxTo, g.deadInInbox = rest, last, false
}

// cutOut is the short way for one key of the inbox, as a scattered Unlock has. It refuses if inboxTo might then be too high.
func (g *group) cutOut(key []byte) (done bool) {
	word := wordOf(key)
	for e := range entriesNear(g.inbox, g.inboxTo, &word, &word) {
		if !g.deadInInbox && e.call < g.inboxTo && bytes.Equal(e.key, key) {
			var space [binary.MaxVarintLen64]byte
			start := cap(g.inbox) - cap(e.key)
			g.inbox = slices.Delete(g.inbox, start-binary.PutUvarint(space[:], uint64(len(key))), start+len(key)+binary.PutUvarint(space[:], e.call))
			return true
		}
	}
	return false
}

// inLeaf returns the position of a live key in l, which is a leaf of g.
func (g *group) inLeaf(l *leaf, key []byte) (at int, found bool) {
	at, found = l.seek(key)
	return at, found && l.isLive(at, g.leavesTo)
}

// find returns the call of a key that belongs in the leaf l, and where in l the next key may be.
func (g *group) find(l *leaf, key []byte, hash uint64) (call uint64, after int, found bool) {
	at, found := g.inLeaf(l, key)
	if found {
		return l.call(at), at + 1, true
	}
	if !g.recent.mayHave(hash) {
		return 0, at, false
	}
	word := wordOf(key)
	for e := range entriesNear(g.inbox, g.inboxTo, &word, &word) {
		if bytes.Equal(e.key, key) {
			return e.call, at, true
		}
	}
	return 0, at, false
}

// delete takes out some ascending keys. It uses up the entries that it is given for them.
func (g *group) delete(keys []keyspace.Key, entries []entry) {
	g.own()
	others, lowered := entries[:0], false
	var space [64]byte
	l, at := &g.leaves[0], -1
	for i, e := range entries {
		// The keys that a range absorbs are neighbours, and need no search.
		found := len(entries) > 1 && at+1 < int(l.n) && l.isLive(at+1, g.leavesTo) && bytes.Equal(l.appendKey(space[:0], at+1), e.key)
		if at++; !found {
			l = &g.leaves[g.fences.child(keys[i])]
			at, found = g.inLeaf(l, e.key)
		}
		if found {
			g.lost, lowered = g.lost+1, lowered || l.maxCall >= g.leavesTo
			l.delete(at)
		} else {
			others = append(others, e)
		}
	}
	if len(others) > 0 {
		g.removeFromInbox(others)
	}
	if lowered {
		g.measure()
	}
}

// A query is the keys from lo to hi whose calls are from first to last.
type query struct {
	keyspace.Range
	lo, hi      []byte
	first, last uint64
}

// inInbox appends the entries that q asks for, or only the first, in the order of a scan. One comparison of words turns down nearly all others.
func (g *group) inInbox(found []entry, q query, step int, onlyFirst bool) []entry {
	lo, hi := wordOf(q.lo), wordOf(q.hi)
	for e := range entriesNear(g.inbox, min(q.last, g.inboxTo), &lo, &hi) {
		word := wordOf(e.key)
		switch {
		case word-lo > hi-lo || e.call < q.first || bytes.Compare(e.key, q.lo) < 0 || bytes.Compare(e.key, q.hi) > 0:
		case !onlyFirst:
			found = append(found, e)
		case step > 0:
			found, q.hi, hi = append(found[:0], e), e.key, word
		default:
			found, q.lo, lo = append(found[:0], e), e.key, word
		}
	}
	slices.SortFunc(found, func(a, b entry) int { return step * byKey(a, b) })
	return found
}

// scan yields the keys of g that q asks for, ascending, or with a step of -1 descending.
func (g *group) scan(q *query, step int, yield func(keyspace.Key, uint64) bool) bool {
	// Most scans stop at the first key. So a wide one finds only the first of the inbox at once, and the rest when that has been yielded.
	first, last := g.fences.child(q.Lo), g.fences.child(q.Hi)
	sorted := first == last
	fresh := g.inInbox(make([]entry, 0, 2), *q, step, !sorted)
	var next keyspace.Key
	if len(fresh) > 0 {
		next = keyspace.Bytes(fresh[0].key)
	}
	yieldFresh := func(until *keyspace.Key) bool {
		for len(fresh) > 0 && (until == nil || step*next.Compare(*until) < 0) {
			if !yield(next, fresh[0].call) {
				return false
			}
			if !sorted {
				fresh, sorted = g.inInbox(nil, *q, step, false), true
			}
			if fresh = fresh[1:]; len(fresh) > 0 {
				next = keyspace.Bytes(fresh[0].key)
			}
		}
		return true
	}
	for li := range between(first, last+1, step) {
		l := &g.leaves[li]
		last := min(q.last, g.leavesTo, l.maxCall)
		if max(q.first, l.minCall) > last {
			continue
		}
		from, _ := l.seek(q.lo)
		to, found := l.seek(q.hi)
		if found {
			to++
		}
		for i := range between(from, to, step) {
			if call := l.call(i); q.first <= call && l.isLive(i, last) {
				if k := l.key(i); !yieldFresh(&k) || !yield(k, call) {
					return false
				}
			}
		}
	}
	return yieldFresh(nil)
}

// around is Tree.Around for a key that lies between two live neighbours in a leaf. It goes through the inbox once, where two scans would twice.
func (g *group) around(k keyspace.Key) (gap keyspace.Range, ok bool) {
	var space [3][64]byte
	l, key := &g.leaves[g.fences.child(k)], k.Append(space[0][:0])
	prefetch.Slice(g.inbox)
	at, found := l.seek(key)
	if found || at == 0 || at == int(l.n) || !l.isLive(at-1, g.leavesTo) || !l.isLive(at, g.leavesTo) {
		return gap, false
	}
	lo, hi := l.appendKey(space[1][:0], at-1), l.appendKey(space[2][:0], at)
	least, most := wordOf(lo), wordOf(hi)
	for e := range entriesNear(g.inbox, g.inboxTo, &least, &most) {
		order := bytes.Compare(e.key, key)
		if order <= 0 && bytes.Compare(e.key, lo) > 0 {
			lo = e.key
		}
		if order >= 0 && bytes.Compare(e.key, hi) < 0 {
			hi = e.key
		}
	}
	return keyspace.Range{Lo: keyspace.Bytes(lo), Hi: keyspace.Bytes(hi)}, true
}

// between yields the numbers that are at least from and below to, ascending, or with a step of -1 descending.
func between(from, to, step int) iter.Seq[int] {
	return func(yield func(int) bool) {
		i := from
		if step < 0 {
			i = to - 1
		}
		for ; from <= i && i < to && yield(i); i += step {
		}
	}
}
