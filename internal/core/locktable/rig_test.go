package locktable

import (
	"math"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A rig is one shard with an owner that only keeps count. Its clock moves a microsecond with each request.
type rig struct {
	*Shard
	testing.TB
	memory  *held.Memory
	limits  held.Limits
	clock   clock.Time
	calls   uint64
	granted []*Branch // after a wait
}

type noObserver struct{}

func (noObserver) WaitBegan(*Wait)                    {}
func (noObserver) WaitChanged(*Wait)                  {}
func (noObserver) WaitEnded(*Wait)                    {}
func (noObserver) Gained(*held.Holding, []held.Claim) {}
func (noObserver) Lost(*Branch)                       {}
func (noObserver) Released(*Branch)                   {}

func (noObserver) Follows(keyspace.Table, keyspace.Mode, []keyspace.Key) bool { return false }

// withoutGates is for tests that open thousands of transactions at once.
var withoutGates = Bounds{Permits: 1 << 30, Few: 1 << 30}

func neverSilent(*Branch) bool { return false }

func newRig(tb testing.TB, budget int, memory int64, bounds Bounds) *rig {
	r := &rig{TB: tb, memory: held.NewMemory(memory), limits: held.Limits{Budget: budget}, clock: clock.Time(time.Hour)}
	r.Shard = NewShard(Config{
		Held:   held.Config{Memory: r.memory, Limits: func(keyspace.Table) held.Limits { return r.limits }},
		Bounds: bounds,
		Done: func(w *Wait, res Result) {
			if res.Outcome == Granted {
				r.granted = append(r.granted, w.Branch)
			}
		},
		Observer:   noObserver{},
		Silent:     neverSilent,
		Queuing:    func(*Wait) {},
		Wanted:     func(*Branch, Block) {},
		RecallPart: func(*Branch, uint64, bool) {},
	})
	return r
}

// request is a call whose earlier ones have all returned.
func (r *rig) request(mode keyspace.Mode, keys ...keyspace.Key) Request {
	r.calls++
	r.clock = r.clock.Add(time.Microsecond)
	return Request{ID: r.calls, Call: r.calls, Floor: r.calls, Table: 1, Mode: mode, Keys: keys, Began: r.clock}
}

func (r *rig) lock(b *Branch, mode keyspace.Mode, keys ...keyspace.Key) Result {
	req := r.request(mode, keys...)
	req.Holder = b.Held.Weight() > 0
	return r.Lock(b, &req, r.clock)
}

// lockAs begins a transaction with one request.
func (r *rig) lockAs(want Outcome, req Request) *Branch {
	b := r.Begin()
	r.want(want, r.Lock(b, &req, r.clock))
	return b
}

// open begins a transaction that locks keys exclusive.
func (r *rig) open(want Outcome, keys ...keyspace.Key) *Branch {
	return r.lockAs(want, r.request(keyspace.Exclusive, keys...))
}

func asHolder(req Request) Request {
	req.Holder = true
	return req
}

func asPart(req Request) Request {
	req.Holder, req.EmptyHanded = true, true
	return req
}

func asRange(req Request) Request {
	req.Shape = wire.Shape_RANGE
	return req
}

func inManner(m wire.Manner, req Request) Request {
	req.Manner = m
	return req
}

func (r *rig) want(outcome Outcome, res Result) {
	if res.Outcome != outcome {
		r.Helper()
		r.Fatalf("got %+v, want outcome %d", res, outcome)
	}
}

func (r *rig) finish(b *Branch) {
	r.Release(b, r.clock)
	r.drain()
}

// drain does all that is due now.
func (r *rig) drain() { r.slices() }

// sleep does all that falls due in the given time, each thing when it does.
func (r *rig) sleep(d time.Duration) {
	until := r.clock.Add(d)
	for due := r.Due(); due != 0 && due <= until; due = r.Due() {
		r.clock = max(r.clock, due)
		r.Work(r.clock)
	}
	r.clock = until
}

const lastCall = math.MaxUint64

func ints[N int | int64](numbers ...N) (keys []keyspace.Key) {
	for _, n := range numbers {
		keys = append(keys, keyspace.Int(int64(n)))
	}
	return keys
}

// keysEvery returns every so many numbers from one up to another.
func keysEvery(step, from, to int64) (keys []keyspace.Key) {
	for k := from; k <= to; k += step {
		keys = append(keys, keyspace.Int(k))
	}
	return keys
}

// queueUp has n newcomers wait for key 0, and each for a key of its own: the first for 1, and so on.
func (r *rig) queueUp(n int) (queue []*Branch) {
	for i := range n {
		queue = append(queue, r.open(Waiting, ints(0, 1+i)...))
	}
	return queue
}

// waitMany has one transaction wait with n calls, each for its own key of one holder.
func (r *rig) waitMany(n int64) (holder, waiter *Branch) {
	holder, waiter = r.open(Granted, keysEvery(1, 1, n)...), r.Begin()
	for k := range n {
		req := asHolder(r.request(keyspace.Exclusive, ints(1+k)...))
		req.Floor = 1
		r.want(Waiting, r.Lock(waiter, &req, r.clock))
	}
	return holder, waiter
}

// slices counts the slices that Work takes to do all that is due now.
func (r *rig) slices() (n int) {
	for due := r.Due(); due != 0 && due <= r.clock; due, n = r.Due(), n+1 {
		r.Work(r.clock)
	}
	return n
}

func (r *rig) say(b *Branch, p wire.Progress) { r.SetProgress(b, p, 0, r.clock) }
