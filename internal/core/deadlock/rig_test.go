package deadlock_test

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/deadlock/edges"
	"rowlock/internal/core/deadlock/search"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A rig is real lock tables, each with a reporter and a link to every searcher. The test plays the clients.
type rig struct {
	setup
	t            testing.TB
	now          clock.Time
	lastHeard    clock.Time // unless 0, the client is silent
	disconnected bool
	memory       *held.Memory
	shards       []*shard
	searchers    []*search.Searcher
	links        []*link
	txns         []*txn // by their ids' Seq

	victims         []*txn
	recalls, passes int
	refused         int
	sent            int // changes, in reports
	onStep          func()
	onVerdict       func(*txn)
	onRecall        func(t *txn, call uint64)
	onGrant         func(*txn)
}

type setup struct {
	shards, searchers int
	budget, slice     int
	memory            int64
}

type shard struct {
	locks    *locktable.Shard
	reporter *edges.Reporter
	branches map[deadlock.TxnID]*locktable.Branch
}

// A link is a feed, and what is under way on it.
type link struct {
	shard, searcher int
	out             *edges.Feed
	in              *search.Feed
	ready, stalled  bool
	reports         []*wire.Report
	orders          []*wire.Order
}

type txn struct {
	id               deadlock.TxnID
	priority, weight int64
	call             uint64 // the latest
	holds, released  bool
	cycle            *deadlock.Error
}

func newRig(t testing.TB, s setup) *rig {
	r := &rig{setup: s, t: t, now: clock.Time(time.Hour), memory: held.NewMemory(cmp.Or(s.memory, 2<<30))}
	r.onStep, r.onVerdict, r.onRecall, r.onGrant = func() {}, func(*txn) {}, func(*txn, uint64) {}, func(*txn) {}
	for range max(s.searchers, 1) {
		r.searchers = append(r.searchers, search.New(search.Config{Slice: s.slice, LegHops: s.slice}))
	}
	for i := range max(s.shards, 1) {
		r.shards = append(r.shards, r.newShard())
		for j := range r.searchers {
			l := &link{shard: i, searcher: j}
			r.connect(l)
			r.links = append(r.links, l)
		}
	}
	return r
}

func (r *rig) newShard() *shard {
	s := &shard{branches: map[deadlock.TxnID]*locktable.Branch{}}
	s.reporter = edges.New(edges.Config{
		Memory: r.memory, Slice: r.slice,
		Branch:  func(id deadlock.TxnID) *locktable.Branch { return s.branches[id] },
		Awaited: func(*locktable.Branch) {},
		Heard:   func(*locktable.Branch) (clock.Time, bool) { return cmp.Or(r.lastHeard, r.now), !r.disconnected },
		Condemn: func(b *locktable.Branch, _ uint64, cycle *wire.Cycle, _ bool) {
			t := r.txns[b.ID.Seq]
			if t.cycle == nil {
				r.victims = append(r.victims, t)
			}
			t.cycle = deadlock.ErrorOf(cycle)
			r.onVerdict(t)
			s.locks.Doom(b, r.now)
		},
		Recall: func(b *locktable.Branch, call uint64) { r.recalls++; r.onRecall(r.txns[b.ID.Seq], call) },
		Pass:   func(w *locktable.Wait) { r.passes++; s.locks.Pass(w) },
		Refuse: func(w *locktable.Wait) {
			r.refused++
			s.locks.Withdraw(w.Branch, w.Holding, w.Call, w.Call, r.now, nil)
		},
	})
	budget := cmp.Or(r.budget, keyspace.LeastBudget)
	s.locks = locktable.NewShard(locktable.Config{
		Held:     held.Config{Memory: r.memory, Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: budget, ExactLimit: 1 << 20} }},
		Observer: s.reporter, Silent: func(*locktable.Branch) bool { return false },
		Done: func(w *locktable.Wait, _ locktable.Result) {
			t := r.txns[w.Branch.ID.Seq]
			t.holds = true
			r.onGrant(t)
		},
		Queuing: func(*locktable.Wait) {}, Wanted: func(*locktable.Branch, locktable.Block) {},
	})
	s.reporter.Follow(s.locks)
	return s
}

func (r *rig) connect(l *link) {
	*l = link{shard: l.shard, searcher: l.searcher}
	l.out = r.shards[l.shard].reporter.Open(func() { l.ready = true })
	l.out.SetFirst(l.searcher == 0)
	l.in = r.searchers[l.searcher].Open(func(o *wire.Order) { l.orders = append(l.orders, o) })
}

func (r *rig) reconnect(l *link) {
	l.out.Close()
	l.in.Close()
	r.connect(l)
	if err := l.in.Receive(&wire.Report{Shard: uint32(l.shard), Epoch: 1}, r.now); err != nil { // as an owner does
		r.t.Fatal(err)
	}
}

// begin returns a transaction that says that it holds locks elsewhere, so that no gate keeps it out.
func (r *rig) begin() *txn {
	t := &txn{id: deadlock.TxnID{Client: 1, Seq: uint64(len(r.txns))}, holds: true}
	r.txns = append(r.txns, t)
	return t
}

func ints(keys ...int) (list []keyspace.Key) {
	for _, k := range keys {
		list = append(list, keyspace.Int(int64(k)))
	}
	return list
}

func keys(mode keyspace.Mode, keys ...int) locktable.Request {
	return locktable.Request{Mode: mode, Keys: ints(keys...)}
}

func write(k ...int) locktable.Request { return keys(keyspace.Exclusive, k...) }
func share(k ...int) locktable.Request { return keys(keyspace.Shared, k...) }

func span(mode keyspace.Mode, lo, hi int) locktable.Request {
	return locktable.Request{Shape: wire.Shape_RANGE, Mode: mode, Keys: ints(lo, hi)}
}

