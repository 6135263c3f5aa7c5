package workload

import (
	"context"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// A Client is one connection to a lock service: rowlock, a peer, or either inside a checker.
type Client interface {
	Begin(Options) Txn
}

// A Retrier is a Client with its own way to retry a deadlock's victim. Run releases each attempt.
type Retrier interface {
	Run(ctx context.Context, o Options, attempt func(Txn) error) error
}

// A Txn is a transaction, with the meanings and errors of rowlock.Txn. Workloads make one call on it at a time,
// though a checker may call Err meanwhile. They always end with Release.
type Txn interface {
	// Lock is given keys in ascending order, without duplicates. It must not keep the slice.
	Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (Grant, error)
	Validate(ctx context.Context) error
	Err() error
	Release(ctx context.Context) error
}

// An AllLocker is a Txn that can lock in several tables with one call.
type AllLocker interface {
	LockAll(ctx context.Context, requests []rowlock.Request) ([]Grant, error)
}

// LockAll makes one call if the service has such a thing, and otherwise one for each request, in order.
func LockAll(ctx context.Context, txn Txn, requests []rowlock.Request) (grants []Grant, err error) {
	if all, ok := txn.(AllLocker); ok {
		return all.LockAll(ctx, requests)
	}
	grants = make([]Grant, len(requests))
	for i, r := range requests {
		if grants[i], err = txn.Lock(ctx, r.Table, r.Mode, r.Keys); err != nil {
			return nil, err
		}
	}
	return grants, nil
}

// Options describe a transaction.
type Options struct {
	Class       Class
	LockTimeout time.Duration // for each call; zero for none
	Ring        uint64        // for a member of a planted ring, the ring's id: unique for a seed, and never zero
	RingSize    int
	// RangeCall, if not zero, is which call to Lock, counted from 1, asks for the whole range from its first key to its last.
	// A service without ranges locks only those keys.
	RangeCall int
	// TrustLease has Validate ask no owner, as long as HeldUntil leaves this long for the commit. Zero is never.
	TrustLease time.Duration
	// ReleaseLater ends a transaction from Begin with that, where the service has it.
	ReleaseLater bool
}

// A Grant is what a service says about a call that it granted. Peers leave it empty.
type Grant struct {
	Fence      int64
	Ranges     []keyspace.Range // now held in the table in the writing modes, though perhaps not all of them
	RangeModes []keyspace.Mode  // of each of those
	Entries    int              // retained in the table
	Waited     time.Duration
}
