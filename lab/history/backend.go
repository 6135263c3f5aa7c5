package history

import (
	"context"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// A Call asks for locks in one table. With just Keys it is Lock.
type Call struct {
	Table  keyspace.Table
	Mode   keyspace.Mode
	Keys   []keyspace.Key
	Range  *keyspace.Range // instead of Keys: LockRange, or LockTable or LockPrefix if it is one of theirs
	NoWait bool            // TryLock or TryLockRange
	Limit  int             // LockAvailable, if it is above 0
}

// A Grant is the answer to a Call.
type Grant struct {
	workload.Grant
	Picked    []keyspace.Key // by LockAvailable
	Truncated bool           // likewise
	Fences    map[int]int64  // on a sharded table, by shard
}

// A Backend is the transaction that a Txn records. Its methods mean what those of rowlock.Txn do, and have their errors.
type Backend interface {
	Do(context.Context, Call) (Grant, error)
	Savepoint() any
	RollbackTo(ctx context.Context, savepoint any) error
	Err() error
	HeldUntil() (time.Time, error)
	Validate(context.Context) error
	Release(context.Context) error
}

// goClient is the usual Backend.
type goClient struct {
	*rowlock.Txn
	shards int
}

func (t goClient) Savepoint() any { return t.Txn.Savepoint() }

func (t goClient) RollbackTo(ctx context.Context, sp any) error {
	return t.Txn.RollbackTo(ctx, sp.(rowlock.Savepoint))
}

func (t goClient) Do(ctx context.Context, c Call) (Grant, error) {
	var g rowlock.Grant
	var err error
	switch {
	case c.Range != nil && c.NoWait:
		g, err = t.TryLockRange(ctx, c.Table, c.Mode, c.Range.Lo, c.Range.Hi)
	case c.Range != nil && *c.Range == keyspace.AllKeys:
		g, err = t.LockTable(ctx, c.Table, c.Mode)
	case c.Range != nil && *c.Range == keyspace.Prefix(c.Range.Lo.Append(nil)):
		g, err = t.LockPrefix(ctx, c.Table, c.Mode, c.Range.Lo.Append(nil))
	case c.Range != nil:
		g, err = t.LockRange(ctx, c.Table, c.Mode, c.Range.Lo, c.Range.Hi)
	case c.Limit > 0:
		c.Keys, g, err = t.LockAvailable(ctx, c.Table, c.Mode, c.Limit, c.Keys...)
	case c.NoWait:
		g, err = t.TryLock(ctx, c.Table, c.Mode, c.Keys...)
	default:
		g, err = t.Lock(ctx, c.Table, c.Mode, c.Keys...)
	}
	if err != nil {
		return Grant{}, err
	}
	return t.grant(c, g), nil
}

// grant is given a call whose Keys are those that were granted.
func (t goClient) grant(c Call, g rowlock.Grant) Grant {
	grant := Grant{Grant: workload.Grant{Fence: g.Fence, Ranges: g.Ranges, RangeModes: g.RangeModes, Entries: g.Entries, Waited: g.Waited}}
	if c.Limit > 0 {
		grant.Picked, grant.Truncated = c.Keys, g.Truncated
	}
	if !c.Table.IsSharded() {
		return grant
	}
	grant.Fences = map[int]int64{}
	note := func(key keyspace.Key) { grant.Fences[c.Table.ShardOf(key, t.shards)] = g.FenceOf(key) }
	for _, key := range c.Keys {
		note(key)
	}
	// The client tells a fence only by key, so for a range some key of each shard must be found.
	for n := int64(0); c.Range != nil && len(grant.Fences) < t.shards; n++ {
		note(keyspace.Int(n))
	}
	return grant
}
