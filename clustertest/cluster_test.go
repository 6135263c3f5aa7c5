package clustertest

import (
	"context"
	"errors"
	"log"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// shared is a cluster of real processes for the tests that harm no node. Each takes tables of its own.
var shared *local.Cluster

const sharedBudget = 3

const (
	// patience is how long something that should happen at once may take on a busy machine.
	patience = 10 * time.Second
	// settle is how long a call must stay out to count as waiting. By then every searcher has heard of it.
	settle = 600 * time.Millisecond
)

func TestMain(m *testing.M) {
	localtest.Share(m, &shared, local.Config{Nodes: 3, Budget: sharedBudget})
	if err := goleak.Find(goleak.IgnoreAnyFunction("net/http.(*persistConn).readLoop"), goleak.IgnoreAnyFunction("net/http.(*persistConn).writeLoop")); err != nil {
		log.Fatal(err)
	}
}

var lastTable atomic.Uint64

// newTable returns a table that no other test uses. Consecutive ones live in different shards.
func newTable() rowlock.Table { return rowlock.Table(1000 + lastTable.Add(1)) }

func dial(t testing.TB, cluster *local.Cluster, opts ...rowlock.Option) *rowlock.Client {
	t.Helper()
	c, err := rowlock.Dial(soon(t), cluster.Seeds(), opts...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func soon(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func ints(ns ...int64) []rowlock.Key {
	keys := make([]rowlock.Key, len(ns))
	for i, n := range ns {
		keys[i] = rowlock.Int(n)
	}
	return keys
}

func lock(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, keys ...int64) rowlock.Grant {
	t.Helper()
	grant, err := txn.Lock(soon(t), table, mode, ints(keys...)...)
	if err != nil {
		t.Fatalf("lock %s %v: %v", mode, keys, err)
	}
	return grant
}

func release(t testing.TB, txns ...*rowlock.Txn) {
	t.Helper()
	for _, txn := range txns {
		if err := txn.Release(soon(t)); err != nil {
			t.Fatalf("release: %v", err)
		}
	}
}

// start makes a call in the background.
func start(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, keys ...int64) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := txn.Lock(t.Context(), table, mode, ints(keys...)...)
		outcome <- err
	}()
	return outcome
}

func startRange(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, lo, hi int64) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := txn.LockRange(t.Context(), table, mode, rowlock.Int(lo), rowlock.Int(hi))
		outcome <- err
	}()
	return outcome
}

// wantWaiting fails if any of the calls ends within settle.
func wantWaiting(t testing.TB, calls ...<-chan error) {
	t.Helper()
	time.Sleep(settle)
	for i, call := range calls {
		if len(call) > 0 {
			t.Fatalf("call %d ended with %v, and should be waiting", i, <-call)
		}
	}
}

// wantOutcome fails unless the call ends with want, which is nil for a grant.
func wantOutcome(t testing.TB, call <-chan error, want error) error {
	t.Helper()
	select {
	case err := <-call:
		wantErr(t, err, want)
		return err
	case <-time.After(patience):
		t.Fatalf("the call is still waiting, and should have ended with %v", want)
		return nil
	}
}

func wantErr(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// wantFree and wantHeld ask for each key exclusive, in a transaction of its own.
func wantFree(t testing.TB, c *rowlock.Client, table rowlock.Table, keys ...int64) {
	t.Helper()
	tryEach(t, c, table, keys, nil)
}

func wantHeld(t testing.TB, c *rowlock.Client, table rowlock.Table, keys ...int64) {
	t.Helper()
	tryEach(t, c, table, keys, rowlock.ErrConflict)
}

func tryEach(t testing.TB, c *rowlock.Client, table rowlock.Table, keys []int64, want error) {
	t.Helper()
	for _, k := range keys {
		txn := c.Begin()
		_, err := txn.TryLock(soon(t), table, rowlock.Exclusive, rowlock.Int(k))
		release(t, txn)
		if !errors.Is(err, want) {
			t.Fatalf("trying key %d: got %v, want %v", k, err, want)
		}
	}
}

// total adds up one figure over the nodes.
func total(t testing.TB, cluster *local.Cluster, figure func(api.Stats) int64) (sum int64) {
	t.Helper()
	for _, node := range cluster.Nodes() {
		stats, err := api.Client{}.Stats(soon(t), node.Addr)
		if err != nil {
			t.Fatal(err)
		}
		sum += figure(stats)
	}
	return sum
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for until := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
