package locktable

import (
	"math"

	"rowlock/internal/core/keyspace"
)

// A search visits the held claims that conflict with a need. A key can have any number of readers, and a range any
// number of holders, so it stops when its effort is spent, and goes on from there in a later step. It keeps only
// positions, so the table may change meanwhile. It may then visit a claim twice, or miss one that has moved.
type search struct {
	piece, key int // a piece's keys are looked up one at a time, unless a scan makes that needless
	scan       scan
	lookup     lookup
}

// A scan asks each claim whether it has any of a piece's many keys. Those mostly meet a few large claims, and to look up
// each of 100,000 costs more than probes may spend in a second, and for a few dozen such calls more than a sweep waits for.
type scan struct {
	state scanState
	index int    // as in a lookup
	left  int    // how many of its claims are still to come
	spare effort // it is given up once it has cost what the lookups would at least
}

type scanState uint8

const (
	scanUntried scanState = iota
	scanUnderWay
	scanOver
	scanGivenUp
)

// A lookup is the part of a search that is about one key or one range.
type lookup struct {
	index   int // among those of the conflicting modes
	stage   stage
	paused  bool  // in the middle of the stage
	from    place // where to go on in a tree
	left    int   // how many segments of the hash table, or claims, are still to come
	bucket  int   // where to go on in the last of those segments
	visited int   // keys
}

type stage uint8

const (
	inRanges stage = iota
	inHash
	inTree
	inRuns
	// A range that covers most of a table would meet each claim once for every key. So a lookup that has met
	// many keys leaves off, and asks every claim of the index instead.
	inAllClaims
	noMoreStages
)

// An effort is what is left of a slice. One unit is about one claim looked at.
type effort int

// A finder is shown a claim that has not been dropped, and where it meets the need.
type finder func(held *claim, at keyspace.Range)

// run reports whether the search is over. If not, e is spent.
func (s *search) run(held *layer, need []piece, e *effort, meet finder) bool {
	for ; s.piece < len(need); s.piece, s.key, s.scan = s.piece+1, 0, (scan{}) {
		p := &need[s.piece]
		if s.scan.run(held.against(p.mode), p, e, meet); s.scan.state == scanUnderWay {
			return false
		}
		for ; s.scan.state == scanGivenUp && s.key < max(len(p.keys), 1); s.key, s.lookup = s.key+1, (lookup{}) {
			span := p.span
			if p.kind == exactKeys {
				span = only(p.keys[s.key])
			}
			if *e <= 0 || !s.lookup.run(held.against(p.mode), span, e, meet) {
				return false
			}
			*e--
		}
	}
	return true
}

// run leaves s under way only if e is spent.
func (s *scan) run(indexes []index, p *piece, e *effort, meet finder) {
	if s.state == scanUntried {
		*s = scan{state: scanUnderWay, left: math.MaxInt, spare: effort(len(p.keys))}
	}
	if s.state == scanUnderWay && !isWorthScanning(indexes, p) { // at each step, since the need can change too
		s.state = scanGivenUp
	}
	for s.state == scanUnderWay {
		switch {
		case s.index >= len(indexes):
			s.state = scanOver
		case min(s.left, len(indexes[s.index].claims)) == 0:
			s.index, s.left = s.index+1, math.MaxInt
		case s.spare <= 0:
			s.state = scanGivenUp
		case *e <= 0:
			return
		default:
			claims := indexes[s.index].claims
			s.left = min(s.left, len(claims)) - 1
			spent := offerKeys(claims[s.left], p, meet)
			*e, s.spare = *e-spent, s.spare-spent
		}
	}
}

func isWorthScanning(indexes []index, p *piece) bool {
	claims := 0
	for i := range indexes {
		claims += len(indexes[i].claims)
	}
	return len(p.keys) > max(fewClaims, claims)
}

// offerKeys shows c to meet if it has any of the keys of p.
func offerKeys(c *claim, p *piece, meet finder) (spent effort) {
	if c == nil || c.holding == nil {
		return 1
	}
	common, overlaps := p.clip(c.span)
	switch {
	case !overlaps:
		return 1
	case c.run:
		key, found, steps := c.firstInCommon(common.keys)
		if found {
			meet(c, only(key))
		}
		return effort(1 + steps/8)
	}
	c.meet(&common, func(_ *claim, at keyspace.Range) step {
		meet(c, only(at.Lo))
		return stop
	})
	return effort(1 + c.len()/8)
}

// firstInCommon is for a run, and ascending keys. It takes no more steps than the shorter of the two has keys.
func (c *claim) firstInCommon(keys []keyspace.Key) (_ keyspace.Key, found bool, steps int) {
	for at := 0; len(keys) > 0; steps++ {
		if at = c.search(at, keys[0]); at == c.len() {
			break
		}
		key := c.key(at)
		if keys = keys[below(keys, key):]; len(keys) > 0 && keys[0] == key {
			return key, true, steps
		}
	}
	return keyspace.Key{}, false, steps
}

