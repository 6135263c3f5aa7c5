package clustertest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func share(t testing.TB, c *rowlock.Client, opts ...rowlock.TxnOption) (*rowlock.Txn, string) {
	t.Helper()
	txn, token, err := c.BeginShared(soon(t), opts...)
	if err != nil {
		t.Fatal(err)
	}
	return txn, token
}

func join(t testing.TB, c *rowlock.Client, token string) *rowlock.Txn {
	t.Helper()
	txn, err := c.Join(soon(t), token)
	if err != nil {
		t.Fatal(err)
	}
	return txn
}

func wantEnded(t testing.TB, txn *rowlock.Txn, want error) {
	t.Helper()
	select {
	case <-txn.Done():
		wantErr(t, txn.Err(), want)
	case <-time.After(patience):
		t.Fatalf("the transaction goes on, with Err = %v", txn.Err())
	}
}

func TestWorkersAreOneTransaction(t *testing.T) {
	t.Parallel()
	rival, table := dial(t, shared), newTable()
	creator, token := share(t, dial(t, shared), rowlock.WithLabel("update"))
	var workers []*rowlock.Txn
	for i := range int64(sharedBudget + 1) {
		w := join(t, dial(t, shared), token)
		if w.ID() != creator.ID() {
			t.Fatalf("a worker is %v, and its creator %v", w.ID(), creator.ID())
		}
		lock(t, w, table, x, 0) // which they all have
		if g := lock(t, w, table, x, 10*i); (len(g.Ranges) > 0) != (i == sharedBudget) || g.Fence == 0 || g.Cluster == "" || g.Budget != sharedBudget {
			t.Fatalf("with %d keys under one budget of %d, a worker gets %+v", i+1, sharedBudget, g)
		}
		workers = append(workers, w)
	}
	release(t, workers...)
	wantEnded(t, workers[0], rowlock.ErrInvalid)
	release(t, workers...)
	wantHeld(t, rival, table, 0, 5, 30)

	other := rival.Begin()
	_, err := other.TryLock(soon(t), table, x, rowlock.Int(10))
	if b, _ := errors.AsType[*rowlock.BlockedError](err); b == nil || b.Holder != creator.ID() || b.Label != "update" {
		t.Fatalf("a rival gets %v", err)
	}
	wantErr(t, creator.Validate(soon(t)), nil)
	release(t, other, creator, creator)
	wantFree(t, rival, table, 0, 5, 30)
	_, err = rival.Join(soon(t), token)
	wantErr(t, err, rowlock.ErrAborted)
}

// One worker holds, another waits, and a rival stands between them. As two transactions they would wait for ever, unseen.
func TestACycleThroughTwoWorkersIsBroken(t *testing.T) {
	t.Parallel()
	a, b := newTable(), newTable()
	creator, token := share(t, dial(t, shared), rowlock.WithPriority(-1))
	holder, waiter, rival := join(t, dial(t, shared), token), join(t, dial(t, shared), token), dial(t, shared).Begin()
	lock(t, holder, a, x, 1)
	lock(t, rival, b, x, 1)
	rivals := start(t, rival, a, x, 1)
	err := wantOutcome(t, start(t, waiter, b, x, 1), rowlock.ErrDeadlock)
	if d, _ := errors.AsType[*rowlock.DeadlockError](err); d == nil || d.Length != 2 || d.Cycle[0].Waiter != creator.ID() || d.Cycle[0].Holder != rival.ID() {
		t.Fatalf("the victim gets %v", err)
	}
	wantErr(t, waiter.Err(), rowlock.ErrAborted)
	for _, member := range []*rowlock.Txn{waiter, holder, creator} {
		wantEnded(t, member, rowlock.ErrDeadlock)
	}
	wantOutcome(t, rivals, nil)
	release(t, rival)
}

