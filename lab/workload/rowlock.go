package workload

import (
	"context"
	"fmt"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// Rowlock is a rowlock client, as workloads see it.
type Rowlock struct{ *rowlock.Client }

// Begin implements Client.
func (c Rowlock) Begin(o Options) Txn {
	t := c.Client.Begin(o.TxnOptions()...)
	if o.ReleaseLater {
		return laterTxn{rowlockTxn{t}}
	}
	return o.wrap(t)
}

// Run implements Retrier.
func (c Rowlock) Run(ctx context.Context, o Options, attempt func(Txn) error) error {
	return c.Client.Run(ctx, func(_ context.Context, t *rowlock.Txn) error { return attempt(o.wrap(t)) }, o.TxnOptions()...)
}

// TxnOptions returns o as rowlock takes it. Short transactions go without a label, as a database's would.
func (o Options) TxnOptions() (opts []rowlock.TxnOption) {
	switch o.Class {
	case Ring:
		opts = append(opts, rowlock.WithLabel(fmt.Sprintf("ring %d of %d members", o.Ring, o.RingSize)))
	case Settling, Transfer:
		opts = append(opts, rowlock.WithLabel(string(o.Class)))
	}
	if o.LockTimeout > 0 {
		opts = append(opts, rowlock.WithLockTimeout(o.LockTimeout))
	}
	return opts
}

func (o Options) wrap(t *rowlock.Txn) Txn {
	if o.RangeCall > 0 {
		return &rangeTxn{rowlockTxn{t}, o.RangeCall}
	}
	if o.TrustLease > 0 {
		return trustingTxn{rowlockTxn{t}, o.TrustLease}
	}
	return rowlockTxn{t}
}

type rowlockTxn struct{ *rowlock.Txn }

func (t rowlockTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (Grant, error) {
	g, err := t.Txn.Lock(ctx, table, mode, keys...)
	return Grant{g.Fence, g.Ranges, g.RangeModes, g.Entries, g.Waited}, err
}

func (t rowlockTxn) LockAll(ctx context.Context, requests []rowlock.Request) ([]Grant, error) {
	granted, err := t.Txn.LockAll(ctx, requests...)
	grants := make([]Grant, len(granted))
	for i, g := range granted {
		grants[i] = Grant{g.Fence, g.Ranges, g.RangeModes, g.Entries, g.Waited}
	}
	return grants, err
}

func (t rowlockTxn) LockAvailable(ctx context.Context, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) ([]keyspace.Key, error) {
	taken, _, err := t.Txn.LockAvailable(ctx, table, mode, limit, keys...)
	return taken, err
}

// A laterTxn is for Options.ReleaseLater.
type laterTxn struct{ rowlockTxn }

func (t laterTxn) Release(context.Context) error {
	t.ReleaseLater()
	return nil
}

// A trustingTxn commits within HeldUntil: see Options.TrustLease.
type trustingTxn struct {
	rowlockTxn
	commit time.Duration
}

func (t trustingTxn) Validate(ctx context.Context) error {
	if until, err := t.HeldUntil(); err == nil && time.Until(until) > t.commit {
		return nil
	}
	return t.Txn.Validate(ctx)
}

// A rangeTxn makes one of its calls for a range: see Options.RangeCall.
type rangeTxn struct {
	rowlockTxn
	callsLeft int // up to and including that one
}

func (t *rangeTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (Grant, error) {
	t.callsLeft--
	if t.callsLeft != 0 {
		return t.rowlockTxn.Lock(ctx, table, mode, keys)
	}
	g, err := t.LockRange(ctx, table, mode, keys[0], keys[len(keys)-1])
	return Grant{g.Fence, g.Ranges, g.RangeModes, g.Entries, g.Waited}, err
}
