package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestACallerYieldsAndItsRetryAwaitsTheObstacle(t *testing.T) {
	t.Parallel()
	locks, c, accounts, entries := sharedLocks(t), native(t, shared), newTable(), newTable()
	settlement, payment := c.Begin(), c.Begin(rowlock.WithLabel("payment"))
	must(settlement.Lock(soon(t), rowlock.Table(entries), rowlock.Exclusive, rowlock.Int(500)))(t)
	refund := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Label: "refund", MayYield: true}))(t)
	must(locks.Lock(soon(t), exclusive(refund.Txn, accounts, 42)))(t)
	paid := rival(t, payment, accounts, 42)

	_, err := locks.Lock(soon(t), exclusive(refund.Txn, entries, 500))
	wantCode(t, err, connect.CodeFailedPrecondition)
	failure, _ := errors.AsType[*connect.Error](err)
	if len(failure.Details()) != 1 {
		t.Fatalf("%v has %d details", err, len(failure.Details()))
	}
	y := must(failure.Details()[0].Value())(t).(*pb.Yield)
	if s, h := y.Stuck, y.HeldUp; s.Waiter != refund.Id || s.Holder != settlement.ID().String() || s.Table != entries || s.Keys.Lo.GetInt() != 500 ||
		int(y.Shard) != rowlock.Table(entries).Shard(c.Shards()) ||
		h.Waiter != payment.ID().String() || h.Label != "payment" || h.Holder != refund.Id || h.Table != accounts || h.Keys.Lo.GetInt() != 42 {
		t.Fatalf("it was told %v", y)
	}
	must(locks.Validate(soon(t), &pb.ValidateRequest{Txn: refund.Txn}))(t) // it is not aborted
	for range 2 {
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: refund.Txn}))(t)
	}
	wantCode(t, second(locks.Lock(soon(t), exclusive(refund.Txn, accounts, 42))), connect.CodeInvalidArgument)
	paid()
	must(0, payment.Release(soon(t)))(t)

	// The account is free. A retry waits all the same, and so does the retry of one that gave up waiting.
	hasty := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, RetryOf: refund.Txn, LockTimeoutMs: 50}))(t).Txn
	wantCode(t, second(locks.Lock(soon(t), exclusive(hasty, accounts, 42))), connect.CodeDeadlineExceeded)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: hasty}))(t)
	retry := must(locks.Begin(soon(t), &pb.BeginRequest{RetryOf: hasty, MayYield: true}))(t).Txn
	granted := make(chan error, 1)
	go func() { granted <- second(locks.Lock(t.Context(), exclusive(retry, accounts, 42))) }()
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(100 * time.Millisecond) { // longer than its lease
		renewal := must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{retry}}))(t).Renewals[0]
		if renewal.Ended != "" || len(granted) > 0 || held(t, c, accounts, 42) {
			t.Fatalf("the retry does not wait, holding nothing: %v", renewal)
		}
	}
	must(0, settlement.Release(soon(t)))(t)
	must(0, <-granted)(t)
	must(locks.Lock(soon(t), exclusive(retry, entries, 500)))(t)
}

func TestALockOfNoKeysAwaitsTheObstacleUnderItsOwnTimeout(t *testing.T) {
	t.Parallel()
	locks, c, accounts, entries := sharedLocks(t), native(t, shared), newTable(), newTable()
	settlement, payment, long := c.Begin(), c.Begin(), bytes.Repeat([]byte{7}, 4096)
	must(settlement.Lock(soon(t), rowlock.Table(entries), rowlock.Exclusive, rowlock.Bytes(long)))(t)
	refund := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, MayYield: true}))(t).Txn
	must(locks.Lock(soon(t), exclusive(refund, accounts, 42)))(t)
	paid := rival(t, payment, accounts, 42)
	stuck := exclusive(refund, entries)
	stuck.Keys = []*pb.Key{{Bytes: long}}
	failure, _ := errors.AsType[*connect.Error](second(locks.Lock(soon(t), stuck)))
	if y := must(failure.Details()[0].Value())(t).(*pb.Yield); !bytes.Equal(y.Stuck.Keys.Hi.Bytes, long[:1024]) {
		t.Errorf("the status shows a key of %d bytes", len(y.Stuck.Keys.Hi.Bytes))
	}
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: refund}))(t)
	paid()

	next := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, RetryOf: refund, LockTimeoutMs: minute}))(t).Txn
	hasty := exclusive(next, entries)
	hasty.LockTimeoutMs = 50
	if _, err := locks.Lock(soon(t), hasty); err == nil || !strings.Contains(err.Error(), rowlock.ErrTimeout.Error()) {
		t.Fatalf("the wait ended with %v", err)
	}
	must(0, settlement.Release(soon(t)))(t)
	must(locks.Lock(soon(t), exclusive(next, entries)))(t)
	must(0, payment.Release(soon(t)))(t)
}

