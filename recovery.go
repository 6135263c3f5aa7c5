package rowlock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// WithRecovery lets a transaction lock while the cluster is closed, when the calls of all others fail with ErrUnavailable.
// It is only for locking again the rows of a transaction that was prepared, and has lost its locks. [Client.Relock] uses it.
// So it ends with Prepare: until the cluster reopens, the transaction is then granted only what it holds.
func WithRecovery() TxnOption { return func(t *Txn) { t.unshared().Recovery = true } }

// Recover brings back a cluster that has lost prepared locks with their disks. A database calls it at every start. It needs an admin.
//
// If the cluster is open and has lost nothing, Recover returns at once, and does not call relock. If a silent node may still have the
// locks, it waits up to a minute for that node. Otherwise it closes the cluster, calls relock, and reopens the cluster once that has
// returned nil. It calls relock again if more locks are lost meanwhile. Several processes may do all this at once.
//
// relock must give each undecided transaction to [Client.Relock], or decide it. That goes for every database that prepares in this cluster.
// If it fails, Recover returns its error, and the cluster stays closed until a later recovery succeeds.
func (c *Client) Recover(ctx context.Context, relock func(context.Context) error) error {
	for {
		closure, err := c.closeCluster(ctx, true)
		if err != nil || closure == "" {
			return err
		}
		if err := relock(ctx); err != nil {
			return err
		}
		if err := c.ReopenCluster(ctx, closure); err != nil && !errors.Is(err, ErrAborted) {
			return err
		}
	}
}

// relockPatience is how long a call of Relock may take, before that looks whether another recovery has prepared the transaction.
// It doubles each time, since a call for millions of keys can take longer with nobody in its way.
const relockPatience = time.Second

// Relock returns the transaction that is prepared under name. It attaches one that still has all its locks.
// Otherwise it frees what is left, begins another WithRecovery, has lock take the same rows again, and prepares that under name.
// It may call lock several times. Either way the locks stay until a Release, here or after an Attach.
// While the cluster is closed, the transaction can ask for a fence of what it holds, but gets no new locks.
//
// Of two processes that relock one name, both succeed. The later has the transaction, and the earlier one's calls fail with ErrAborted.
func (c *Client) Relock(ctx context.Context, name string, lock func(context.Context, *Txn) error, opts ...TxnOption) (*Txn, error) {
	opts = append(slices.Clip(opts), WithRecovery())
	var backoff holder.Backoff
	for patience := relockPatience; ; {
		t, overtaken, err := c.attach(ctx, name, opts)
		if overtaken { // each Attach that succeeds makes the next wait 0.8 s, which would add up over many recoveries
			return t, nil
		} else if errors.Is(err, ErrNotFound) {
			t, err = c.prepareAgain(ctx, name, lock, patience, opts)
		}
		if errors.Is(err, ErrTimeout) {
			patience *= 2
		}
		isRace := errors.Is(err, ErrTimeout) || errors.Is(err, ErrConflict) || errors.Is(err, holder.ErrNameInUse)
		if err == nil {
			return t, nil
		} else if !isRace && !retryable(err) {
			return nil, err
		}
		// The pause grows as for deadlocks, since it is all that thins a crowd of recoveries.
		if ended := clock.Sleep(ctx, rand.N(backoff.AfterDeadlock(0)+1)); ended != nil {
			return nil, fmt.Errorf("%w, after: %w", ended, err)
		}
	}
}

func (c *Client) prepareAgain(ctx context.Context, name string, lock func(context.Context, *Txn) error, patience time.Duration, opts []TxnOption) (*Txn, error) {
	t := c.Begin(opts...)
	asked := t.lockTimeout.Swap(int64(patience))
	err := attempt(ctx, t, func(ctx context.Context, t *Txn) error {
		if err := lock(ctx, t); err != nil {
			return err
		}
		return t.Prepare(ctx, name)
	})
	if err != nil {
		return nil, err
	}
	t.lockTimeout.Store(asked)
	return t, nil
}

// CloseCluster closes the cluster to all transactions but those begun WithRecovery, and returns the name of that closure.
// It needs an admin. Shards that have lost their owner and their standby begin empty, and the prepared locks that a silent node
// may still have are given up. So it is an operator's word: a program that runs at every start calls [Client.Recover] instead.
//
// It returns once every shard is served, which takes 3 s if any was lost. It is harmless to repeat.
// If ctx ends first, the error says what it waited for, and the cluster may be closed.
func (c *Client) CloseCluster(ctx context.Context) (closure string, err error) {
	return c.closeCluster(ctx, false)
}

type closureMessage struct {
	Name string `json:"closure"`
}

func (c *Client) closeCluster(ctx context.Context, ifLost bool) (string, error) {
	var closure closureMessage
	err := c.askUntilDone(ctx, "/v1/close", map[string]bool{"if_lost": ifLost}, &closure)
	return closure.Name, err
}

// ReopenCluster states that every database has relocked its undecided transactions since CloseCluster returned closure. It needs an admin.
// It fails with ErrAborted if the closure has another name by now, because more locks may have been lost: begin again with CloseCluster.
// It is harmless to repeat.
func (c *Client) ReopenCluster(ctx context.Context, closure string) error {
	return c.askUntilDone(ctx, "/v1/reopen", closureMessage{closure}, new(struct{}))
}

// askUntilDone repeats an admin's request while the cluster is unavailable, or says that it is not done yet.
func (c *Client) askUntilDone(ctx context.Context, path string, request, response any) error {
	var backoff holder.Backoff
	var why error
	for {
		err := c.drivers.Admin(ctx, path, request, response)
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, holder.ErrClosed) {
			return err
		}
		if why == nil || ctx.Err() == nil { // a request that ctx has cut short says less than the one before
			why = err
		}
		if ended := clock.Sleep(ctx, backoff.AfterOutage()); ended != nil {
			return fmt.Errorf("%w, after: %w", ended, why)
		}
	}
}
