package search

import (
	"cmp"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

const (
	// defaultSlice takes about a millisecond.
	defaultSlice = 1 << 15
	// maxBatch is how many new edges are put in order at once (rule 7).
	maxBatch = 1 << 17
	// maxTried is how many hops may be on trial before the search waits for answers.
	maxTried = 1 << 16
)

// Config is for tests. A zero stands for the usual value.
type Config struct {
	Slice    int // how many edges one Work follows, before it finishes the search that it is in
	LegHops  int // the most hops in one order
	MaxEdges int // see ErrFull
}

// Counts say what a searcher has done.
type Counts struct {
	Edges                            int    // now
	Followed                         uint64 // edges, in searches
	Cycles, Passes, Recalls, Victims uint64
}

// A Searcher is not safe for concurrent use, and nor are its feeds.
type Searcher struct {
	cfg     Config
	counts  Counts
	feeds   int
	sources map[uint32][]*source // by shard
	txns    map[deadlock.TxnID]*vertex

	pending list.Ring[edge]
	batch   []*edge // the oldest that are pending, in the order of rule 7
	sides   [2]side

	numbered uint64
	legs     map[uint64]*leg // those whose answers are awaited
	tried    int             // hops
	ready    []*trial        // for their next round
	// Each is in the order of its deadlines.
	trying, resting, sparing list.Ring[trial]
}

// New returns a searcher that knows no edge.
func New(cfg Config) *Searcher {
	cfg = Config{cmp.Or(cfg.Slice, defaultSlice), cmp.Or(cfg.LegHops, defaultLegHops), cmp.Or(cfg.MaxEdges, defaultMaxEdges)}
	return &Searcher{
		cfg: cfg, sides: [2]side{{direction: forward}, {direction: backward}},
		sources: map[uint32][]*source{}, txns: map[deadlock.TxnID]*vertex{}, legs: map[uint64]*leg{},
	}
}

// Counts returns what s has done so far.
func (s *Searcher) Counts() Counts { return s.counts }

// Due returns when Work next has something to do, which may be in the past, or 0 if it has nothing.
func (s *Searcher) Due() (due clock.Time) {
	if len(s.ready) > 0 || s.searching() {
		return 1
	}
	for _, t := range [...]*trial{s.trying.First(), s.resting.First(), s.sparing.First()} {
		if t != nil {
			due = clock.Earliest(due, t.deadline)
		}
	}
	return due
}

func (s *Searcher) searching() bool { return !s.pending.Empty() && s.tried < maxTried }

// Work does one slice of what is due.
func (s *Searcher) Work(now clock.Time) {
	s.expire(now)
	for end := s.counts.Followed + uint64(s.cfg.Slice); s.searching() && s.counts.Followed < end; s.counts.Followed++ {
		s.admit(s.nextPending(), now)
	}
	if s.pending.Empty() {
		s.batch = nil
	}
	ready := s.ready
	s.ready = nil
	slices.SortStableFunc(ready, func(a, b *trial) int { return b.rank.compare(a.rank) })
	for _, t := range ready {
		s.advance(t)
	}
}

// nextPending is rule 7. Other edges come before the waits, since few of them lead anywhere until then.
func (s *Searcher) nextPending() *edge {
	for len(s.batch) > 0 && s.batch[0].aside != &s.pending {
		s.batch = s.batch[1:]
	}
	if len(s.batch) > 0 {
		return s.batch[0]
	}
	var waits []*edge
	for e := range s.pending.All {
		if e.kind == wire.Edge_WAITS {
			waits = append(waits, e)
		} else {
			s.batch = append(s.batch, e)
		}
		if len(waits)+len(s.batch) == maxBatch {
			break
		}
	}
	slices.SortStableFunc(waits, func(a, b *edge) int { return b.rank.compare(*a.rank) })
	s.batch = append(s.batch, waits...)
	return s.batch[0]
}

// admit is rule 1. If it sets another edge aside, e stays pending.
func (s *Searcher) admit(e *edge, now clock.Time) {
	if t := e.ends[backward].spared; t != nil {
		e.setAside(&t.aside)
	} else if cycle := s.cycleThrough(e); cycle != nil {
		s.resolve(cycle, now)
	} else {
		e.link()
	}
}

// bringBack is rule 3.
func (s *Searcher) bringBack(aside *list.Ring[edge]) {
	for e := range aside.All {
		e.setAside(&s.pending)
	}
}
