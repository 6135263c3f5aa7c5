package locktable

import (
	"math/bits"
	"sync"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A keyHash is a hash table of held keys, in front of a keyTree. It is many times quicker than the tree
// for single keys, but must be read whole to find those in a range. It takes one claim on each key.
//
// It grows and shrinks by one segment at a time (linear hashing), so no step rehashes more than a few thousand keys.
type keyHash struct {
	segments []*segment
	used     int
	lo, hi   uint64 // bounds on the first words of its keys; perhaps wider
	seed     uint64
	bytes    int64
}

// A segment is an open-addressed table, with no pointers in it.
type segment struct {
	buckets []bucket
	used    int
}

type bucket struct {
	word uint64 // a key of 8 bytes, or the hash of any other
	id   uint32 // the claim
	at   uint16 // which of its keys this is, plus one; zero in an empty bucket
	long bool
}

const (
	// Several segments all have the full size. When each doubled by itself they did so all at
	// once, and a few short transactions could use up the memory that was kept for thousands.
	fullBuckets = 4096
	segmentKeys = 1400 // on average; the segment that splits next has up to twice as many
	minBuckets  = 128  // a table starts small, since a shard can have thousands
	bucketBytes = int64(unsafe.Sizeof(bucket{}))
)

var segments [32]sync.Pool // by size, so that a table that breathes does not allocate

func wordOf(k keyspace.Key) (word uint64, long bool) {
	if w, whole := k.Word(); whole {
		return w, false
	}
	return k.Hash(), true
}

// The low half of a hash chooses the bucket, and the high half the segment.
func (t *keyHash) hash(word uint64) uint64 { return keyspace.Mix(word ^ t.seed) }

// topBit returns the highest power of two in n.
func topBit(n int) int { return 1 << (bits.Len(uint(n)) - 1) }

// find returns the segment of a word, and the bucket that has it or else the empty one in which it would go.
func (t *keyHash) find(word uint64) (seg, at int) {
	hash, top := t.hash(word), topBit(len(t.segments))
	seg = int(hash>>32) & (2*top - 1)
	if seg >= len(t.segments) {
		seg -= top
	}
	buckets := t.segments[seg].buckets
	for at = int(hash); ; at++ {
		at &= len(buckets) - 1
		if buckets[at].at == 0 || buckets[at].word == word {
			return seg, at
		}
	}
}

// insert adds key number at of c, unless it has that key already.
func (t *keyHash) insert(c *claim, at int) bool {
	k := c.key(at)
	if t.used == 0 {
		t.segments, t.lo, t.hi = append(t.segments, t.newSegment(minBuckets)), head(k), head(k)
	}
	word, long := wordOf(k)
	if !t.put(bucket{word, c.id, uint16(at + 1), long}) {
		return false
	}
	t.used, t.lo, t.hi = t.used+1, min(t.lo, head(k)), max(t.hi, head(k))
	if n := len(t.segments); t.used > n*segmentKeys {
		t.segments = append(t.segments, t.newSegment(fullBuckets))
		t.rehash(n-topBit(n), fullBuckets)
	}
	return true
}

func (t *keyHash) put(b bucket) bool {
	i, at := t.find(b.word)
	seg := t.segments[i]
	if seg.buckets[at].at != 0 {
		return false
	}
	seg.buckets[at] = b
	// A small table is kept sparse: what its searches cost is mispredicted collisions, not cache misses.
	seg.used++
	if seg.used > len(seg.buckets)/8*7 || len(seg.buckets) < fullBuckets && seg.used > len(seg.buckets)/4 {
		t.rehash(i, 2*len(seg.buckets))
	}
	return true
}

// remove takes out key number at of c, and reports whether it was there.
func (t *keyHash) remove(c *claim, at int) bool {
	if t.used == 0 {
		return false
	}
	word, _ := wordOf(c.key(at))
	i, hole := t.find(word)
	seg := t.segments[i]
	if b := seg.buckets[hole]; int(b.at) != at+1 || b.id != c.id {
		return false
	}
	// Close the hole, so that no later search stops short at it.
	buckets, mask := seg.buckets, len(seg.buckets)-1
	for j := (hole + 1) & mask; buckets[j].at != 0; j = (j + 1) & mask {
		if (j-int(t.hash(buckets[j].word)))&mask >= (j-hole)&mask {
			buckets[hole], hole = buckets[j], j
		}
	}
	buckets[hole] = bucket{}
	seg.used--
	t.used--
	if n := len(t.segments); t.used <= (n-1)*segmentKeys/2 {
		last := t.segments[n-1]
		t.segments = pop(t.segments)
		t.dissolve(last)
	} else if n == 1 && len(buckets) > minBuckets && seg.used < len(buckets)/32 {
		t.rehash(i, len(buckets)/2)
	}
	return true
}

func (t *keyHash) newSegment(buckets int) *segment {
	t.bytes += int64(buckets) * bucketBytes
	if seg, ok := segments[bits.Len(uint(buckets))].Get().(*segment); ok {
		return seg
	}
	return &segment{buckets: make([]bucket, buckets)}
}

func (t *keyHash) rehash(i, buckets int) {
	old := t.segments[i]
	t.segments[i] = t.newSegment(buckets)
	t.dissolve(old)
}

// dissolve puts the keys of a segment that has been taken out where they now belong.
func (t *keyHash) dissolve(seg *segment) {
	for i := 0; seg.used > 0; i++ {
		if b := seg.buckets[i]; b.at != 0 {
			seg.buckets[i] = bucket{}
			seg.used--
			t.put(b)
		}
	}
	t.bytes -= int64(len(seg.buckets)) * bucketBytes
	segments[bits.Len(uint(len(seg.buckets)))].Put(seg)
}

// pick returns some key of a table that is not empty.
func (t *keyHash) pick(random uint64) bucket {
	for ; ; random = keyspace.Mix(random + 1) {
		buckets := t.segments[int(random>>33)%len(t.segments)].buckets
		if b := buckets[int(random)&(len(buckets)-1)]; b.at != 0 {
			return b
		}
	}
}

func (t *keyHash) overlaps(r keyspace.Range) bool {
	return t.used > 0 && t.lo <= head(r.Hi) && head(r.Lo) <= t.hi
}

// meet visits the keys that lie in p and pass f, and reports false if it was told to stop.
func (t *keyHash) meet(claims []*claim, p *piece, f filter, visit visitor) bool {
	if !t.overlaps(p.span) {
		return true
	}
	if p.kind == exactKeys {
		for _, k := range p.keys {
			word, _ := wordOf(k)
			seg, at := t.find(word)
			if b := t.segments[seg].buckets[at]; b.at != 0 && !b.meet(claims, only(k), f, visit) {
				return false
			}
		}
		return true
	}
	for _, seg := range t.segments {
		if !meetBuckets(seg.buckets, claims, p.span, f, visit) {
			return false
		}
	}
	return true
}

func meetBuckets(buckets []bucket, claims []*claim, r keyspace.Range, f filter, visit visitor) bool {
	lo, hi := head(r.Lo), head(r.Hi)
	for _, b := range buckets {
		if (b.word-lo <= hi-lo && b.at != 0 || b.long) && !b.meet(claims, r, f, visit) {
			return false
		}
	}
	return true
}

func (b bucket) meet(claims []*claim, r keyspace.Range, f filter, visit visitor) bool {
	c := claims[b.id]
	if !f.passes(c) {
		return true
	}
	k := c.key(int(b.at - 1))
	return !r.Contains(k) || visit(c, only(k)) != stop
}
