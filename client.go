package rowlock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/wire"
)

// A Client talks to one cluster. It is safe for concurrent use, and one is enough for a process.
// When one core cannot keep up with its transactions, it spreads new ones over more, each with its own connections.
// Their ids then differ in TxnID.Client too.
type Client struct {
	drivers *driver.Pool
	tracer  Tracer
	lastSeq atomic.Uint64
}

// Dial connects to a cluster through any of the seeds, each the host:port of a node. It learns where the shards
// are from the first that answers. It fails with ErrUnavailable once all have failed. From then on it follows only nodes
// with that cluster's id, or with the id that "rowlock recover" has given it.
func Dial(ctx context.Context, seeds []string, opts ...Option) (*Client, error) {
	o := options{lease: holder.DefaultLease}
	for _, opt := range opts {
		opt(&o)
	}
	if err := wire.CheckLease(o.lease); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if len(seeds) == 0 {
		return nil, fmt.Errorf("%w: no seeds", ErrInvalid)
	}
	for _, seed := range seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return nil, fmt.Errorf("%w: seed: %w", ErrInvalid, err)
		}
	}
	if o.certs != "" {
		folder, err := certs.Load(o.certs, nil)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		o.tls = folder.Dialling
	}
	drivers, err := driver.Start(ctx, driver.Config{Seeds: seeds, Cluster: o.cluster, Lease: o.lease, TLS: o.tls, Dial: o.dial, Ended: ended})
	if err != nil {
		return nil, err
	}
	return &Client{drivers: drivers, tracer: o.tracer}, nil
}

// Shards returns how many shards the cluster has.
func (c *Client) Shards() int { return c.drivers.Shards() }

// Close aborts and releases the transactions that are still open, and closes the connections.
// Locks at an owner that does not answer at once go when their lease ends.
func (c *Client) Close() error {
	c.drivers.Close()
	return nil
}

// wallOffset makes ages comparable between clients. The wall clock is read only here, so setting it changes nothing.
var wallOffset = time.Now().UnixNano() - int64(clock.Now())

// Begin starts a transaction, without any I/O. It must be released.
func (c *Client) Begin(opts ...TxnOption) *Txn { return c.begin(false, opts) }

func (c *Client) begin(underRun bool, opts []TxnOption) *Txn {
	seq, now := c.lastSeq.Add(1), clock.Now()
	t := &Txn{driver: c.drivers.Pick(seq, now), tracer: c.tracer}
	t.state.MayYield, t.state.Persistent = underRun, underRun
	t.state.Seq, t.state.Born, t.state.Data = seq, wallOffset+int64(now), t
	for _, opt := range opts {
		opt(t)
	}
	return t
}

// A failed attempt waits this long for its release, which is longer than a busy owner takes. A shard that is away gets it in the background.
const releasePatience = 250 * time.Millisecond

// Run calls f in a new transaction and releases it, even if f panics. If f fails with ErrDeadlock, ErrAborted
// or ErrUnavailable, Run backs off and calls it again, until ctx ends. A retry keeps its age and the count of
// the keys locked so far, so it does not lose every deadlock. A victim that had to queue for the locks it got
// is likely one of a crowd, and pauses longer: up to 2 s.
//
// The transaction may yield (see WithYield). If f fails with ErrYield, Run releases, waits holding nothing until the
// obstacle has gone, and calls f again. That wait counts as a call for locks under WithLockTimeout.
//
// Once f has returned nil it may have committed, so it is never called again. Run then returns what Release does.
func (c *Client) Run(ctx context.Context, f func(context.Context, *Txn) error, opts ...TxnOption) error {
	t := c.begin(true, opts)
	var backoff holder.Backoff
	for {
		err := attempt(ctx, t, f)
		var pause time.Duration
		switch {
		case err == nil:
			return t.Release(ctx)
		case !retryable(err):
			return err
		case errors.Is(err, ErrDeadlock):
			pause = backoff.AfterDeadlock(time.Duration(t.waited.Load()))
		case !errors.Is(err, ErrYield):
			pause = backoff.AfterOutage()
		}
		t = c.begin(true, append(slices.Clip(opts), WithRetryOf(t)))
		if ended := t.awaitTurn(ctx, pause); ended != nil {
			return fmt.Errorf("%w, after: %w", ended, err)
		}
	}
}

// awaitTurn holds back a retry that has made no call: for up to pause, and until what the last attempt gave way to has gone.
func (t *Txn) awaitTurn(ctx context.Context, pause time.Duration) error {
	if err := clock.Sleep(ctx, rand.N(pause+1)); err != nil || !t.state.Awaits() {
		return err
	}
	_, err := t.Lock(ctx, 0, Exclusive) // a call for no keys only waits
	return err
}

// attempt releases t unless f succeeds.
func attempt(ctx context.Context, t *Txn, f func(context.Context, *Txn) error) error {
	succeeded := false
	defer func() {
		if !succeeded {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
			defer cancel()
			_ = t.Release(ctx) // f's own error says more
		}
	}()
	err := f(ctx, t)
	succeeded = err == nil
	return err
}

func retryable(err error) bool {
	return !errors.Is(err, holder.ErrClosed) &&
		(errors.Is(err, ErrDeadlock) || errors.Is(err, ErrAborted) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrYield))
}
