package locktable

import (
	"math"
	"slices"
	"sync"

	"rowlock/internal/core/keyspace"
)

const (
	minRun     = 64   // fewer keys than this are indexed one by one
	maxOverlap = 16   // the most runs that a search for one key has to look into
	maxClaim   = 4096 // the most keys in one claim
)

// brokenIndex begins the message of a panic. A removal that took whatever it found could take another transaction's lock,
// and the key would be granted twice. A node that ends only aborts its transactions, and tells them so.
const brokenIndex = "locktable: broken index: "

// An index finds claims of one mode by key. A range is in ranges. The keys of a big call are in runs, by their bounds
// alone, unless too many runs overlap there. Any other key is in hash or in the tree.
type index struct {
	keyTree
	hash         keyHash // only for held keys: calls that wait for one key must be found in order
	runs, ranges *spanNode
	free         []uint32 // ids
	size         int      // entries, dropped ones included
	table        *table
	unordered    int  // how many keys Work is to move from hash to the tree
	slot         slot // in Shard.unordered
}

func (x *index) heapBytes() int64 { return x.bytes + x.hash.bytes }

// A layer is an index for each mode.
type layer [keyspace.NumModes]index

func (l *layer) of(mode keyspace.Mode) *index { return &l[mode.Index()] }

func (l *layer) size() (entries int) {
	for i := range l {
		entries += l[i].size
	}
	return entries
}

// against returns the indexes whose claims conflict with mode, the weakest first.
func (l *layer) against(mode keyspace.Mode) []index { return l[len(l)-len(mode.Against()):] }

// hasSharingRanges reports whether some range in l is in a mode that does not write.
func (l *layer) hasSharingRanges() bool {
	return l.of(keyspace.KeyShare).ranges != nil || l.of(keyspace.Shared).ranges != nil
}

// conflicts visits the claims that conflict with p and pass f, and reports false if it was told to stop.
func (l *layer) conflicts(p *piece, f filter, visit visitor) bool {
	return meetAll(l.against(p.mode), p, f, visit)
}

func meetAll(indexes []index, p *piece, f filter, visit visitor) bool {
	for i := range indexes {
		if x := &indexes[i]; x.size > 0 && !x.meet(p, f, visit) {
			return false
		}
	}
	return true
}

func (x *index) meet(p *piece, f filter, visit visitor) bool {
	return (x.ranges == nil || x.ranges.meet(*p, f, visit)) && x.meetKeys(p, f, visit)
}

func (x *index) meetKeys(p *piece, f filter, visit visitor) bool {
	return x.hash.meet(x.claims, p, f, visit) && x.keyTree.meet(p, f, visit) && (x.runs == nil || x.runs.meet(*p, f, visit))
}

// oldest returns the oldest claim on the exact key k that passes f, or nil.
func (x *index) oldest(k keyspace.Key, f filter) *claim {
	oldest := x.keyTree.oldest(k, f)
	if x.runs != nil {
		x.runs.meet(keysPiece([]keyspace.Key{k}, keyspace.Exclusive), f, func(c *claim, _ keyspace.Range) step {
			if oldest == nil || c.age < oldest.age {
				oldest = c
			}
			return next
		})
	}
	return oldest
}

// A filter says which claims a search is about. Dropped ones pass only if it is about a backlog.
type filter struct {
	from     uint64 // only claims no older than this
	before   uint64 // and older than this
	holding  *holding
	own      bool // only the claims of holding; otherwise all but those
	absorbed bool // only those in its backlog
}

func others(h *holding) filter { return filter{before: math.MaxUint64, holding: h} }

func own(h *holding) filter { return filter{before: math.MaxUint64, holding: h, own: true} }

func absorbedBy(h *holding) filter {
	return filter{before: math.MaxUint64, holding: h, own: true, absorbed: true}
}

func (f filter) passes(c *claim) bool {
	if f.absorbed {
		return c.absorbedBy == f.holding
	}
	return c.holding != nil && (c.holding == f.holding) == f.own && f.from <= c.age && c.age < f.before
}