func (l *lookup) run(indexes []index, r keyspace.Range, e *effort, meet finder) bool {
	for ; l.index < len(indexes); *l = (lookup{index: l.index + 1}) {
		for x := &indexes[l.index]; x.size > 0 && l.stage != noMoreStages; {
			l.paused = !l.runStage(x, r, e, meet)
			if l.paused {
				return false
			}
			l.stage = l.nextStage(x, r)
		}
	}
	return true
}

func (l *lookup) nextStage(x *index, r keyspace.Range) stage {
	switch {
	case l.stage != inAllClaims && l.metManyKeys(x, r):
		return inAllClaims
	case l.stage == inRuns:
		return noMoreStages
	}
	return l.stage + 1
}

func (l *lookup) metManyKeys(x *index, r keyspace.Range) bool {
	return r.Lo != r.Hi && l.visited > max(fewClaims, len(x.claims)/4)
}

var firstPlace = place{key: keyspace.Bytes(nil), age: math.MaxUint64}

func (l *lookup) runStage(x *index, r keyspace.Range, e *effort, meet finder) (over bool) {
	if !l.paused {
		l.from, l.left = firstPlace, math.MaxInt
	}
	switch l.stage {
	case inRanges:
		return l.inSpans(x.ranges, r, e, meet)
	case inHash:
		return l.inHash(x, r, e, meet)
	case inTree:
		return l.inTree(x, r, e, meet)
	case inRuns:
		return l.inSpans(x.runs, r, e, meet)
	}
	for l.left = min(l.left, len(x.claims)); l.left > 0 && *e > 0; l.left-- {
		offer(x.claims[l.left-1], r, e, meet)
	}
	return l.left == 0
}

// offer shows c to meet if it has anything in r.
func offer(c *claim, r keyspace.Range, e *effort, meet finder) {
	*e--
	if c == nil || c.holding == nil {
		return
	}
	if !c.run && !r.Covers(c.span) {
		*e -= effort(c.len() / 8) // its keys are in no order
	}
	c.meet(&piece{span: r, kind: explicitRange}, func(_ *claim, at keyspace.Range) step {
		meet(c, at)
		return stop
	})
}

func (l *lookup) inSpans(n *spanNode, r keyspace.Range, e *effort, meet finder) (over bool) {
	for ; n != nil && !n.reach.Less(r.Lo); n = n.right {
		at := place{n.claim.span.Lo, n.claim.age, n.claim.id}
		switch {
		case at.less(&l.from):
		case !l.inSpans(n.left, r, e, meet):
			return false
		case r.Hi.Less(at.key):
			return true
		case r.Lo.Compare(n.claim.span.Hi) > 0:
		case *e <= 0:
			l.from = at
			return false
		default:
			offer(n.claim, r, e, meet)
		}
	}
	return true
}

// inHash reads the segments from the last, because one that is dissolved leaves its keys to those before it.
func (l *lookup) inHash(x *index, r keyspace.Range, e *effort, meet finder) (over bool) {
	visit := func(c *claim, at keyspace.Range) step {
		*e, l.visited = *e-1, l.visited+1
		meet(c, at)
		return next
	}
	if !x.hash.overlaps(r) {
		return true
	}
	if r.Lo == r.Hi {
		return x.hash.meet(x.claims, &piece{keys: []keyspace.Key{r.Lo}, span: r}, others(nil), visit)
	}
	for l.left = min(l.left, len(x.hash.segments)); l.left > 0 && !l.metManyKeys(x, r); {
		buckets := x.hash.segments[l.left-1].buckets
		if l.bucket >= len(buckets) {
			l.left, l.bucket = l.left-1, 0
		} else if *e <= 0 {
			return false
		} else {
			meetBuckets(buckets[l.bucket:l.bucket+minBuckets], x.claims, r, others(nil), visit)
			*e, l.bucket = *e-4, l.bucket+minBuckets
		}
	}
	return true
}

func (l *lookup) inTree(x *index, r keyspace.Range, e *effort, meet finder) (over bool) {
	if x.root == nil {
		return true
	}
	if l.from.key.Less(r.Lo) {
		l.from = place{key: r.Lo, age: math.MaxUint64}
	}
	for at := x.seek(l.from.key, l.from.age); at.leaf != nil && !l.metManyKeys(x, r); at = at.next() {
		here := x.placeOf(at.entry())
		if r.Hi.Less(here.key) {
			break
		}
		if *e <= 0 {
			l.from = here
			return false
		}
		*e, l.visited = *e-1, l.visited+1
		if c := x.claims[here.id]; c.holding != nil {
			meet(c, only(here.key))
		}
	}
	return true
}