func TestSharedCallsAnswerAsOthersDo(t *testing.T) {
	t.Parallel()
	c, table, second, spread := dial(t, shared), newTable(), newTable(), rowlock.Sharded(uint64(newTable()))
	creator, token := share(t, c)
	w, rival, ctx := join(t, c, token), c.Begin(rowlock.WithLabel("rival")), soon(t)
	lock(t, rival, table, x, 2)
	wantBlocked := func(err, kind error) {
		t.Helper()
		if b, _ := errors.AsType[*rowlock.BlockedError](err); b == nil || b.Err != kind || b.Holder != rival.ID() || b.Label != "rival" || b.Key != rowlock.Int(2) || b.Table != table || b.Mode != x {
			t.Fatalf("got %v, want %v with the blocker", err, kind)
		}
	}
	_, err := w.TryLock(ctx, table, x, ints(1, 2)...)
	wantBlocked(err, rowlock.ErrConflict)
	_, err = w.TryLockRange(ctx, table, x, rowlock.Int(2), rowlock.Int(9))
	wantBlocked(err, rowlock.ErrConflict)
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	_, err = w.Lock(brief, table, x, ints(1, 2)...)
	wantBlocked(err, context.DeadlineExceeded)
	w.SetLockTimeout(50 * time.Millisecond)
	_, err = w.Lock(ctx, table, x, ints(1, 2)...)
	wantBlocked(err, rowlock.ErrTimeout)
	w.SetLockTimeout(0)
	cancelled, cancel := context.WithCancel(ctx)
	time.AfterFunc(50*time.Millisecond, cancel)
	_, err = w.Lock(cancelled, table, x, ints(1, 2)...)
	wantErr(t, err, context.Canceled)
	wantFree(t, c, table, 1)

	if picked, _, err := w.LockAvailable(ctx, table, x, 2, ints(2, 4, 3, 1)...); err != nil || !slices.Equal(picked, ints(4, 3)) {
		t.Fatalf("picked %v: %v", picked, err)
	}
	long := rowlock.Bytes([]byte(strings.Repeat("k", 4096)))
	grants, err := w.LockAll(ctx, rowlock.Request{Table: second, Mode: rowlock.KeyShare, Keys: []rowlock.Key{long, rowlock.Bytes(nil)}},
		rowlock.Request{Table: spread, Mode: rowlock.Increment, Keys: ints(1, 2, 3)})
	if err != nil || grants[0].Entries != 2 || grants[1].FenceOf(rowlock.Int(1)) == 0 || grants[1].FenceOf(rowlock.Int(3)) == 0 {
		t.Fatalf("got %+v: %v", grants, err)
	}
	if g, err := w.LockPrefix(ctx, newTable(), rowlock.NoKeyUpdate, []byte("ab")); err != nil || len(g.Ranges) != 1 || g.RangeModes[0] != rowlock.NoKeyUpdate {
		t.Fatalf("got %+v: %v", g, err)
	}
	_, err = w.LockTable(ctx, spread, x)
	wantErr(t, err, nil)
	wantHeld(t, c, spread, 77)

	many := make([]int64, 140_000)
	for i := range many {
		many[i] = int64(i)
	}
	big := newTable()
	_, err = w.Lock(ctx, big, x, ints(many...)...)
	wantErr(t, err, rowlock.ErrLimit)
	lock(t, w, big, x, many[:130_000]...)
	_, tooLong := w.Lock(ctx, table, x, rowlock.Bytes(make([]byte, 4097)))
	_, noMode := w.Lock(ctx, table, 9, rowlock.Int(1))
	_, inverted := w.LockRange(ctx, table, x, rowlock.Int(9), rowlock.Int(8))
	_, noToken := c.Join(ctx, "nonsense")
	for _, err := range []error{tooLong, noMode, inverted, noToken,
		w.RollbackTo(ctx, w.Savepoint()), w.Unlock(ctx, w.Savepoint(), table, rowlock.Int(3)), w.Prepare(ctx, "by a worker")} {
		wantErr(t, err, rowlock.ErrInvalid)
	}

	waiting := start(t, w, table, x, 2)
	wantWaiting(t, waiting)
	release(t, w)
	wantOutcome(t, waiting, rowlock.ErrInvalid)
	release(t, rival)
	wantFree(t, c, table, 2)
	wantHeld(t, c, table, 3, 4)
	release(t, creator)
}

func TestACreatorsRollbackEndsOnlyTheWorkersThatItRobs(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(*rowlock.Txn, rowlock.Savepoint, rowlock.Table) error{
		"RollbackTo": func(txn *rowlock.Txn, sp rowlock.Savepoint, _ rowlock.Table) error {
			return txn.RollbackTo(soon(t), sp)
		},
		"Unlock": func(txn *rowlock.Txn, sp rowlock.Savepoint, table rowlock.Table) error {
			return txn.Unlock(soon(t), sp, table, rowlock.Int(2))
		},
	} {
		c, table, wire := dial(t, shared), newTable(), new(cable)
		creator, token := share(t, c)
		early, late := join(t, c, token), join(t, dial(t, shared, wire.option()), token)
		lock(t, early, table, x, 1)
		sp := creator.Savepoint()
		lock(t, late, table, x, 2)
		wire.set(true) // so that it hears of nothing
		wantErr(t, undo(creator, sp, table), nil)
		if late.Err() == nil {
			t.Fatalf("after %s, a worker trusts a lock that is free", name)
		}
		wantFree(t, c, table, 2)
		wantErr(t, early.Validate(soon(t)), nil)
		wantHeld(t, c, table, 1)
		wire.set(false)
		wantEnded(t, late, rowlock.ErrAborted)
		wantErr(t, late.Release(soon(t)), rowlock.ErrAborted)
		release(t, early, creator)
	}
}

