package clustertest

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func TestAClientRefusesNewTransactionsBeyondMaxOpen(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared, rowlock.WithMaxOpen(2)), newTable()
	a, b, late, dropped, watched := c.Begin(), c.Begin(), c.Begin(), c.Begin(), c.Begin()
	lock(t, a, table, x, 1)
	lock(t, b, table, x, 2)
	done := watched.Done()
	for _, txn := range []*rowlock.Txn{late, dropped, watched} {
		tryLock(t, txn, table, x, rowlock.ErrUnavailable, 3)
	}
	tryLock(t, late, table, x, rowlock.ErrFull, 3)
	attempts := 0
	err := c.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
		attempts++
		_, err := txn.Lock(ctx, table, x, rowlock.Int(3))
		return err
	})
	if wantErr(t, err, rowlock.ErrUnavailable); attempts != 1 {
		t.Errorf("Run made %d attempts", attempts)
	}
	lock(t, a, table, x, 4)

	release(t, dropped, watched, a)
	<-done
	<-dropped.Done()
	tryLock(t, dropped, table, x, rowlock.ErrInvalid, 3)
	lock(t, late, table, x, 3)
	tryLock(t, c.Begin(), table, x, rowlock.ErrUnavailable, 5)
}

// Nothing bounds those that are refused, so their steps would pile up ahead of the admitted ones'.
func TestARefusedTransactionEndsWithoutATurnOfItsDriver(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared, rowlock.WithMaxOpen(1), rowlock.WithLease(time.Minute)), newTable()
	admitted, refused, left := c.Begin(), c.Begin(), c.Begin()
	lock(t, admitted, table, x, 1)
	tryLock(t, refused, table, x, rowlock.ErrUnavailable, 2)
	tryLock(t, left, table, x, rowlock.ErrUnavailable, 2)
	d, _ := driver.Unwrap(refused)
	d.With(func(*holder.Holder, clock.Time) {
		ended := make(chan error, 1)
		go func() { ended <- errors.Join(refused.Err(), refused.Release(context.Background())) }()
		select {
		case err := <-ended:
			if err != nil {
				t.Error(err)
			}
		case <-soon(t).Done():
			t.Error("it waits for a turn")
		}
	})
	if c.Close(); left.Err() == nil {
		t.Error("a refused transaction has outlived its client")
	}
}

func TestTheAttemptsOfARunKeepOnePlace(t *testing.T) {
	t.Parallel()
	c, table, attempts := dial(t, shared, rowlock.WithMaxOpen(1)), newTable(), 0
	wantErr(t, c.Run(soon(t), func(_ context.Context, txn *rowlock.Txn) error {
		if attempts++; attempts > 1 {
			tryLock(t, c.Begin(), table, x, rowlock.ErrUnavailable, 2)
		}
		if lock(t, txn, table, x, 1); attempts < 3 {
			return rowlock.ErrAborted
		}
		return nil
	}), nil)
	lock(t, c.Begin(), table, x, 1)
}

// Each caller tries again as soon as it is refused, and they are far more than the room.
func TestCallersThatRetryAtOnceAllFinish(t *testing.T) {
	suite.Long(t)
	c, table := dial(t, localtest.Start(t, local.Config{}), rowlock.WithBurst(10), rowlock.WithLease(time.Minute)), newTable()
	var callers sync.WaitGroup
	for key := range int64(5000) {
		callers.Go(func() {
			err := rowlock.ErrUnavailable
			for errors.Is(err, rowlock.ErrUnavailable) {
				err = c.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
					_, err := txn.Lock(ctx, table, x, rowlock.Int(key))
					return err
				})
			}
			if _, committed := errors.AsType[*rowlock.ReleaseError](err); err != nil && !committed {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestRunPausesARefusedCallerOutsideItsFunction(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared, rowlock.WithBurst(1)), newTable()
	control, shard := driver.UnwrapClient(c).Admission, table.Shard(c.Shards())
	for range 100 {
		control.Enter(shard)
	}
	for now := clock.Now(); len(pauseOf(t, control)) == 0; now = now.Add(time.Hour) { // the last review is never followed by another
		for range 100_000 {
			control.Admit(shard, now)
		}
	}
	for pauseOf(t, control)[0] < 5*time.Second {
	}
	for calls, want := range []error{rowlock.ErrUnavailable, context.DeadlineExceeded} { // one that spins inside pauses there
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		wantErr(t, c.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) (err error) {
			for range calls + 1 {
				_, err = txn.Lock(ctx, table, x, rowlock.Int(1))
			}
			wantErr(t, err, want)
			return err
		}), context.DeadlineExceeded)
		cancel()
	}
}

