package owner

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A racer is a client on a thread of its own. It judges its replies in their order, as a real one does.
type racer struct {
	mu     sync.Mutex
	epochs [raceShards]uint64 // those that it has been told are served
	trust  int64
	locked map[uint64]shardEpoch // where each transaction sent its LOCK
	left   map[shardEpoch]int64  // the trust when LEFT came
	t      *testing.T
}

type shardEpoch struct {
	shard uint32
	epoch uint64
}

// trustIn is the trust in a transaction's locks. What comes after LEFT is for the other shards, since a racer sends no RESUME.
func (c *racer) trustIn(txn uint64) int64 {
	if trust, left := c.left[c.locked[txn]]; left {
		return trust
	}
	return c.trust
}

const raceShards = 3

func (c *racer) Send(r *wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, route := range r.Routes {
		if route.ServedHere {
			c.epochs[route.Shard] = route.Epoch
		}
	}
	switch r.Kind {
	case wire.Kind_LEFT:
		if c.epochs[r.Shard] != r.Epoch {
			c.t.Errorf("LEFT names epoch %d, and the last that was announced is %d", r.Epoch, c.epochs[r.Shard])
		}
		c.epochs[r.Shard], c.left[shardEpoch{r.Shard, r.Epoch}] = 0, c.trust
	case wire.Kind_VICTIM:
		if trust := c.trustIn(r.Txn); r.Deadline < trust {
			c.t.Errorf("a deadline is %d ns before a trust that came earlier", trust-r.Deadline)
		}
	}
	c.trust = max(c.trust, r.Trust)
}

func (c *racer) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	wire.Expand(stamp, answers, c.Send)
}
func (c *racer) Close() {}

// Clients lock, wait, reconnect and fall silent, while shards are frozen and dropped, transactions killed and the node surveyed.
// A clock that jumps ends leases in the middle of all that. It is for the race detector, and for the order of notices.
func TestManyThreadsKeepNoticesInOrderAndLeaveNothing(t *testing.T) {
	var ticks atomic.Int64
	now := func() clock.Time { return clock.Time(time.Hour).Add(time.Duration(ticks.Add(1)) * 2 * ms) }
	r := newRig(t, Config{Shards: raceShards, Slice: 2, IdleLimit: time.Second, Between: now})
	r.SetLease(now().Add(1000*time.Hour), now())
	var clients, others sync.WaitGroup
	var done atomic.Bool
	const racers, txns = 6, 3000
	var latest [racers]atomic.Uint64
	for number := range racers {
		clients.Go(func() { race(t, r.Owner, number, txns, &latest[number], now) })
	}
	repeat := func(f func()) {
		others.Go(func() {
			for ; !done.Load(); time.Sleep(50 * time.Microsecond) {
				f()
			}
		})
	}
	repeat(func() {
		for due := r.Due(); due <= now() && !done.Load(); due = r.Due() {
			r.Work(now())
		}
	})
	repeat(func() {
		number := rand.IntN(racers)
		r.Kill((&peer{number: number}).id(latest[number].Load()), "why", now())
	})
	repeat(func() {
		for v := (&Survey{Holdings: true, Waits: true}); r.Survey(v, now()); {
		}
		r.Stats(now())
	})
	repeat(func() {
		shard, inherit := rand.IntN(raceShards), rand.IntN(4) > 0
		r.epochs[shard]++
		if err := r.Freeze(shard, now()); err != nil || r.Open(shard, r.epochs[shard], inherit, now()) != nil {
			t.Error("a move failed")
		}
	})
	clients.Wait()
	done.Store(true)
	others.Wait()
	if stats := r.Stats(now()); stats.Calls < racers*txns/10 {
		t.Errorf("too little has happened: %+v", stats.Counts)
	}
	r.now = now()
	r.wantNothingLeft()
}

func race(t *testing.T, o *Owner, number, txns int, latest *atomic.Uint64, now func() clock.Time) {
	var c *racer
	var ss *Session
	send := func(r *wire.Request) {
		c.mu.Lock()
		r.Epoch = c.epochs[r.Shard]
		if r.Op == wire.Op_LOCK {
			c.locked[r.Txn] = shardEpoch{r.Shard, r.Epoch}
		}
		c.mu.Unlock()
		r.Sent = int64(now())
		o.Receive(ss, r, now())
	}
	for txn := range uint64(txns) {
		if ss == nil || !ss.Open() || rand.IntN(50) == 0 {
			c = &racer{t: t, locked: map[uint64]shardEpoch{}, left: map[shardEpoch]int64{}}
			ss = NewSession(c)
			ss.Footprint = 1000
			send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(number), Generation: 1 + txn, LeaseNs: int64(wire.MinLease)}})
		}
		latest.Store(txn)
		shard := rand.Uint32N(raceShards)
		send(with(lockOf(txn, 1, rand.Int64N(8)), func(q *wire.Request) { q.Shard, q.Table = shard, uint64(shard) }))
		if rand.IntN(20) > 0 {
			send(with(releaseOf(txn), func(q *wire.Request) { q.Shard = shard }))
		}
	}
	o.Disconnect(ss)
}