func TestMembersRideOutABreak(t *testing.T) {
	t.Parallel()
	wire, c, table := new(cable), dial(t, shared), newTable()
	broken := dial(t, shared, wire.option(), rowlock.WithLease(patience))
	creator, token := share(t, broken)
	w, rival := join(t, broken, token), c.Begin()
	lock(t, rival, table, x, 1)
	before := start(t, w, table, x, 1)
	wantWaiting(t, before)
	wire.set(true)
	during := start(t, creator, table, x, 2)
	release(t, rival)
	wantWaiting(t, before, during)
	wantErr(t, w.Err(), rowlock.ErrUnavailable)
	wire.set(false)
	wantOutcome(t, before, nil)
	wantOutcome(t, during, nil)
	wantErr(t, w.Validate(soon(t)), nil)
	release(t, w, creator)
	wantFree(t, c, table, 1, 2)
}

// Unless its client holds it back, a surge stands in the stream ahead of the releases, and outlasts its cause.
func TestASurgeOfSharedTransactionsWaitsInItsClient(t *testing.T) {
	t.Parallel()
	const burst, beyond = 200, 50
	wire := new(cable)
	c := dial(t, shared, wire.option(), rowlock.WithLease(patience), rowlock.WithBurst(burst))
	earlier, token := share(t, c)
	wire.set(true)
	ctx, outcomes := soon(t), make(chan error, burst+beyond)
	for range cap(outcomes) {
		go func() {
			txn, _, err := c.BeginShared(ctx)
			if err == nil {
				err = txn.Release(ctx)
			}
			outcomes <- err
		}()
	}
	for range beyond {
		wantErr(t, <-outcomes, rowlock.ErrFull)
	}
	wire.set(false)
	release(t, join(t, c, token), earlier)
	for range burst {
		wantErr(t, <-outcomes, nil)
	}
}

// With no lock yet, no owner bounds the promise. A longer one would hold back the first grant, with its keys taken.
func TestACreatorIsPromisedNoMoreThanAnOwnerHasLeft(t *testing.T) {
	t.Parallel()
	creator, _ := share(t, dial(t, shared))
	wantErr(t, creator.Validate(soon(t)), nil)
	if until, _ := creator.HeldUntil(); time.Until(until) > 500*time.Millisecond {
		t.Errorf("it is promised %v", time.Until(until))
	}
	release(t, creator)
}

func TestClosingAClientLeavesOrEnds(t *testing.T) {
	t.Parallel()
	first, second, c, table := dial(t, shared, rowlock.WithLease(time.Hour)), dial(t, shared), dial(t, shared), newTable()
	creator, token := share(t, first)
	closed, open := join(t, second, token), join(t, c, token)
	lock(t, closed, table, x, 1)
	second.Close()
	wantEnded(t, closed, rowlock.ErrAborted)
	wantErr(t, creator.Validate(soon(t)), nil)
	wantHeld(t, c, table, 1)
	first.Close()
	rival := c.Begin()
	lock(t, rival, table, x, 1)
	if open.Err() == nil {
		t.Fatal("a worker trusts a rival's lock")
	}
	wantEnded(t, open, rowlock.ErrAborted)
	release(t, rival)
	_, _, err := first.BeginShared(soon(t))
	wantErr(t, err, rowlock.ErrAborted)
}

