package owner

import (
	"testing"
	"time"

	"rowlock/internal/core/deadlock/edges"
	"rowlock/internal/core/deadlock/search"
	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

// A searcher is at the other end of a feed. Its orders arrive only when the test says so.
type searcher struct {
	*search.Searcher
	r      *rig
	out    *Feed
	in     *search.Feed
	orders []*wire.Order
}

func (r *rig) newSearcher() *searcher {
	s := &searcher{Searcher: search.New(search.Config{}), r: r, out: r.OpenFeed(func() {}, r.now)}
	s.in = s.Open(func(o *wire.Order) { s.orders = append(s.orders, o) })
	s.out.SetFirst(r.now)
	return s
}

// listen lets time pass, and takes what has been reported.
func (s *searcher) listen(d time.Duration, live ...*peer) {
	s.r.pass(d, live...)
	for report := s.out.Next(s.r.now); report != nil; report = s.out.Next(s.r.now) {
		s.r.must(s.in.Receive(report, s.r.now))
	}
	s.Work(s.r.now)
}

func (s *searcher) deliver() {
	s.r.Helper()
	if len(s.orders) == 0 {
		s.r.Fatal("the searcher has found nothing")
	}
	for _, o := range s.orders {
		s.out.Receive(o, s.r.now)
	}
	s.orders = nil
}

// deadlock has two transactions wait for each other. The second is the weaker.
func (p *peer) deadlock() {
	p.ok(lockOf(1, 1, 1))
	p.ok(lockOf(2, 1, 2))
	p.waits(lockOf(1, 2, 2))
	p.waits(lockOf(2, 2, 1))
}

func TestACutTellsTheVictimItsCycle(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.deadlock()
	r.pass(edges.ReportAfter)
	s := r.newSearcher() // it begins with what stands
	s.listen(ms)
	s.deliver()
	if told, stats := p.only(wire.Kind_VICTIM), r.Stats(r.now); told.Txn != 2 || len(told.Cycle.Waits) != 2 || stats.Deadlocks != 1 || stats.Probes != 2 {
		t.Errorf("%v, with %+v", told, stats.Counts)
	}
	s.out.Close(r.now)
	r.wantNothingLeft(p)
}

func TestNoCutCountsWithoutALease(t *testing.T) {
	r := newUnleasedRig(t, Config{})
	r.SetLease(r.now.Add(10*ms), r.now)
	p, s := r.connect(1), r.newSearcher()
	p.deadlock()
	s.listen(5 * ms)
	r.now = r.now.Add(5 * ms)
	if s.deliver(); len(p.all(wire.Kind_VICTIM)) > 0 {
		t.Fatal("a victim without a lease")
	}
	r.SetLease(r.now.Add(time.Hour), r.now)
	s.listen(0)
	s.listen(wire.Patience / 2)
	s.deliver()
	p.only(wire.Kind_VICTIM)
}

func TestOrdersAndEdgesEndWithTheirEpoch(t *testing.T) {
	r := newRig(t, Config{})
	p, s := r.connect(1), r.newSearcher()
	p.deadlock()
	s.listen(5 * ms)
	r.must(r.Freeze(0, r.now))
	if s.listen(0); s.Counts().Edges != 0 {
		t.Fatalf("%d edges have outlasted their epoch", s.Counts().Edges)
	}
	r.open(0, true)
	p.ok(resumeOf(1, 2))
	p.waits(lockOf(1, 2, 2))
	p.waits(lockOf(2, 2, 1))
	r.pass(5 * ms)
	if s.deliver(); len(p.all(wire.Kind_VICTIM)) > 0 {
		t.Fatal("an order of the last epoch has made a victim")
	}
	s.listen(0)
	s.deliver()
	p.only(wire.Kind_VICTIM)
	p.ok(releaseOf(1))
	p.ok(releaseOf(2))
	if s.listen(wire.Patience); s.Counts().Edges != 0 || len(s.orders) > 0 {
		t.Errorf("%d edges are left, and the orders %v", s.Counts().Edges, s.orders)
	}
}

func TestARecallIsRepeatedInANewSession(t *testing.T) {
	r := newRig(t, Config{})
	p, other, s := r.connect(1), r.connect(2), r.newSearcher()
	second := func(r *wire.Request) { r.Table, r.Holder = 1, true }
	other.ok(with(lockOf(1, 1, 2), second))
	p.ok(lockOf(1, 1, 1))
	other.waits(lockOf(1, 2, 1))
	for range 2 {
		p.waits(with(lockOf(1, 1, 2), second))
		s.listen(5 * ms)
		s.listen(wire.Patience / 2)
		s.deliver()
		p.only(wire.Kind_RECALL)
		s.listen(0)
		p = p.reconnect()
		p.ok(resumeOf(1))
	}
}

func TestAWaitWhoseEdgesDoNotFitIsAnsweredSo(t *testing.T) {
	r := newRig(t, Config{Memory: held.NewMemory(1 << 20)})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 1))
	id := p.waits(lockOf(2, 2, 1))
	rest := r.config.Memory.Limit() - r.config.Memory.Used()
	r.config.Memory.Reserve(rest)
	if r.pass(5 * ms); p.answer(id).GetStatus() != wire.Status_OVER_MEMORY || r.Stats(r.now).Waiters != 0 {
		t.Errorf("it has got %v", p.answer(id))
	}
	r.config.Memory.Free(rest)
	r.wantNothingLeft(p)
}

func TestANewcomerThatBecomesAHolderBetweenTwoFramesIsReportedAsOne(t *testing.T) {
	r := newRig(t, Config{})
	p, s := r.connect(1), r.newSearcher()
	p.ok(lockOf(1, 1, 1))
	id := p.send(with(lockOf(2, 1, 1), func(r *wire.Request) { r.More = true }))
	p.waits(with(lockOf(2, 1, 2), func(r *wire.Request) { r.Id, r.Frame, r.Holder = id, 1, true }))
	if s.listen(5 * ms); s.Counts().Edges == 0 {
		t.Error("it has no edges")
	}
}

func TestANewcomersWaitIsReportedForItsClientsSilenceAndNotForItsOwnersPause(t *testing.T) {
	for _, paused := range []bool{false, true} {
		r := newRig(t, Config{})
		s, holder, p := r.newSearcher(), r.connect(1), r.connect(2)
		holder.ok(lockOf(1, 1, 1))
		p.waits(lockOf(1, 1, 1))
		s.listen(time.Second, holder, p)
		if paused {
			r.now = r.now.Add(500 * ms)
			r.pass(ms)
		} else {
			r.pass(500*ms, holder)
		}
		if report := s.out.Next(r.now); report == nil != paused {
			t.Errorf("the owner paused: %t; it reported %v", paused, report)
		}
	}
}
