package clustertest

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A cable carries one client's connections. Pulling it loses what is under way and tells neither end.
type cable struct {
	mu     sync.Mutex
	pulled bool
	pulls  int
}

func (c *cable) set(pulled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pulled = pulled
	if pulled {
		c.pulls++
	}
}

func (c *cable) state() (pulled bool, pulls int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pulled, c.pulls
}

func (c *cable) option() rowlock.Option {
	return rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		pulled, pulls := c.state()
		if pulled {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &cabled{conn, c, pulls}, err
	})
}

type cabled struct {
	net.Conn
	cable *cable
	pulls int
}

func (c *cabled) dead() bool {
	_, pulls := c.cable.state()
	return pulls != c.pulls
}

func (c *cabled) Write(b []byte) (int, error) {
	if c.dead() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *cabled) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.dead() {
			return n, err
		}
	}
}

func TestAnIdleClientKeepsItsLocksThroughAShortOutage(t *testing.T) {
	t.Parallel()
	var cable cable
	c, other, table := dial(t, shared, cable.option()), dial(t, shared), newTable()
	txn, blocker := c.Begin(), other.Begin()
	lock(t, txn, table, x, 1)
	lock(t, blocker, table, x, 2)
	waiting := start(t, txn, table, x, 2)
	time.Sleep(2 * time.Second)
	cable.set(true)
	release(t, blocker) // the grant is lost on its way
	time.Sleep(600 * time.Millisecond)
	cable.set(false)
	wantOutcome(t, waiting, nil)
	time.Sleep(2 * time.Second)
	wantErr(t, txn.Validate(soon(t)), nil)
	wantHeld(t, other, table, 1, 2)
}

func TestACutOffClientKnowsBeforeItsLocksGoToAnother(t *testing.T) {
	t.Parallel()
	var cable cable
	c, table := dial(t, shared, cable.option()), newTable()
	txn := c.Begin()
	before := lock(t, txn, table, x, 1)
	cable.set(true)
	after := lock(t, dial(t, shared).Begin(), table, x, 1)
	wantErr(t, txn.Err(), rowlock.ErrAborted)
	<-txn.Done()
	if after.Fence <= before.Fence {
		t.Fatalf("fence %d came after %d", after.Fence, before.Fence)
	}
	wantErr(t, txn.Release(soon(t)), rowlock.ErrAborted)
	cable.set(false)
	wantFree(t, c, table, 2)
}