// pauseOf adds a refused caller, and returns its pause if it has one. That lasts until the test ends.
func pauseOf(t *testing.T, control *admission.Control) []time.Duration {
	told := make(chan []time.Duration, 2)
	go func() {
		control.SlowRetry(func(pause time.Duration, _ <-chan struct{}) {
			told <- []time.Duration{pause}
			<-t.Context().Done()
		})
		told <- nil
	}()
	return <-told
}

func TestMaxOpenAndBurstMustBePositive(t *testing.T) {
	_, noBurst := rowlock.Dial(soon(t), shared.Seeds(), rowlock.WithBurst(0))
	wantErr(t, noBurst, rowlock.ErrInvalid)
	_, err := rowlock.Dial(soon(t), shared.Seeds(), rowlock.WithMaxOpen(0))
	wantErr(t, err, rowlock.ErrInvalid)
}

func TestCallsForAnAbsentShardLeaveTheOthersTheirRoom(t *testing.T) {
	t.Parallel()
	const maxOpen = 4
	cluster := localtest.Start(t, local.Config{Nodes: 2})
	away := cluster.Nodes()[1]
	absent, present := tableOn(t, cluster, away.Name, true), tableOn(t, cluster, away.Name, false)
	c := dial(t, cluster, rowlock.WithMaxOpen(maxOpen), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == cluster.Seeds()[1] {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
	var refused atomic.Int32
	for range maxOpen + 1 {
		go func() {
			txn := c.Begin()
			if _, err := txn.Lock(t.Context(), absent, x, rowlock.Int(1)); errors.Is(err, rowlock.ErrUnavailable) && txn.Release(t.Context()) == nil {
				refused.Add(1)
			}
		}()
	}
	eventually(t, "one call too many is refused", func() bool { return refused.Load() > 0 })
	for key := range int64(maxOpen) {
		txn := c.Begin()
		eventually(t, "there is room at the other shard", func() bool {
			_, err := txn.Lock(soon(t), present, x, rowlock.Int(key))
			return err == nil
		})
	}
	if refused.Load() != 1 {
		t.Errorf("%d calls were refused", refused.Load())
	}
}

// They are more than may be pending, so they come in bursts. Each is so small that even a starved process begins it within
// the 11 s that rule 11.8 allows. A node that is short of CPU may refuse some of a burst on their way to it (rule 11.5), and those begin again.
// The client may refuse none, and once they all wait nor may the node.
func TestCallersThatWaitForLocksAreNoOverload(t *testing.T) {
	suite.Long(t)
	const bursts, burst = 12, 11_000
	cluster := localtest.Start(t, local.Config{})
	c, table := dial(t, cluster, rowlock.WithLease(time.Minute), rowlock.WithBurst(110_000)), newTable()
	holder := dial(t, cluster, rowlock.WithLease(time.Minute)).Begin()
	_, err := holder.LockTable(soon(t), table, x)
	wantErr(t, err, nil)
	wantErr(t, holder.Prepare(soon(t), "holder"), nil) // so many goroutines can stop this process, and no lease then keeps the lock (rule 12.6)
	var callers sync.WaitGroup
	var failure atomic.Pointer[error]
	for round := range int64(bursts) {
		for key := range int64(burst) {
			callers.Go(func() {
				for {
					txn := c.Begin()
					_, err := txn.Lock(context.Background(), table, x, rowlock.Int(round*burst+key))
					if !isShedForANode(err) || txn.Release(context.Background()) != nil {
						failure.CompareAndSwap(nil, &err)
						return
					}
				}
			})
		}
		localtest.Eventually(t, "all wait", func() bool {
			return failure.Load() != nil || total(t, cluster, func(s api.Stats) int64 { return int64(s.Waiters) }) == (round+1)*burst
		})
	}
	if err := failure.Load(); err != nil {
		t.Errorf("a call ended with %v", *err)
	}
	lock(t, c.Begin(), newTable(), x, 1)
	tryLock(t, c.Begin(), table, x, rowlock.ErrConflict, -1)
	c.Close()
	callers.Wait()
}

func isShedForANode(err error) bool {
	return errors.Is(err, rowlock.ErrUnavailable) && strings.Contains(err.Error(), "the node at") && strings.HasSuffix(err.Error(), "is overloaded")
}

// Each is cancelled or released at another moment: in the lobby, on its way, or at the owner.
func TestAFirstCallThatWaitsBehindAPileEndsLikeAnyOther(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared, rowlock.WithLease(time.Minute)), newTable()
	holder := c.Begin()
	_, err := holder.LockTable(soon(t), table, x)
	wantErr(t, err, nil)
	var callers sync.WaitGroup
	for key := range int64(3 * admission.MostWindow) {
		callers.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			txn, want := c.Begin(), context.Canceled
			end := cancel
			if key%2 == 0 {
				want, end = rowlock.ErrInvalid, func() { _ = txn.Release(t.Context()) }
			}
			time.AfterFunc(time.Duration(key)*10*time.Microsecond, end)
			if _, err := txn.Lock(ctx, table, x, rowlock.Int(key)); !errors.Is(err, want) && !isShedForANode(err) {
				t.Errorf("call %d ended with %v, want %v", key, err, want)
			}
			if err := txn.Release(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	release(t, holder)
	eventually(t, "no call is pending", func() bool { return driver.UnwrapClient(c).Admission.Pending() == 0 })
	_, err = c.Begin().LockTable(soon(t), table, x)
	wantErr(t, err, nil)
}

// Their calls are granted at a shard that is well, and cannot return while their locks at another are in doubt.
func TestTransactionsInDoubtKeepNoNewOneInTheLobby(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 2})
	away := cluster.Nodes()[1]
	absent, present := tableOn(t, cluster, away.Name, true), tableOn(t, cluster, away.Name, false)
	inReach, cut := context.WithCancel(t.Context())
	c := dial(t, cluster, rowlock.WithLease(time.Hour), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != cluster.Seeds()[1] {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
		conn, err := new(net.Dialer).DialContext(inReach, "tcp", addr)
		if err == nil {
			context.AfterFunc(inReach, func() { conn.Close() })
		}
		return conn, err
	}))
	txns := make([]*rowlock.Txn, admission.MostWindow)
	for i := range txns {
		txns[i] = c.Begin()
		lock(t, txns[i], absent, x, int64(i))
	}
	cut()
	eventually(t, "all are in doubt", func() bool {
		return !slices.ContainsFunc(txns, func(txn *rowlock.Txn) bool { return txn.Err() == nil })
	})
	for i, txn := range txns {
		go txn.TryLock(t.Context(), present, x, rowlock.Int(int64(i)))
	}
	eventually(t, "all are granted", func() bool {
		return total(t, cluster, func(s api.Stats) int64 { return int64(s.Txns) }) == 2*admission.MostWindow
	})
	lock(t, c.Begin(), present, x, -1)
}

