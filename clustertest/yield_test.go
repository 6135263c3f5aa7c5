package clustertest

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A night has a settlement that holds rows 1 to 9 of the journal as a range.
type night struct {
	*rowlock.Client
	accounts, journal rowlock.Table
	settlement        *rowlock.Txn
}

func newNight(t *testing.T) night {
	t.Parallel()
	n := night{Client: dial(t, shared), accounts: newTable(), journal: newTable()}
	n.settle(t)
	return n
}

func (n *night) settle(t *testing.T) {
	n.settlement = n.Begin(rowlock.WithLabel("settlement"))
	lock(t, n.settlement, n.journal, x, 1, 3, 5, 7, 9)
}

// stuck has a new transaction lock account 1 and then wait for the settlement.
func (n night) stuck(t *testing.T, opts ...rowlock.TxnOption) (*rowlock.Txn, <-chan error) {
	txn := n.Begin(opts...)
	lock(t, txn, n.accounts, x, 1)
	return txn, start(t, txn, n.journal, x, 4)
}

func TestAStuckTransactionYieldsOnceItHoldsSomeoneUp(t *testing.T) {
	n := newNight(t)
	transfer, waiting := n.stuck(t, rowlock.WithYield(true))
	wantWaiting(t, waiting)
	wantWaiting(t, waiting)

	bystander := n.Begin(rowlock.WithLabel("bystander"))
	heldUp := start(t, bystander, n.accounts, x, 1)
	var why *rowlock.YieldError
	if err := wantOutcome(t, waiting, rowlock.ErrYield); !errors.As(err, &why) ||
		why.Stuck.Holder != n.settlement.ID() || why.Stuck.Table != n.journal || !why.Stuck.Keys.Contains(rowlock.Int(4)) ||
		why.HeldUp.Waiter != bystander.ID() || why.HeldUp.Label != "bystander" || why.HeldUp.Keys.Lo != rowlock.Int(1) {
		t.Fatalf("the error is %q", err)
	}
	wantWaiting(t, heldUp)
	wantErr(t, transfer.Validate(soon(t)), nil)
	release(t, n.settlement)
	wantFree(t, n.Client, n.journal, 4)
	release(t, transfer)
	wantOutcome(t, heldUp, nil)
}

func TestAwaitTurnSparesTheNextStatement(t *testing.T) {
	n := newNight(t)
	transfer, waiting := n.stuck(t, rowlock.WithYield(true))
	wantErr(t, transfer.AwaitTurn(soon(t)), nil) // it is no retry
	heldUp := start(t, n.Begin(), n.accounts, x, 1)
	wantOutcome(t, waiting, rowlock.ErrYield)
	release(t, transfer)
	wantOutcome(t, heldUp, nil)

	next := n.Begin(rowlock.WithRetryOf(transfer), rowlock.WithLockTimeout(50*time.Millisecond))
	wantErr(t, next.AwaitTurn(soon(t)), rowlock.ErrTimeout)
	next.SetLockTimeout(0)
	turn := make(chan error, 1)
	go func() { turn <- next.AwaitTurn(t.Context()) }()
	wantWaiting(t, turn)
	release(t, n.settlement)
	wantOutcome(t, turn, nil)

	n.settle(t)
	lock(t, next, n.accounts, x, 2)
	release(t, next)
}

func TestSomeNeverYield(t *testing.T) {
	for name, opts := range map[string][]rowlock.TxnOption{
		"under Begin":     nil,
		"raised priority": {rowlock.WithYield(true), rowlock.WithPriority(1)},
		"many keys":       {rowlock.WithYield(true)},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNight(t)
			txn := n.Begin(opts...)
			lock(t, txn, n.accounts, x, 1)
			if name == "many keys" {
				var rows []int64
				for row := range int64(1000) {
					rows = append(rows, row)
				}
				lock(t, txn, newTable(), x, rows...)
			}
			waiting, heldUp := start(t, txn, n.journal, x, 4), start(t, n.Begin(), n.accounts, x, 1)
			time.Sleep(time.Second)
			wantWaiting(t, waiting, heldUp)
			release(t, n.settlement)
			wantOutcome(t, waiting, nil)
		})
	}
}

func TestTheWordPassesDownAChainOfThoseThatMayNotYield(t *testing.T) {
	n := newNight(t)
	link, _ := n.stuck(t)
	end := n.Begin(rowlock.WithYield(true))
	lock(t, end, n.accounts, x, 2)
	waiting := start(t, end, n.accounts, x, 1)
	start(t, n.Begin(), n.accounts, x, 2)
	var why *rowlock.YieldError
	if err := wantOutcome(t, waiting, rowlock.ErrYield); !errors.As(err, &why) || why.Stuck.Holder != link.ID() {
		t.Fatalf("the error is %q", err)
	}
}