// lock makes a new call, and reports whether it is granted at once.
func (r *rig) lock(t *txn, shard int, req locktable.Request) bool {
	t.call++
	for _, s := range r.shards {
		if b := s.branches[t.id]; b != nil && t.call == 2 && r.lastHeard == 0 {
			s.locks.SetProgress(b, wire.Progress_RUNNING, 0, r.now) // it is no newcomer any more
		}
	}
	return r.part(t, shard, req)
}

// part adds to the latest call.
func (r *rig) part(t *txn, shard int, req locktable.Request) bool {
	s := r.shards[shard]
	b := s.branches[t.id]
	if b == nil {
		if b = s.locks.Begin(); b == nil {
			return false
		}
		b.ID, b.Label, b.Priority, b.Born, s.branches[t.id] = t.id, "test", t.priority, int64(t.id.Seq), b
	}
	if b.Doomed() {
		return false
	}
	req.ID, req.Call, req.Floor, req.Began, req.Holder, req.Weight = t.call, t.call, 1, r.now, t.holds || t.call > 1, t.weight
	granted := s.locks.Lock(b, &req, r.now).Outcome == locktable.Granted
	t.holds = t.holds || granted
	r.onStep()
	return granted
}

// undo takes back some calls, or only some of their keys.
func (r *rig) undo(t *txn, first, last uint64, keys ...int) {
	for _, s := range r.shards {
		if b := s.branches[t.id]; b != nil {
			if keys == nil {
				s.locks.Withdraw(b, nil, first, last, r.now, nil)
			}
			for _, h := range b.Held.Holdings() {
				s.locks.Undo(h, first, last, ints(keys...), r.now)
				r.onStep()
			}
		}
	}
}

func (r *rig) withdraw(t *txn) {
	for _, s := range r.shards {
		if b := s.branches[t.id]; b != nil {
			s.locks.Withdraw(b, nil, 0, math.MaxUint64, r.now, nil)
		}
	}
	r.onStep()
}

func (r *rig) release(t *txn) {
	t.released = true
	for _, s := range r.shards {
		if b := s.branches[t.id]; b != nil {
			s.locks.Release(b, r.now)
			delete(s.branches, t.id)
		}
	}
	r.onStep()
}

func (r *rig) waits(t *txn) (waits []*locktable.Wait) {
	for _, s := range r.shards {
		if b := s.branches[t.id]; b != nil {
			waits = slices.AppendSeq(waits, b.Waits)
		}
	}
	return waits
}

type worker interface {
	Due() clock.Time
	Work(clock.Time)
}

func (r *rig) workers(yield func(worker) bool) {
	for _, s := range r.shards {
		yield(s.locks)
		yield(s.reporter)
	}
	for _, s := range r.searchers {
		yield(s)
	}
}

// work does one slice of each kind that is due, and reports whether there was any.
func (r *rig) work() (did bool) {
	for w := range r.workers {
		if due := w.Due(); due != 0 && due <= r.now {
			w.Work(r.now)
			r.onStep()
			did = true
		}
	}
	return did
}

func (r *rig) pull(l *link) {
	var report *wire.Report
	if report, l.ready = l.out.Next(); report != nil {
		r.sent += len(report.Gone) + len(report.Edges)
		l.reports = append(l.reports, report)
	}
}

func (r *rig) deliverReport(l *link) {
	report := l.reports[0]
	l.reports, report.Shard, report.Epoch = l.reports[1:], uint32(l.shard), 1
	if err := l.in.Receive(report, r.now); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) deliverOrder(l *link) {
	order := l.orders[0]
	l.orders = l.orders[1:]
	if finding := l.out.Obey(order, r.now); finding != nil {
		l.reports = append(l.reports, &wire.Report{Finding: finding})
	}
	r.onStep()
}

// exchange is one round: all work of the instant, then what the owners have to say, and then what the searchers had said before it.
func (r *rig) exchange() (did bool) {
	for r.work() {
		did = true
	}
	return r.carry() || did
}

func (r *rig) carry() (did bool) {
	for _, l := range r.links {
		if l.stalled {
			continue
		}
		for l.ready {
			r.pull(l)
		}
		did = did || len(l.reports)+len(l.orders) > 0
		for len(l.reports) > 0 {
			r.deliverReport(l)
		}
		for len(l.orders) > 0 {
			r.deliverOrder(l)
		}
	}
	return did
}

// run lets time pass, with links that take none.
func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); ; {
		for r.exchange() {
		}
		if r.now == end {
			return
		}
		next := end
		for w := range r.workers {
			if due := w.Due(); due != 0 {
				next = min(next, due)
			}
		}
		r.now = next
	}
}

func (r *rig) wantVictims(want ...*txn) {
	r.t.Helper()
	ids := func(txns []*txn) (list []uint64) {
		for _, t := range txns {
			list = append(list, t.id.Seq)
		}
		slices.Sort(list)
		return list
	}
	if got, want := ids(r.victims), ids(want); !slices.Equal(got, want) {
		r.t.Fatalf("the victims are %v, want %v", got, want)
	}
}

// finish releases all, and checks that nothing is left.
func (r *rig) finish() {
	r.t.Helper()
	for _, t := range r.txns {
		r.release(t)
	}
	for _, l := range r.links {
		l.stalled = false
	}
	r.run(time.Second)
	for _, s := range r.searchers {
		if n := s.Counts().Edges; n != 0 || s.Due() != 0 {
			r.t.Fatalf("a searcher is left with %d edges, and work at %d", n, s.Due())
		}
	}
	for _, s := range r.shards {
		s.locks.Close()
	}
	if n := r.memory.Used(); n != 0 {
		r.t.Fatalf("the reporters are left with %d bytes", n)
	}
}