// Its state goes on to serve other transactions, which nothing that is done with it later, or meanwhile, may touch.
func TestAReleasedTransactionStaysReleasedAndHarmsNoOther(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared, rowlock.WithLease(time.Minute)), newTable()
	earlier := c.Begin()
	release(t, earlier)
	for key := range int64(200) {
		txn := c.Begin()
		lock(t, txn, table, x, key)
		release(t, earlier)
		wantErr(t, earlier.Err(), rowlock.ErrInvalid)
		tryLock(t, earlier, table, x, rowlock.ErrInvalid, -1)
		<-earlier.Done()
		wantHeld(t, c, table, key)

		var rivals sync.WaitGroup
		for range key % 3 {
			rivals.Go(func() {
				if _, err := txn.Err(), txn.Release(t.Context()); err != nil {
					t.Error(err)
				}
			})
		}
		release(t, txn)
		rivals.Wait()
		earlier = txn
	}
}

func TestAProcessWithSecondsOfWorkInItsRunQueueKeepsItsLeases(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{})
	wantKeptThroughALongRunQueue(t, func() *rowlock.Txn {
		holder := dial(t, cluster).Begin()
		lock(t, holder, newTable(), x, 1)
		return holder
	})
}

// Rule 12.6 gives those locks no more time than the default lease does.
func TestAProcessWithSecondsOfWorkInItsRunQueueKeepsAwaitedLocksUnderALongLease(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{})
	wantKeptThroughALongRunQueue(t, func() *rowlock.Txn {
		table, long := newTable(), rowlock.WithLease(time.Minute)
		holder, waiter := dial(t, cluster, long).Begin(), dial(t, cluster, long).Begin()
		lock(t, holder, table, x, 1)
		lock(t, waiter, table, x, 2)
		start(t, waiter, table, x, 1)
		return holder
	})
}

// The runtime can send any one client's goroutine to the back of that queue, and a starved machine can cost them all a try.
func wantKeptThroughALongRunQueue(t *testing.T, hold func() *rowlock.Txn) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 5 {
		var holders []*rowlock.Txn
		for range 10 {
			holders = append(holders, hold())
		}
		var work sync.WaitGroup
		end := time.Now().Add(3 * time.Second)
		for range 3000 {
			work.Go(func() {
				for ; time.Now().Before(end); runtime.Gosched() {
					for began := time.Now(); time.Since(began) < time.Millisecond; {
					}
				}
			})
		}
		if work.Wait(); slices.ContainsFunc(holders, func(txn *rowlock.Txn) bool { return txn.Validate(soon(t)) == nil }) {
			return
		}
	}
	t.Error("every client lost its lock")
}