// A short transaction's claim comes with room for its keys. The room is always the same,
// because what a claim is charged must not depend on what a pool happens to have.
const roomyWords = 32

var (
	bareClaims  = sync.Pool{New: func() any { return new(claim) }}
	roomyClaims = sync.Pool{New: func() any { return &claim{words: make([]uint64, 0, roomyWords)} }}
)

// newClaim puts a claim of h into l. If p has keys, they are still to be added.
func (s *Shard) newClaim(l *layer, h *holding, p *piece, age uint64) *claim {
	pool := &bareClaims
	if l == &h.table.held && p.kind == exactKeys && len(p.keys) <= roomyWords {
		pool = &roomyClaims
	}
	x, c := l.of(p.mode), pool.Get().(*claim)
	c.holding, c.index, c.age, c.span, c.mode, c.kind = h, x, age, p.span, p.mode, p.kind
	c.run = p.lent || len(p.keys) >= minRun && x.runs.count(p.span, maxOverlap) < maxOverlap
	if n := len(x.free); n > 0 {
		c.id, x.free = x.free[n-1], x.free[:n-1]
		x.claims[c.id] = c
	} else {
		c.id, x.claims = uint32(len(x.claims)), append(x.claims, c)
		s.used += idBytes
	}
	x.table, x.hash.seed = h.table, s.config.Seed
	x.table.users++
	bytes := claimBytes + 8*int64(cap(c.words))
	if priority := s.priorityIn(l, h, age); c.kind != exactKeys {
		x.ranges = x.ranges.insert(c, priority)
		x.size += 2
		bytes += spanBytes + tailBytes(c.span.Lo, c.span.Hi)
	} else if c.run {
		x.runs = x.runs.insert(c, priority)
		bytes += spanBytes
	}
	s.charge(c, bytes)
	return c
}

// priority draws the place of a claim in a tree of spans.
func (s *Shard) priority() uint64 { return keyspace.Mix(s.tick() ^ s.config.Seed) }

// priorityIn draws nothing for a call in a tail, which has one claim and so can use its age.
// That layer then has no effect at all on the shape of the others, or on which obstacle a search meets first.
func (s *Shard) priorityIn(l *layer, h *holding, age uint64) uint64 {
	if l == h.table.inTails {
		return keyspace.Mix(age ^ s.config.Seed)
	}
	return s.priority()
}

const idBytes = 12 // a place in index.claims and one in index.free

func (s *Shard) charge(c *claim, bytes int64) {
	c.bytes += bytes
	s.used += bytes
}

// copyKeys adds a copy of keys to a held claim.
func (s *Shard) copyKeys(c *claim, keys []keyspace.Key, tails int64) {
	from, before := c.len(), c.room()
	if tails > 0 || len(c.keys) > 0 {
		c.keys = append(c.keys, keys...)
	} else {
		c.words = slices.Grow(c.words, len(keys))[:from+len(keys)]
		for i, words := 0, c.words[from:]; i < len(keys); i++ {
			words[i] = head(keys[i])
		}
	}
	c.span = hull(c.span, keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]})
	s.charge(c, c.room()-before+tails)
	s.indexKeys(c, from)
}

// indexKeys makes the keys of c from the given position on known to its index.
func (s *Shard) indexKeys(c *claim, from int) {
	x := c.index
	x.size += c.len() - from
	if c.run {
		return
	}
	before := x.heapBytes()
	for i := from; i < c.len(); i++ {
		x.addKey(c, i)
	}
	s.used += x.heapBytes() - before
}

// addKey puts key number at of c into the hash table, or else into the tree.
func (x *index) addKey(c *claim, at int) {
	if c.call != nil || x.table.treeOnly || !x.hash.insert(c, at) {
		x.insert(c, at)
	}
}

func (x *index) removeKey(c *claim, at int) {
	if !x.hash.remove(c, at) {
		x.remove(c, at)
	}
}
