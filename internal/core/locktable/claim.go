package locktable

import (
	"sort"

	"rowlock/internal/core/keyspace"
)

type kind uint8

const (
	exactKeys kind = iota
	explicitRange
	coarseRange
)

// A piece is some keys, or one range, in one mode.
type piece struct {
	keys []keyspace.Key // ascending
	span keyspace.Range // the range, or the bounds of the keys
	mode keyspace.Mode
	kind kind
	lent bool // see lend
}

func keysPiece(keys []keyspace.Key, mode keyspace.Mode) piece {
	return piece{keys: keys, span: keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}, mode: mode}
}

// clip returns the part of p that lies in r, if there is any.
func (p *piece) clip(r keyspace.Range) (piece, bool) {
	part := *p
	part.span = intersect(p.span, r)
	if part.span.Hi.Less(part.span.Lo) {
		return piece{}, false
	}
	if p.kind != exactKeys {
		return part, true
	}
	from, to := within(p.keys, r)
	if from == to {
		return piece{}, false
	}
	return keysPiece(p.keys[from:to], p.mode), true
}

// A claim is a piece that stands in an index: held, wanted or reserved.
// Dropping it is one store, however many keys it has. Only Unlock takes keys out of one.
type claim struct {
	holding *holding // nil once dropped; the index forgets the claim later
	call    *call    // nil if the claim is held
	index   *index
	age     uint64
	span    keyspace.Range
	words   []uint64       // held keys, if all have 8 bytes: nothing for the collector to scan
	keys    []keyspace.Key // otherwise
	parked  line           // the calls that wait for this held claim to go
	bytes   int64
	part    uint64 // the id of its grant, if that was provisional
	count   *count // see counted.go

	nextOfPart *claim   // see provision.claims
	absorbedBy *holding // in whose backlog it is: see absorbed.go

	level   uint32
	lapses  uint32 // its holding's, when edges to it became hard: see stamp.go
	id      uint32 // in index.claims
	slot    slot   // in holding.claims
	awaited slot   // in holding.awaited
	mode    keyspace.Mode
	kind    kind
	merged  bool // see mergeKept
	run     bool // the keys ascend, and only their bounds are indexed
}

// noteAwaited must follow when calls have been parked on a held claim.
func (c *claim) noteAwaited() { c.holding.awaited.add(c, &c.awaited) }

func (c *claim) len() int { return len(c.words) + len(c.keys) }

func (c *claim) key(i int) keyspace.Key {
	if len(c.keys) > 0 {
		return c.keys[i]
	}
	return keyspace.Word(c.words[i])
}

// room returns the bytes of the arrays that c has for its keys.
func (c *claim) room() int64 { return 8*int64(cap(c.words)) + keyBytes*int64(cap(c.keys)) }

// entries returns what c counts toward the size of its transaction.
func (c *claim) entries() int {
	if c.kind != exactKeys {
		return 2
	}
	return c.len()
}

func (c *claim) appendKeys(keys []keyspace.Key) []keyspace.Key {
	for _, w := range c.words {
		keys = append(keys, keyspace.Word(w))
	}
	return append(keys, c.keys...)
}

// A step tells a search how to go on.
type step uint8

const (
	next    step = iota
	nextKey      // the other claims on this key are of no interest
	stop
)

// A visitor is shown a claim, and the first and last key that it has in common with a piece.
type visitor func(c *claim, at keyspace.Range) step

// meet shows visit where c and p meet, and reports false if it was told to stop.
// Keys meet keys one by one; a range meets anything once.
func (c *claim) meet(p *piece, visit visitor) bool {
	common, ok := p.clip(c.span)
	switch {
	case !ok:
		return true
	case c.kind != exactKeys:
		return visit(c, common.span) != stop
	case c.run && p.kind == exactKeys:
		return c.merge(common.keys, visit)
	case c.run:
		k := c.key(c.search(0, common.span.Lo))
		return common.span.Hi.Less(k) || visit(c, only(k)) != stop
	}
	for i := range c.len() {
		k := c.key(i)
		switch {
		case !common.span.Contains(k):
		case p.kind != exactKeys:
			return visit(c, only(k)) != stop
		case common.keys[below(common.keys, k)] == k && visit(c, only(k)) == stop:
			return false
		}
	}
	return true
}

// merge visits the keys that a run has in common with keys, which lie within its bounds.
func (c *claim) merge(keys []keyspace.Key, visit visitor) bool {
	at := 0
	for _, k := range keys {
		at = c.search(at, k)
		if c.key(at) == k && visit(c, only(k)) == stop {
			return false
		}
	}
	return true
}

// search returns the position in a run of the first key from start on that is not below k.
func (c *claim) search(start int, k keyspace.Key) int {
	end, stride := start, 1
	for ; end < c.len() && c.key(end).Less(k); stride *= 2 {
		start, end = end+1, end+stride
	}
	return start + sort.Search(min(end, c.len())-start, func(i int) bool { return !c.key(start + i).Less(k) })
}

// below returns how many of the ascending keys are less than k.
func below(keys []keyspace.Key, k keyspace.Key) int {
	if len(keys) == 0 || !keys[0].Less(k) {
		return 0
	}
	return sort.Search(len(keys), func(i int) bool { return !keys[i].Less(k) })
}

// upTo returns how many of the ascending keys are at most k.
func upTo(keys []keyspace.Key, k keyspace.Key) int {
	if n := len(keys); n == 0 || !k.Less(keys[n-1]) {
		return n
	}
	return sort.Search(len(keys), func(i int) bool { return k.Less(keys[i]) })
}

// within returns the positions between which the ascending keys lie in r.
func within(keys []keyspace.Key, r keyspace.Range) (from, to int) {
	from = below(keys, r.Lo)
	return from, from + upTo(keys[from:], r.Hi)
}

func only(k keyspace.Key) keyspace.Range { return keyspace.Range{Lo: k, Hi: k} }

// intersect returns what a and b have in common. If that is nothing, Hi is less than Lo.
func intersect(a, b keyspace.Range) keyspace.Range {
	if a.Lo.Less(b.Lo) {
		a.Lo = b.Lo
	}
	if b.Hi.Less(a.Hi) {
		a.Hi = b.Hi
	}
	return a
}

// hull returns the smallest range that covers a and b.
func hull(a, b keyspace.Range) keyspace.Range {
	if b.Lo.Less(a.Lo) {
		a.Lo = b.Lo
	}
	if a.Hi.Less(b.Hi) {
		a.Hi = b.Hi
	}
	return a
}

func byLo(a, b keyspace.Range) int { return a.Lo.Compare(b.Lo) }