func TestACallerYieldsOnlyIfItAskedTo(t *testing.T) {
	t.Parallel()
	locks, c, accounts, entries := sharedLocks(t), native(t, shared), newTable(), newTable()
	must(c.Begin().Lock(soon(t), rowlock.Table(entries), rowlock.Exclusive, rowlock.Int(500)))(t)
	txn := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, LockTimeoutMs: 1500}))(t).Txn
	must(locks.Lock(soon(t), exclusive(txn, accounts, 42)))(t)
	paid := rival(t, c.Begin(), accounts, 42)
	wantCode(t, second(locks.Lock(soon(t), exclusive(txn, entries, 500))), connect.CodeDeadlineExceeded)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
	paid()
}

// Its FAILED_PRECONDITION would say that another has the key. Here the key is free, and its owner has just died.
func TestACallWithNoWaitIsNeverAskedToYield(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	const accounts = 1
	here, entries := ownerOf(t, cluster, accounts), uint64(2)
	for ownerOf(t, cluster, entries) == here {
		entries++
	}
	locks := locksAt(t, cluster.Nodes()[here].HTTP)
	txn := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, MayYield: true}))(t).Txn
	must(locks.Lock(soon(t), exclusive(txn, accounts, 42)))(t)
	paid := rival(t, native(t, cluster).Begin(), accounts, 42)

	must(0, cluster.Kill(ownerOf(t, cluster, entries)))(t)
	request := exclusive(txn, entries, 500)
	request.NoWait = true
	_, err := locks.Lock(soon(t), request)
	if failure, ok := errors.AsType[*connect.Error](err); ok && (failure.Code() == connect.CodeFailedPrecondition || len(failure.Details()) > 0) {
		t.Errorf("no_wait on a free key failed with %v, and %d details", err, len(failure.Details()))
	}
	_, _ = locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}) // it may be unable to reach the shard
	paid()
}

func locksInHTTP1(t testing.TB, addr string) pb.LocksClient {
	transport := new(http.Transport)
	t.Cleanup(transport.CloseIdleConnections)
	return pb.NewLocksClient(&http.Client{Transport: transport}, "http://"+addr)
}

// abandonCall leaves a call of the waiter for a key on a connection that answers no more, as when a firewall has forgotten that.
func abandonCall(t *testing.T, waiter string, table uint64, key int64) {
	var stalled atomic.Bool
	go locksAt(t, stallable(t, &stalled)).Lock(t.Context(), exclusive(waiter, table, key))
	awaitWaiter(t, table)
	stalled.Store(true)
}

func TestAHolderYieldsForACallThoughAnotherOfItsTransactionIsOnADeadConnection(t *testing.T) {
	t.Parallel()
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	x, waiter := c.Begin(rowlock.WithYield(true)), begin(t, locks, minute)
	must(c.Begin().Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	abandonCall(t, waiter, table, 2)
	go locks.Lock(soon(t), exclusive(waiter, table, 2))
	if _, err := x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrYield) {
		t.Errorf("it held a caller up, but: %v", err)
	}
}

func TestAHolderYieldsForACallerInHTTP1(t *testing.T) {
	t.Parallel()
	locks, c, table := locksInHTTP1(t, shared.Nodes()[0].HTTP), native(t, shared), newTable()
	x := c.Begin(rowlock.WithYield(true))
	must(c.Begin().Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	go locks.Lock(soon(t), exclusive(begin(t, locks, minute), table, 2))
	if _, err := x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrYield) {
		t.Errorf("it held a caller up, but: %v", err)
	}
}

// No wait for its caller may come on top of its time to undo.
func TestTheWinnerHasItsKeyInTimeThoughTheVictimsCallerDoesNotAnswer(t *testing.T) {
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks := locksAt(t, stallable(t, &stalled))
	held, wanted, x := newTable(), newTable(), native(t, shared).Begin(rowlock.WithPriority(1))
	waiter := begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(waiter, held, 1)))(t)
	must(x.Lock(soon(t), rowlock.Table(wanted), rowlock.Exclusive, rowlock.Int(2)))(t)
	go locks.Lock(soon(t), exclusive(waiter, wanted, 2))
	awaitWaiter(t, wanted)
	stalled.Store(true)
	fault := time.Now()
	wantWithin2s(t, fault, rival(t, x, held, 1)())
}

// Its KeepAlives earn it trust until the abort, which its locks must outlast. They earn it no more time than that.
func TestAVictimThatIsHeardButDoesNotHearKeepsItsLocksOnlyWhileItMayTrustThem(t *testing.T) {
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks := locksAt(t, delayedEachWay(t, func(opened time.Time) time.Time { return opened }, func(opened time.Time) time.Time {
		if stalled.Load() {
			return opened.Add(time.Hour)
		}
		return opened
	}))
	table, x := newTable(), native(t, shared).Begin(rowlock.WithPriority(1))
	waiter := begin(t, locks, minute)
	trusted := lockAndTrust(t, locks, waiter, table, 1)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	go locks.Lock(soon(t), exclusive(waiter, table, 2))
	awaitWaiter(t, table)
	stalled.Store(true)
	fault := time.Now()
	for i := range 15 {
		time.AfterFunc(time.Duration(i)*100*time.Millisecond, func() { _, _ = locks.KeepAlive(t.Context(), &pb.KeepAliveRequest{Txns: []string{waiter}}) })
	}
	granted := rival(t, x, table, 1)()
	wantKeptUntold(t, fault, trusted, granted)
	if took := granted.Sub(fault); took > 2700*time.Millisecond {
		t.Errorf("the winner had the key after %v", took)
	}
}

