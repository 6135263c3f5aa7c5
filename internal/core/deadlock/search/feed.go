package search

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"rowlock/internal/clock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// defaultMaxEdges take about a gigabyte, and are those of a million waiters.
const defaultMaxEdges = 1 << 22

// ErrFull is for a feed that has more than its share of the edges when the searcher has no room for more. It must be closed.
var ErrFull = errors.New("search: too many edges")

// A Feed is the connection to one owner.
type Feed struct {
	s          *Searcher
	send       func(*wire.Order)
	sources    map[uint32]*source
	edges      int
	silent     bool            // rule 6
	legs, room int             // rule 9: how many it has on trial, and may have
	aside      list.Ring[edge] // while it is busy
}

func (f *Feed) busy() bool { return f.silent || f.legs >= f.room }

func (f *Feed) resume() {
	if !f.busy() {
		f.s.bringBack(&f.aside)
	}
}

// A source is one epoch of a shard, as one feed tells of it.
type source struct {
	feed     *Feed
	shard    uint32
	epoch    uint64
	edges    map[uint64]*edge
	vertices map[name]*vertex

	overdueUntil clock.Time // see wire.Order
	servedUntil  clock.Time // its owner has vouched for that
	addr         string     // that its owner gave then
}

// Open returns a new feed. Its orders go to send, which must not re-enter the searcher.
func (s *Searcher) Open(send func(*wire.Order)) *Feed {
	s.feeds++
	return &Feed{s: s, send: send, room: maxTried, sources: map[uint32]*source{}}
}

// Close ends f, which is not used again.
func (f *Feed) Close() {
	for _, shard := range slices.Sorted(maps.Keys(f.sources)) {
		f.s.drop(f.sources[shard])
	}
	f.s.feeds--
}

// Receive takes the owner's next report. It leaves the searching to Work.
func (f *Feed) Receive(r *wire.Report, now clock.Time) error {
	s := f.s
	f.silent = false
	f.resume()
	switch src := f.sources[r.Shard]; {
	case r.Ping:
		f.send(&wire.Order{Step: wire.Order_PONG})
	case r.Unreached:
		f.askAfter(r.Shard, now)
	case r.Vouches:
		if src != nil {
			src.servedUntil, src.addr = now.Add(wire.Patience), strings.Clone(r.Addr)
		}
	case r.Finding != nil:
		s.hear(r.Finding, now)
	case !r.Closed:
		return f.change(r, now)
	case src != nil && src.epoch == r.Epoch:
		s.drop(src)
	}
	return nil
}

// askAfter keeps no note of who has asked, since the question comes again.
func (f *Feed) askAfter(shard uint32, now clock.Time) {
	for _, src := range f.s.sources[shard] {
		if src.order(&wire.Order{Step: wire.Order_VOUCH}); now < src.servedUntil {
			f.send(&wire.Order{Step: wire.Order_SERVED, Shard: shard, Epoch: src.epoch, Addr: src.addr})
		}
	}
}

func (f *Feed) change(r *wire.Report, now clock.Time) error {
	s, src := f.s, f.sourceOf(r.Shard, r.Epoch)
	if src == nil {
		return nil
	}
	if r.Promoted {
		src.overdueUntil = now.Add(3 * wire.Patience) // for its clients to resume, and a recall
	}
	for _, id := range r.Gone {
		s.remove(src, id)
	}
	for _, m := range r.Edges {
		s.add(src, m)
	}
	if s.counts.Edges > s.cfg.MaxEdges && f.edges > s.cfg.MaxEdges/s.feeds {
		return ErrFull
	}
	return nil
}

// sourceOf ends the shard's earlier epochs, whose owners may be unable to say so. It returns nil for one of those.
func (f *Feed) sourceOf(shard uint32, epoch uint64) *source {
	if src := f.sources[shard]; src != nil && src.epoch == epoch {
		return src
	}
	s := f.s
	for _, other := range slices.Clone(s.sources[shard]) {
		if other.epoch > epoch {
			return nil
		} else if other.epoch < epoch {
			s.drop(other)
		}
	}
	src := &source{feed: f, shard: shard, epoch: epoch, edges: map[uint64]*edge{}, vertices: map[name]*vertex{}}
	f.sources[shard], s.sources[shard] = src, append(s.sources[shard], src)
	return src
}

func (s *Searcher) drop(src *source) {
	delete(src.feed.sources, src.shard)
	s.sources[src.shard] = slices.DeleteFunc(s.sources[src.shard], func(o *source) bool { return o == src })
	for t := range s.trying.All {
		if slices.ContainsFunc(t.legs, func(l *leg) bool { return l.source == src }) {
			s.end(t)
		}
	}
	for id := range src.edges { // the lists that they leave come out the same in any order
		s.remove(src, id)
	}
}

func (src *source) order(o *wire.Order) {
	o.Shard, o.Epoch = src.shard, src.epoch
	src.feed.send(o)
}