func TestALongLeaseIsInDoubtUntilTheOwnerSpeaks(t *testing.T) {
	t.Parallel()
	var cable cable
	c, table := dial(t, shared, cable.option(), rowlock.WithLease(time.Minute)), newTable()
	validating, locking, releasing := c.Begin(), c.Begin(), c.Begin()
	for key, txn := range []*rowlock.Txn{validating, locking, releasing} {
		lock(t, txn, table, x, int64(key))
	}
	lock(t, locking, newTable(), x, 1)
	cable.set(true)
	time.Sleep(3 * time.Second)
	wantErr(t, validating.Err(), rowlock.ErrUnavailable)

	outcomes := make(chan error, 3)
	go func() { outcomes <- validating.Validate(soon(t)) }()
	go func() { outcomes <- releasing.Release(soon(t)) }()
	go func() {
		_, err := locking.Lock(soon(t), table, x, rowlock.Int(9))
		outcomes <- err
	}()
	select {
	case err := <-outcomes:
		t.Fatalf("a call did not wait for the owner's answer: %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	cable.set(false)
	for range cap(outcomes) {
		wantErr(t, <-outcomes, nil)
	}
	wantErr(t, validating.Err(), nil)
	other := dial(t, shared)
	wantHeld(t, other, table, 0, 1, 9)
	wantFree(t, other, table, 2)
}

// A rival that waits can end a silent client's locks before their lease does (rule 12.6), and that client is then only in doubt.
// A rival that keeps trying makes nobody awaited. It gets the lock when the lease is over, and by then Done must be closed.
func TestALostLockIsReportedUnderEveryLease(t *testing.T) {
	t.Parallel()
	for _, lease := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for name, waits := range map[string]bool{"the rival waits": true, "the rival keeps trying": false} {
			t.Run(lease.String()+"/"+name, func(t *testing.T) {
				t.Parallel()
				var cable cable
				c, table, rival := dial(t, shared, cable.option(), rowlock.WithLease(lease)), newTable(), dial(t, shared).Begin()
				err := c.Run(t.Context(), func(_ context.Context, txn *rowlock.Txn) error {
					lock(t, txn, table, x, 1)
					if cable.set(true); waits {
						lock(t, rival, table, x, 1)
					} else {
						eventually(t, "the rival has the lock", func() bool {
							_, err := rival.TryLock(soon(t), table, x, rowlock.Int(1))
							return err == nil
						})
					}
					select {
					case <-txn.Done():
					default:
						if mayBeInDoubt := waits && lease > wire.LongestSilence; !mayBeInDoubt || txn.Err() == nil {
							t.Errorf("another has the lock, Done is open, and Err is %v", txn.Err())
						}
					}
					cable.set(false)
					wantErr(t, txn.Validate(soon(t)), rowlock.ErrAborted)
					return nil
				})
				wantErr(t, err, rowlock.ErrAborted)
			})
		}
	}
}

// The client's lease is far from over, so only the shard's next owner can tell it that the lock has gone.
func TestAReleaseInDoubtReportsALostLock(t *testing.T) {
	t.Parallel()
	var cable cable
	cluster := localtest.Start(t, local.Config{Nodes: 4, Shards: 8})
	c, table := dial(t, cluster, cable.option(), rowlock.WithLease(time.Minute)), tableOn(t, cluster, "n3", true)
	txn, validating := c.Begin(), c.Begin()
	lock(t, txn, table, x, 1)
	lock(t, validating, table, x, 2)
	cable.set(true)
	wantErr(t, cluster.Signal(3, syscall.SIGSTOP), nil)
	lock(t, dial(t, cluster).Begin(), table, x, 1)
	wantErr(t, txn.Err(), rowlock.ErrUnavailable)
	time.AfterFunc(100*time.Millisecond, func() { cable.set(false) })
	validated := make(chan error, 1)
	go func() { validated <- validating.Validate(soon(t)) }()
	wantErr(t, txn.Release(soon(t)), rowlock.ErrAborted)
	wantErr(t, <-validated, rowlock.ErrAborted)
	wantErr(t, txn.Err(), rowlock.ErrAborted)
}

func TestAReleaseThatTimesOutCarriesOn(t *testing.T) {
	t.Parallel()
	var cable cable
	txn, table := dial(t, shared, cable.option(), rowlock.WithLease(time.Minute)).Begin(), newTable()
	lock(t, txn, table, x, 1)
	cable.set(true)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	wantErr(t, txn.Release(ctx), context.DeadlineExceeded)
	cable.set(false)
	lock(t, dial(t, shared).Begin(), table, x, 1)
	release(t, txn)
}

// tableOn returns a new table whose owner is, or is not, the given node.
func tableOn(t *testing.T, cluster *local.Cluster, node string, on bool) rowlock.Table {
	for {
		table := newTable()
		owner, err := api.Client{}.Owner(soon(t), cluster.Seeds()[0], table.String())
		wantErr(t, err, nil)
		if (owner.Node == node) == on {
			return table
		}
	}
}

// slowFailover returns once the node has a lease of 3 s, which is the longest.
func slowFailover(t *testing.T, cluster *local.Cluster, node int) {
	ctx, addr := soon(t), cluster.Seeds()[node]
	_, err := api.Client{}.SetTable(ctx, addr, api.TableChange{Table: record.Default, LeaseMs: new(int64(3000))})
	for stats := (api.Stats{}); err == nil && stats.LeaseMs < 2700; time.Sleep(10 * time.Millisecond) {
		stats, err = api.Client{}.Stats(ctx, addr)
	}
	wantErr(t, err, nil)
}

func TestALostOwnerAbortsOnlyThoseThatHeldLocksThere(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, local.Config{Nodes: 4, Shards: 8})
			slowFailover(t, cluster, 3) // or the shard would be back before a call there gives up
			c := dial(t, cluster)
			stalledSince := watchForStalls(t, 3*wire.Tick) // a client does not count its own pauses against a shard
			lost, kept := tableOn(t, cluster, "n3", true), tableOn(t, cluster, "n3", false)
			there, elsewhere, newcomer := c.Begin(), c.Begin(), c.Begin()
			before := lock(t, there, lost, x, 1)
			lock(t, elsewhere, kept, x, 1)
			wantErr(t, cluster.Signal(3, signal), nil)
			time.Sleep(100 * time.Millisecond)

			var giving sync.WaitGroup
			defer giving.Wait()
			giving.Go(func() {
				began := time.Now()
				_, err := elsewhere.Lock(soon(t), lost, x, rowlock.Int(2))
				took := time.Since(began)
				isLate, gaveUp := took > 1800*time.Millisecond, errors.Is(err, rowlock.ErrUnavailable)
				if isLate && (gaveUp || err == nil) && stalledSince(began) {
					t.Logf("after a stall, a holder's call ended after %v with %v", took, err)
				} else if isLate || !gaveUp {
					t.Errorf("a holder's call ended after %v with %v", took, err)
				}
			})
			after := lock(t, newcomer, lost, x, 1)
			wantErr(t, there.Err(), rowlock.ErrAborted)
			if after.Fence <= before.Fence {
				t.Fatalf("fence %d came after %d", after.Fence, before.Fence)
			}
			wantErr(t, there.Release(soon(t)), rowlock.ErrAborted)
			giving.Wait()
			wantErr(t, elsewhere.Validate(soon(t)), nil)
			release(t, elsewhere, newcomer)
		})
	}
}