// stallable returns a way to the public API whose requests are held up while stalled is set.
func stallable(t *testing.T, stalled *atomic.Bool) string {
	return delayedEachWay(t, func(opened time.Time) time.Time {
		if stalled.Load() {
			return opened.Add(time.Hour)
		}
		return opened
	}, func(opened time.Time) time.Time { return opened })
}

func TestARingOfCallersThatDoNotAnswerEndsInTime(t *testing.T) {
	var stalled atomic.Bool
	defer stalled.Store(false)
	addr := stallable(t, &stalled)
	table, x := newTable(), native(t, shared).Begin()
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	for range 3 {
		locks, held := locksAt(t, addr), newTable()
		waiter := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Priority: 1}))(t).Txn
		must(locks.Lock(soon(t), exclusive(waiter, held, 1)))(t)
		go locks.Lock(soon(t), exclusive(waiter, table, 1))
		awaitWaiter(t, table)
		table = held
	}
	stalled.Store(true)
	began := time.Now()
	_, err := x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1))
	took := time.Since(began)
	if t.Log(took); !errors.Is(err, rowlock.ErrDeadlock) || took > 2*time.Second {
		t.Errorf("after %v the weakest got %v", took, err)
	}
}

const roundTrip = 600 * time.Millisecond

// distant returns a caller whose requests take roundTrip while far is set.
func distant(t *testing.T, far *atomic.Bool) pb.LocksClient {
	var next time.Time // when what has been read is passed on
	return locksAt(t, delayedEachWay(t, func(time.Time) time.Time {
		if now := time.Now(); !far.Load() || !next.IsZero() && now.After(next) {
			next = time.Time{}
		} else if next.IsZero() {
			next = now.Add(roundTrip)
		}
		return next
	}, func(opened time.Time) time.Time { return opened }))
}

func TestADistantVictimHasTimeToUndo(t *testing.T) {
	var far atomic.Bool
	defer far.Store(false)
	locks, held, wanted, x := distant(t, &far), newTable(), newTable(), native(t, shared).Begin(rowlock.WithPriority(1))
	victim := begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(victim, held, 1)))(t)
	must(x.Lock(soon(t), rowlock.Table(wanted), rowlock.Exclusive, rowlock.Int(1)))(t)
	heard := make(chan time.Time, 1)
	go func() {
		_, _ = locks.Lock(soon(t), exclusive(victim, wanted, 1))
		heard <- time.Now()
	}()
	awaitWaiter(t, wanted)
	far.Store(true)
	if had := rival(t, x, held, 1)().Sub(<-heard); had < 500*time.Millisecond {
		t.Errorf("the winner had the key %v after the victim heard", had)
	}
}

func TestACycleOfTwoDistantCallersEndsInTime(t *testing.T) {
	var far atomic.Bool
	defer far.Store(false)
	strong, weak, one, other := distant(t, &far), distant(t, &far), newTable(), newTable()
	winner, victim := must(strong.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Priority: 1}))(t).Txn, begin(t, weak, minute)
	must(strong.Lock(soon(t), exclusive(winner, one, 1)))(t)
	must(weak.Lock(soon(t), exclusive(victim, other, 1)))(t)
	go strong.Lock(soon(t), exclusive(winner, other, 1))
	awaitWaiter(t, other)
	far.Store(true)
	closed := time.Now().Add(roundTrip)
	_, err := weak.Lock(soon(t), exclusive(victim, one, 1))
	if took := time.Since(closed); took > 2*time.Second {
		t.Errorf("after %v the weaker got %v", took, err)
	}
}

func TestACycleEndsInTimeThoughItsStrongerCallerDoesNotAnswer(t *testing.T) {
	if err := closeCycleUnheard(t, locksAt, false, 2*time.Second); !errors.Is(err, rowlock.ErrDeadlock) {
		t.Errorf("the weaker got %v", err)
	}
}

// closeCycleUnheard has a caller wait for a native transaction, and then stalls its requests. It returns what comes of
// the other's call for the caller's key.
func closeCycleUnheard(t *testing.T, at func(testing.TB, string) pb.LocksClient, cancels bool, within time.Duration) error {
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks := at(t, stallable(t, &stalled))
	table, x := newTable(), native(t, shared).Begin()
	waiter := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Priority: 1}))(t).Txn
	must(locks.Lock(soon(t), exclusive(waiter, table, 1)))(t)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	ctx, cancel := context.WithCancel(soon(t))
	defer cancel()
	returned := make(chan error, 1)
	go func() { returned <- second(locks.Lock(ctx, exclusive(waiter, table, 2))) }()
	awaitWaiter(t, table)
	stalled.Store(true)
	if cancels {
		cancel()
		<-returned
	}

	closing, stop := context.WithTimeout(t.Context(), within)
	defer stop()
	return second(x.Lock(closing, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))
}
