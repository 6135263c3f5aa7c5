package locktable

import (
	"math/bits"
	"sync"
	"unsafe"

	"rowlock/internal/keyspace"
)

// A keyHash is an open-addressed hash table of held keys, in front of a keyTree. It is several times
// quicker than the tree for single keys, but must be read whole to find those in a range.
// It takes one claim on each key; all that it does not take goes to the tree.
type keyHash struct {
	*buckets // nil while there are no keys
	used     int
	lo, hi   uint64 // bounds on the first words of its keys; perhaps wider
	seed     uint64
}

type buckets struct{ all []bucket }

type bucket struct {
	head uint64
	id   uint32
	at   uint32 // which key of the claim, plus one; zero in an empty bucket
	hash uint32
}

const minBuckets = 128

var bucketPools [33]sync.Pool // by size, so that a table that breathes does not allocate

func (t *keyHash) hash(k keyspace.Key) uint32 {
	w, whole := k.Word()
	if !whole {
		w = k.Hash()
	}
	return uint32(keyspace.Mix(w ^ t.seed))
}

func (t *keyHash) heapBytes() int64 {
	if t.buckets == nil {
		return 0
	}
	return int64(len(t.all)) * int64(unsafe.Sizeof(bucket{}))
}

// find returns the bucket that may have a key, or else the empty one in which it would go.
func (t *keyHash) find(head uint64, hash uint32) (int, *bucket) {
	all := t.all
	for i := int(hash); ; i++ {
		i &= len(all) - 1
		if b := &all[i]; b.at == 0 || b.head == head && b.hash == hash {
			return i, b
		}
	}
}

// insert adds key number at of c, unless the tree has to take it.
func (t *keyHash) insert(c *claim, at int) bool {
	k := c.key(at)
	switch {
	case t.buckets == nil:
		t.resize(minBuckets)
		t.lo, t.hi = head(k), head(k)
	case t.used >= len(t.all)/8*5:
		t.resize(2 * len(t.all))
	}
	hash := t.hash(k)
	_, b := t.find(head(k), hash)
	if b.at != 0 {
		return false
	}
	*b = bucket{head(k), c.id, uint32(at + 1), hash}
	t.used, t.lo, t.hi = t.used+1, min(t.lo, b.head), max(t.hi, b.head)
	return true
}

// remove takes out key number at of c, and reports whether it was there.
func (t *keyHash) remove(c *claim, at int) bool {
	if t.used == 0 {
		return false
	}
	k := c.key(at)
	hole, b := t.find(head(k), t.hash(k))
	if int(b.at) != at+1 || b.id != c.id {
		return false
	}
	// Close the hole, so that no later search stops short at it.
	all, mask := t.all, len(t.all)-1
	for i := (hole + 1) & mask; all[i].at != 0; i = (i + 1) & mask {
		if (i-int(all[i].hash))&mask >= (i-hole)&mask {
			all[hole], hole = all[i], i
		}
	}
	all[hole] = bucket{}
	if t.used--; t.used == 0 {
		bucketPools[bits.Len(uint(len(all)))].Put(t.buckets)
		t.buckets = nil
	} else if len(all) > minBuckets && t.used < len(all)/16 {
		t.resize(len(all) / 2)
	}
	return true
}

func (t *keyHash) resize(n int) {
	old := t.buckets
	if t.buckets, _ = bucketPools[bits.Len(uint(n))].Get().(*buckets); t.buckets == nil {
		t.buckets = &buckets{make([]bucket, n)}
	}
	if old == nil {
		return
	}
	for _, b := range old.all {
		if b.at != 0 {
			_, to := t.find(b.head, b.hash)
			*to = b
		}
	}
	clear(old.all)
	bucketPools[bits.Len(uint(len(old.all)))].Put(old)
}

// meet visits the keys that lie in p and pass f, and reports false if it was told to stop.
func (t *keyHash) meet(claims []*claim, p *piece, f filter, visit visitor) bool {
	lo, hi := head(p.span.Lo), head(p.span.Hi)
	if t.used == 0 || hi < t.lo || t.hi < lo {
		return true
	}
	offer := func(b *bucket, r keyspace.Range) bool {
		c := claims[b.id]
		if !f.passes(c) {
			return true
		}
		k := c.key(int(b.at - 1))
		return !r.Contains(k) || visit(c, only(k)) != stop
	}
	if p.kind == exactKeys {
		for _, k := range p.keys {
			if _, b := t.find(head(k), t.hash(k)); b.at != 0 && !offer(b, only(k)) {
				return false
			}
		}
		return true
	}
	for i := range t.all {
		if b := &t.all[i]; b.head-lo <= hi-lo && b.at != 0 && !offer(b, p.span) {
			return false
		}
	}
	return true
}