func TestASharedTransactionYieldsAndRetries(t *testing.T) {
	t.Parallel()
	c, accounts, entries := dial(t, shared), newTable(), newTable()
	settlement, payment := c.Begin(), c.Begin()
	lock(t, settlement, entries, x, 1, 2, 3, 4)
	creator, token := share(t, c, rowlock.WithYield(true))
	w := join(t, c, token)
	lock(t, creator, accounts, x, 1)
	paying := start(t, payment, accounts, x, 1)
	if y, _ := errors.AsType[*rowlock.YieldError](wantOutcome(t, start(t, w, entries, x, 2), rowlock.ErrYield)); y == nil || y.Stuck.Holder != settlement.ID() {
		t.Fatalf("it yields to %v", y)
	}
	release(t, w, creator)
	wantOutcome(t, paying, nil)
	retry, _ := share(t, c, rowlock.WithRetryOf(creator))
	turn := make(chan error, 1)
	go func() { turn <- retry.AwaitTurn(t.Context()) }()
	wantWaiting(t, turn)
	release(t, settlement, payment)
	wantOutcome(t, turn, nil)
	release(t, retry)
}

func TestAPreparedSharedTransactionOutlivesItsNode(t *testing.T) {
	t.Parallel()
	cluster, table := localtest.Start(t, local.Config{Nodes: 3}), newTable()
	c := dial(t, cluster)
	creator, token := share(t, c)
	w := join(t, dial(t, cluster, rowlock.WithLease(time.Hour)), token)
	lock(t, w, table, x, 1)
	wantErr(t, creator.Prepare(soon(t), "joint"), nil)
	wantErr(t, cluster.Kill(nodeOf(cluster, token)), nil)
	wantEnded(t, w, rowlock.ErrAborted)
	heir, err := c.Attach(soon(t), "joint")
	if wantErr(t, err, nil); heir.ID() != creator.ID() {
		t.Fatalf("attached %v, and not %v", heir.ID(), creator.ID())
	}
	wantHeld(t, c, table, 1)
	next, _ := share(t, c) // at another node
	release(t, heir, next)
}

func nodeOf(cluster *local.Cluster, token string) int {
	return slices.IndexFunc(cluster.Seeds(), func(addr string) bool { return strings.HasPrefix(token, addr+"/") })
}

func TestATokenLetsInOnlyItsCreatorsCertificate(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1, TLS: true})
	as := func(name string) *rowlock.Client { return dial(t, cluster, rowlock.WithCerts(cluster.Certs(name))) }
	creator, token := share(t, as("client"))
	w := join(t, as("client"), token)
	lock(t, w, newTable(), x, 1)
	_, err := as("admin").Join(soon(t), token)
	wantErr(t, err, rowlock.ErrAborted)
	_, err = dial(t, shared).Join(soon(t), token) // without TLS
	wantErr(t, err, rowlock.ErrUnavailable)
	_, err = as("client").Join(soon(t), token+"A")
	wantErr(t, err, rowlock.ErrAborted)
	release(t, w, creator)

	plain, token := share(t, dial(t, shared))
	_, err = dial(t, localtest.Start(t, local.Config{Nodes: 1})).Join(soon(t), token) // of another cluster
	wantErr(t, err, rowlock.ErrInvalid)
	release(t, plain)
}

// BenchmarkShared has so many workers lock so many keys a call, all in one transaction.
func BenchmarkShared(b *testing.B) {
	for _, size := range []struct {
		name           string
		workers, batch int
	}{{"1x1", 1, 1}, {"4x1", 4, 1}, {"4x1000", 4, 1000}} {
		for _, isShared := range []bool{false, true} {
			b.Run(size.name+map[bool]string{false: "/direct", true: "/shared"}[isShared], func(b *testing.B) {
				c, table := dial(b, shared), newTable()
				members := slices.Repeat([]*rowlock.Txn{c.Begin()}, size.workers+1)
				if isShared {
					var token string
					members[size.workers], token = share(b, c)
					for i := range size.workers {
						members[i] = join(b, dial(b, shared), token)
					}
				}
				b.ResetTimer()
				var all sync.WaitGroup
				for i, txn := range members[:size.workers] {
					all.Go(func() {
						keys := make([]rowlock.Key, size.batch)
						for n := i; n < b.N; n += size.workers {
							for k := range keys {
								keys[k] = rowlock.Int(int64(n*size.batch + k))
							}
							if _, err := txn.Lock(context.Background(), table, x, keys...); err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				all.Wait()
				release(b, members...)
			})
		}
	}
}

// BenchmarkSharedLife is a whole transaction: begin, join, lock, leave and release.
func BenchmarkSharedLife(b *testing.B) {
	first, second, table := dial(b, shared), dial(b, shared), newTable()
	for b.Loop() {
		creator, token := share(b, first)
		w := join(b, second, token)
		lock(b, w, table, x, 1)
		release(b, w, creator)
	}
}
