package driver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/callers/callerstest"
	"rowlock/internal/node/server"
)

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(4) // enough for two drivers
	goleak.VerifyTestMain(m)
}

// A node is a lock server and its port.
type node struct {
	*server.Server
	port net.Listener
}

func (n node) Close() {
	n.port.Close()
	n.Server.Close()
}

// startNode starts a node of a cluster with one shard. It owns that unless elsewhere names the node that does.
func startNode(t *testing.T, cluster, addr, elsewhere string) (node, string) {
	srv := server.New(server.Config{Cluster: cluster, Shards: 1, LockMemory: 64 << 20})
	t.Cleanup(srv.Close)
	l, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	callerstest.ServeLinks(t, l, 64<<20, srv.Serve)
	srv.SetLease(clock.Now().Add(time.Hour))
	if elsewhere != "" {
		srv.SetRoutes([]server.Route{{Shard: 0, Epoch: 1, Addr: elsewhere}})
	} else if err := srv.Open(0, 1, false); err != nil {
		t.Fatal(err)
	}
	return node{srv, l}, l.Addr().String()
}

func startPool(t *testing.T, seed string) *Pool {
	p, err := Start(t.Context(), Config{Seeds: []string{seed}, Lease: time.Minute, Ended: func(*holder.Txn) {}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

// saturate keeps the first driver at work until the pool uses another, which it returns.
func saturate(t *testing.T, p *Pool) *Driver {
	first := p.Pick(0, clock.Now())
	for began := time.Now(); time.Since(began) < 20*time.Second; {
		first.With(func(*holder.Holder, clock.Time) { time.Sleep(time.Millisecond) })
		if d := p.Pick(1, clock.Now()); d != first {
			return d
		}
	}
	t.Fatal("the pool never used a second driver")
	return nil
}

var lastSeq atomic.Uint64

// tryLock begins a transaction, and leaves it open.
func tryLock(ctx context.Context, d *Driver, key int64) error {
	c := NewCall()
	defer c.Free()
	if err := c.SetLock(d.Shards(), 0, keyspace.Exclusive, true, []keyspace.Key{keyspace.Int(key)}); err != nil {
		return err
	}
	return d.Do(ctx, &holder.Txn{Seq: lastSeq.Add(1)}, c)
}

func TestPoolGrowsAndShrinks(t *testing.T) {
	owner, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	seed, seedAddr := startNode(t, "ours/1", "127.0.0.1:0", addr)
	p := startPool(t, seedAddr)
	first := p.Pick(0, clock.Now())
	if err := tryLock(t.Context(), first, 1); err != nil {
		t.Fatal(err)
	}
	seed.Close() // so the second driver has only the first one's word for where the shard is

	second := saturate(t, p)
	if err := tryLock(t.Context(), second, 1); !errors.Is(err, holder.ErrConflict) {
		t.Errorf("the second driver asked for the first one's key, and got %v", err)
	}
	if err := tryLock(t.Context(), second, 2); err != nil {
		t.Fatal(err)
	}

	time.Sleep(3 * reviewEvery)
	if p.Pick(1, clock.Now()) != first {
		t.Error("an idle pool still uses its second driver")
	}
	if err := tryLock(t.Context(), first, 2); !errors.Is(err, holder.ErrConflict) {
		t.Errorf("a driver that went out of use lost its lock: %v", err)
	}
	p.Close()
	if owner.Stats().Txns != 0 {
		t.Errorf("Close left %d transactions", owner.Stats().Txns)
	}
}

func TestAPoolGrowsSoonerOnlyIfItsDriversWouldStillFillTheirPackets(t *testing.T) {
	for _, tc := range []struct {
		busyCores float64
		pending   int64
		want      int
	}{{0.4, 100_000, 1}, {0.7, 10, 1}, {0.7, 2*crowd - 1, 1}, {0.7, 2 * crowd, 2}, {0.9, 10, 2}, {2.1, 4 * crowd, 4}, {2.1, 100_000, 5}} {
		if got := driversFor(tc.busyCores, tc.pending); got != tc.want {
			t.Errorf("%+v: %d drivers", tc, got)
		}
	}
}

func TestNewDriverStaysWithTheCluster(t *testing.T) {
	ours, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	p := startPool(t, addr)
	ours.Close()
	startNode(t, "ours/founded-anew", addr, "")

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := tryLock(ctx, saturate(t, p), 1); err == nil {
		t.Error("the second driver locked a key in another cluster")
	}
}

func TestThePoolsDriversShareOneRation(t *testing.T) {
	_, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	p := startPool(t, addr)
	key, taken := int64(0), []int{0, 0}
	for i, d := range []*Driver{p.Pick(0, clock.Now()), saturate(t, p)} {
		if err := tryLock(t.Context(), d, int64(-1-i)); err != nil { // it connects while there is room
			t.Fatal(err)
		}
	}
	for i, d := range p.all {
		for key++; tryLock(t.Context(), d, key) == nil; key++ {
			taken[i]++
		}
	}
	if taken[0] < 1000 || taken[1] > 1 {
		t.Errorf("the drivers opened %v transactions", taken)
	}
	if err := tryLock(t.Context(), startPool(t, addr).Pick(0, clock.Now()), 0); err != nil {
		t.Errorf("another client got %v", err)
	}
}

// lockInBulk has txn lock a thousand more keys.
func lockInBulk(t *testing.T, d *Driver, txn *holder.Txn, next *int64) {
	keys := make([]keyspace.Key, 1000)
	for i := range keys {
		*next++
		keys[i] = keyspace.Int(*next)
	}
	c := NewCall()
	defer c.Free()
	if err := cmp.Or(c.SetLock(d.Shards(), 0, keyspace.Exclusive, true, keys), d.Do(t.Context(), txn, c)); err != nil {
		t.Fatal(err)
	}
}

func TestShortTransactionsKeepAwayFromASettlementsDriver(t *testing.T) {
	_, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	p := startPool(t, addr)
	first, begun := p.Pick(0, clock.Now()), uint64(0)
	// pickAfter has a review follow a time in which so many transactions have begun, and the drivers have had little to do.
	pickAfter := func(transactions uint64, now clock.Time) *Driver {
		for _, d := range p.all {
			d.worked.Store(0)
		}
		begun, p.reviewed = begun+transactions, now.Add(-reviewEvery)
		p.nextReview.Store(0)
		return p.Pick(begun, now)
	}
	settlement, key := &holder.Txn{Seq: lastSeq.Add(1)}, int64(0)
	for key < settlementKeys {
		lockInBulk(t, first, settlement, &key)
	}
	if pickAfter(100, clock.Now()) != first {
		t.Error("a few large calls count as a settlement")
	}
	now := clock.Now()
	lockInBulk(t, first, settlement, &key)
	if pickAfter(1, now) != first {
		t.Error("a client with few other transactions has taken another driver")
	}
	second := pickAfter(100, now)
	if second == first || p.Pick(begun+1, now) != second {
		t.Fatal("a short transaction shares the settlement's links")
	}
	if err := tryLock(t.Context(), second, 1); !errors.Is(err, holder.ErrConflict) {
		t.Errorf("the second driver asked for the settlement's key, and got %v", err)
	}

	for other, from := (&holder.Txn{Seq: lastSeq.Add(1)}), key; key <= from+settlementKeys; {
		lockInBulk(t, second, other, &key)
	}
	if pickAfter(100, now); len(p.all) > runtime.GOMAXPROCS(0)/2 {
		t.Errorf("settlements have made the pool grow to %d drivers", len(p.all))
	}
	if pickAfter(100, clock.Now().Add(settlementPause)) != first {
		t.Error("the pool does not go back to its first driver")
	}
}
