package owner

import (
	"slices"
	"sync"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/deadlock/edges"
	"rowlock/internal/core/held"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A Feed is the node's end of its connection to one searcher. Reports are taken from it as fast as they can be sent,
// so a slow searcher fills no buffer. Its methods are safe for concurrent use, but for two calls of Next.
type Feed struct {
	o    *Owner
	wake func()

	mu      sync.Mutex     // no other is taken under it
	answers []*wire.Report // findings, and the ends of epochs
	ready   []*shard       // those that have changes to report, in turn
}

// feeds are the open ones.
type feeds struct {
	mu    sync.Mutex // no other is taken under it
	all   []*Feed
	first *Feed
}

// A shardFeed is one shard's share of a Feed.
type shardFeed struct {
	*edges.Feed
	of *Feed
}

// OpenFeed returns a feed that begins with all the edges that stand. wake is told when Next has something to return.
// It must neither block nor call the Owner.
func (o *Owner) OpenFeed(wake func(), now clock.Time) *Feed {
	f := &Feed{o: o, wake: wake}
	o.changeFeeds(now, func() { o.feeds.all = append(o.feeds.all, f) })
	return f
}

// Close ends f.
func (f *Feed) Close(now clock.Time) {
	f.o.changeFeeds(now, func() { f.o.feeds.all = slices.DeleteFunc(f.o.feeds.all, func(g *Feed) bool { return g == f }) })
}

// SetFirst makes f the one feed that is told of young waits. All owners should choose the same searcher.
func (f *Feed) SetFirst(now clock.Time) { f.o.changeFeeds(now, func() { f.o.feeds.first = f }) }

func (o *Owner) changeFeeds(now clock.Time, change func()) {
	o.feeds.mu.Lock()
	change()
	o.feeds.mu.Unlock()
	for i, s := range o.shards {
		if s.lock(now); s.state == serving {
			s.joinFeeds()
		}
		s.endSlice(i + 1)
		s.unlock()
	}
}

// joinFeeds gives a shard that is served a share of just the feeds that are open.
func (s *shard) joinFeeds() {
	feeds := &s.o.feeds
	feeds.mu.Lock()
	defer feeds.mu.Unlock()
	s.feeds = slices.DeleteFunc(s.feeds, func(sf shardFeed) bool {
		closed := !slices.Contains(feeds.all, sf.of)
		if closed {
			sf.Close()
		}
		return closed
	})
	for _, f := range feeds.all {
		if s.shareOf(f) == nil {
			s.feeds = append(s.feeds, shardFeed{s.reporter.Open(func() { f.enqueue(s) }), f})
			f.answer(&wire.Report{Shard: uint32(s.number), Epoch: s.epoch, Promoted: s.trustedBefore == 0 && s.now == s.openedAt && s.epoch > 1})
		}
		s.shareOf(f).SetFirst(f == feeds.first)
	}
}

// leaveFeeds ends the epoch, and so its edges.
func (s *shard) leaveFeeds() {
	for _, sf := range s.feeds {
		sf.Close()
		sf.of.answer(&wire.Report{Shard: uint32(s.number), Epoch: s.epoch, Closed: true})
	}
	s.feeds = nil
}

func (s *shard) shareOf(f *Feed) *edges.Feed {
	if i := slices.IndexFunc(s.feeds, func(sf shardFeed) bool { return sf.of == f }); i >= 0 {
		return s.feeds[i].Feed
	}
	return nil
}

func (f *Feed) enqueue(s *shard) {
	f.mu.Lock()
	f.ready = append(f.ready, s)
	f.mu.Unlock()
	f.wake()
}

func (f *Feed) answer(r *wire.Report) {
	f.mu.Lock()
	f.answers = append(f.answers, r)
	f.mu.Unlock()
	f.wake()
}

// Next returns the next report to send, or nil if there is none. Answers go first, so that no backlog of edges makes a verdict late.
func (f *Feed) Next(now clock.Time) (report *wire.Report) {
	for report == nil {
		var s *shard
		if report, s = f.take(); s == nil {
			break
		}
		s.look(now, func() { report = s.report(f) })
	}
	return report
}

func (f *Feed) take() (answer *wire.Report, ready *shard) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.answers) > 0 {
		answer, f.answers[0], f.answers = f.answers[0], nil, f.answers[1:]
	} else if len(f.ready) > 0 {
		ready, f.ready = f.ready[0], f.ready[1:]
	}
	return answer, ready
}

func (s *shard) report(f *Feed) *wire.Report {
	share := s.shareOf(f)
	if share == nil {
		return nil
	}
	report, more := share.Next()
	if more {
		f.enqueue(s)
	}
	if report != nil {
		report.Shard, report.Epoch = uint32(s.number), s.epoch
		s.counts.Probes++
	}
	return report
}

// Receive carries out a searcher's order, and keeps its cycle. Without a lease the node vouches for nothing: another may be serving the shard.
func (f *Feed) Receive(order *wire.Order, now clock.Time) {
	s := f.o.shard(int(order.Shard))
	switch {
	case s == nil:
	case order.Step == wire.Order_VOUCH:
		s.look(now, func() { s.vouch(f) })
	case order.Step == wire.Order_SERVED:
		s.noteServed(order, now)
	default:
		f.obey(s, order, now)
	}
}

func (f *Feed) obey(s *shard, order *wire.Order, now clock.Time) {
	finding := &wire.Finding{Id: order.Id}
	s.lock(now)
	if share := s.shareOf(f); share != nil && s.epoch == order.Epoch && s.o.leased(s.now) {
		finding = share.Obey(order, s.now)
	}
	if finding != nil {
		s.counts.Probes++
		f.answer(&wire.Report{Shard: order.Shard, Epoch: order.Epoch, Finding: finding})
	}
	s.unlock()
}

func (s *shard) newReporter() *edges.Reporter {
	return edges.New(edges.Config{
		Memory: s.o.config.Memory, Slice: s.o.config.Slice,
		Branch: func(id deadlock.TxnID) *locktable.Branch {
			if b := s.branch(id); b != nil {
				return b.locks
			}
			return nil
		},
		Awaited: func(b *locktable.Branch) { s.watchSilence(branchOf(b)) },
		Heard: func(b *locktable.Branch) (clock.Time, bool) {
			ss := branchOf(b).session
			return ss.lastHeard(), ss.Open() && !s.o.behind(s.now)
		},
		Condemn: s.breakCycle,
		Recall:  func(b *locktable.Branch, call uint64) { s.recall(branchOf(b), call) },
		Pass: func(w *locktable.Wait) {
			s.counts.Passes++
			s.locks.Pass(w)
		},
		Refuse: func(w *locktable.Wait) {
			// The answer must not overtake the standby's news that the wait has ended.
			b, reply := branchOf(w.Branch), clone(s.answerWait(w, locktable.Result{Outcome: locktable.Refused, Why: held.OverMemory, Retreats: w.Retreats()}))
			s.locks.Cancel(w, s.now)
			s.tell(b, reply)
		},
	})
}