func TestRunWaitsHoldingNothingAndYieldsThreeTimesAtMost(t *testing.T) {
	n := newNight(t)
	var attempts atomic.Int32
	holding, proceed, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		outcome <- n.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
			attempts.Add(1)
			if _, err := txn.Lock(ctx, n.accounts, x, rowlock.Int(1)); err != nil {
				return err
			}
			holding <- struct{}{}
			<-proceed
			_, err := txn.Lock(ctx, n.journal, x, rowlock.Int(4))
			return err
		})
	}()
	<-holding
	for attempt := range int32(3) {
		proceed <- struct{}{}
		bystander := n.Begin()
		lock(t, bystander, n.accounts, x, 1)
		release(t, bystander)
		wantWaiting(t, outcome)
		if attempts.Load() != attempt+1 {
			t.Fatalf("there were %d attempts while the settlement stood", attempts.Load())
		}
		wantFree(t, n.Client, n.accounts, 1)
		release(t, n.settlement)
		<-holding
		n.settle(t)
	}
	proceed <- struct{}{}
	heldUp := start(t, n.Begin(), n.accounts, x, 1)
	time.Sleep(time.Second)
	wantWaiting(t, outcome, heldUp)
	release(t, n.settlement)
	wantOutcome(t, outcome, nil)
	wantOutcome(t, heldUp, nil)
}

func (n night) yielded(t *testing.T) *rowlock.Txn {
	txn, waiting := n.stuck(t, rowlock.WithYield(true))
	bystander := n.Begin()
	heldUp := start(t, bystander, n.accounts, x, 1)
	wantOutcome(t, waiting, rowlock.ErrYield)
	release(t, txn)
	wantOutcome(t, heldUp, nil)
	release(t, bystander)
	return txn
}

func TestARetryAwaitsTheObstacleBeforeItsFirstLock(t *testing.T) {
	n := newNight(t)
	earlier := rowlock.WithRetryOf(n.yielded(t))
	first := start(t, n.Begin(earlier), n.accounts, x, 1)
	wantWaiting(t, first)
	wantFree(t, n.Client, n.accounts, 1)

	_, err := n.Begin(earlier, rowlock.WithLockTimeout(settle)).Lock(soon(t), n.accounts, x, rowlock.Int(2))
	wantErr(t, err, rowlock.ErrTimeout)
	_, err = n.Begin(earlier).TryLock(soon(t), n.accounts, x, rowlock.Int(3))
	wantErr(t, err, nil)

	other := dial(t, shared)
	closing := start(t, other.Begin(earlier), n.accounts, x, 4)
	wantWaiting(t, first, closing)
	other.Close()
	wantOutcome(t, closing, rowlock.ErrAborted)

	release(t, n.settlement)
	wantOutcome(t, first, nil)
}

func TestACallForAShardThatIsAwayYields(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, local.Config{Nodes: 4, Shards: 8})
			c := dial(t, cluster)
			lost, kept := tableOn(t, cluster, "n3", true), tableOn(t, cluster, "n3", false)
			txn := c.Begin(rowlock.WithYield(true))
			lock(t, txn, kept, x, 1)
			heldUp := start(t, c.Begin(), kept, x, 1)
			wantWaiting(t, heldUp)
			wantErr(t, cluster.Signal(3, signal), nil)
			wantOutcome(t, start(t, txn, lost, x, 1), rowlock.ErrYield)
			release(t, txn)
			wantOutcome(t, heldUp, nil)
			lock(t, c.Begin(rowlock.WithRetryOf(txn)), lost, x, 1)
		})
	}
}

func TestARunThatEndsWhileItAwaitsItsObstacleLeavesNothing(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	n := night{Client: dial(t, cluster), accounts: newTable(), journal: newTable()}
	n.settlement = n.Begin()
	wantOutcome(t, startRange(t, n.settlement, n.journal, x, 1, 9), nil)
	ctx, cancel := context.WithCancel(t.Context())
	holding, outcome := make(chan struct{}), make(chan error, 1)
	go func() {
		outcome <- n.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
			if _, err := txn.Lock(ctx, n.accounts, x, rowlock.Int(1)); err != nil {
				return err
			}
			holding <- struct{}{}
			_, err := txn.Lock(ctx, n.journal, x, rowlock.Int(4))
			return err
		})
	}()
	<-holding
	bystander := n.Begin()
	lock(t, bystander, n.accounts, x, 1)
	release(t, bystander)
	wantWaiting(t, outcome)
	txns := func() int64 { return total(t, cluster, func(s api.Stats) int64 { return int64(s.Txns) }) }
	eventually(t, "the retry awaits the settlement", func() bool { return txns() == 2 })

	cancel()
	wantOutcome(t, outcome, context.Canceled)
	release(t, n.settlement)
	eventually(t, "no transaction is left", func() bool { return txns() == 0 })
}
