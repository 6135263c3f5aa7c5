// Package rowlock is the client of a distributed row lock manager.
//
// A transaction locks keys and ranges of numbered tables, each in a [Mode], and holds them until it is released:
//
//	err := client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
//		grant, err := txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(from), rowlock.Int(to))
//		if err != nil {
//			return err
//		}
//		// Stamp grant.Fence on the rows, read them, and prepare the writes.
//		if err := txn.Validate(ctx); err != nil {
//			return err
//		}
//		return commit()
//	})
//
// # Huge transactions
//
// Once a transaction's keys in a table pass the table's budget, those in a writing mode are replaced by the smallest
// range in that mode that covers them, gaps included. So it can lock any number of rows in bounded memory, and keys outside
// the range stay free. Keys in the sharing modes are never widened; past the exact limit they fail with [ErrLimit].
//
// The budget is 10,000 by default. Under an adaptive one (see [TableSettings]) up to 16 million keys stay exact, so a scattered settlement blocks only its own rows.
// That falls to 10,000 for consecutive integers, when lock memory runs short, and for one call of over 500,000 keys.
//
// # Deadlocks
//
// Every cycle of waiting transactions is broken, usually within milliseconds, by failing one member's calls
// with [ErrDeadlock]. [Client.Run] retries it.
//
// # Yielding
//
// A transaction that waits for a settlement while it holds a busy key would pass that wait on to everyone. Under
// [Client.Run] it steps aside instead: its call fails with [ErrYield], and it is run again once the settlement has gone.
//
// # Failures
//
// Locks are held under a lease that the client renews by itself. A long transaction is mirrored to each shard's standby, and
// outlives the loss of an owner: see [WithDurable]. Any other that held locks there is aborted, and so is one whose client cannot
// reach an owner for a whole lease. [Txn.Err] tells of that before anyone else is granted the locks, and [Txn.Validate] is the gate
// before a commit.
// No check can stop a process that is paused right after it; [Grant.Fence] lets the storage refuse its writes.
package rowlock

//go:generate go tool -modfile=tools/go.mod buf generate

import (
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/client/grants"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A Key is an ordered byte string of at most 4 KiB. Keys can be compared with ==, and ordered with Compare.
// Int and Append read one back.
type Key = keyspace.Key

// Int returns an 8-byte key that sorts as n does.
func Int(n int64) Key { return keyspace.Int(n) }

// Bytes returns the key made of a copy of b.
func Bytes(b []byte) Key { return keyspace.Bytes(b) }

// A Range is the keys from its field Lo to its field Hi, both included.
type Range = keyspace.Range

// A Table is a number below 1<<63, and needs no declaration. Table(7) is whole table 7, which lives in one shard.
type Table = keyspace.Table

// Sharded returns a table that spreads its keys over all shards, for traffic that one owner cannot carry.
// It is never coarsened, and a range there asks every shard. It is a different table from Table(id).
//
// Tables are whole by default because a call of many keys then needs one owner, and requests share more packets. Eight owners
// carried twice what one did. So shard a table whose calls are small once its owner's core is full (journal/ranges-on-sharded-tables.md).
func Sharded(id uint64) Table { return keyspace.Sharded(id) }

// A Mode is the strength of a lock. One that conflicts with all that another does is stronger, and does for it.
// A key counts once, in however many modes it is held.
type Mode = keyspace.Mode

// All modes but Increment are PostgreSQL's row-lock strengths, the weakest first, and they conflict as those do.
// The first three are the sharing modes, and stay exact. The last two are the writing modes, and are coarsened.
const (
	// KeyShare is FOR KEY SHARE, which a foreign-key check takes. It conflicts only with Exclusive.
	KeyShare = keyspace.KeyShare
	// Shared is FOR SHARE. It conflicts with Increment, NoKeyUpdate and Exclusive.
	Shared = keyspace.Shared
	// Increment is for changes that commute, such as credits, by a transaction that does not read the row. Many can hold it at once,
	// so storage must apply each atomically. It conflicts with Shared, NoKeyUpdate and Exclusive.
	// It does not do for Shared, nor Shared for it: a transaction that asks for both holds both.
	Increment = keyspace.Increment
	// NoKeyUpdate is FOR NO KEY UPDATE, for an update that leaves the row's key alone. It conflicts with all but KeyShare.
	NoKeyUpdate = keyspace.NoKeyUpdate
	// Exclusive is FOR UPDATE, for a delete or a change of key. It conflicts with every mode.
	Exclusive = keyspace.Exclusive
)

// A Request is one of those of [Txn.LockAll]: it asks for its Keys of Table in Mode.
type Request = holder.Request

// A TxnID names a transaction in errors, and in the output of the rowlock command.
type TxnID = deadlock.TxnID

// A Grant describes a call that succeeded.
type Grant struct {
	// Fence is larger than that of every earlier conflicting grant of the same keys, across owners and restarts.
	// Storage is safe against any pause if it stamps a writer's fence on a row before the row is read,
	// refusing a smaller one, and accepts the write only while that stamp is still there.
	// On a sharded table, use FenceOf.
	Fence int64
	// Cluster is the id of the cluster that made the grant, and is empty for a call of no keys. Two clusters know nothing of
	// each other's locks and fences, so storage should accept those of one id only.
	Cluster string
	// Ranges are those that the transaction now holds in the table in the writing modes: the lowest 16.
	// That of another call which has yet to return is left out.
	Ranges []Range
	// RangeModes has the mode of each of Ranges: NoKeyUpdate or Exclusive.
	RangeModes []Mode
	// Entries is what it retains in the table: one for a key, and two for a range. Keys inside a range that was asked for
	// may count until the transaction's next call in that table and their shard.
	Entries int
	// Budget is the one that applied to this call. An adaptive budget is 16,000,000, or 10,000 for a call at which it has fallen.
	// It can be 0 for a call of no keys.
	Budget int
	// Waited is how long the call stood in a queue. Of a LockAll, it is the wait of all its requests in that table.
	Waited time.Duration
	// Truncated says that a limit has made LockAvailable leave out keys that were free.
	// If it is false, each candidate that was passed over was held or awaited by another transaction.
	Truncated bool

	table  Table
	mode   Mode
	shards int
	fences map[int]int64
	txn    *Txn
	call   grants.Span // in txn
}

// FenceOf returns the fence for k, which must be one of the keys granted, or lie in the range granted.
func (g Grant) FenceOf(k Key) int64 {
	if g.fences == nil {
		return g.Fence
	}
	return g.fences[g.table.ShardOf(k, g.shards)]
}

// The kinds of failure, for errors.Is.
var (
	// ErrDeadlock fails the waiting calls of a deadlock's victim, as a *DeadlockError. The victim keeps its locks
	// to undo its work, until Release but for at most 0.8 s. Its Err is both ErrDeadlock and ErrAborted.
	ErrDeadlock = deadlock.Err
	// ErrAborted means that the transaction has lost locks, or is about to. It must not commit.
	ErrAborted = holder.ErrAborted
	// ErrLimit means that a call would pass a table's exact limit, a node's lock memory, or one of the fixed limits in rule 11 of
	// docs/internals/rules.md, such as the 4,096 tables that a transaction may use in one shard. It changed nothing.
	ErrLimit = holder.ErrLimit
	// ErrConflict means that TryLock or TryLockRange would have had to wait. It comes as a *BlockedError.
	ErrConflict = holder.ErrConflict
	// ErrUnavailable means that a shard cannot be reached now, or that the cluster is closed. Release the transaction, and try again.
	ErrUnavailable = holder.ErrUnavailable
	// ErrFull is an ErrUnavailable by which an overloaded client itself refuses a call: see WithBurst and WithMaxOpen.
	// A retry would only add to the load, so pass the refusal on, as Run does.
	ErrFull = holder.ErrFull
	// ErrInvalid means that a call can never succeed as it is, such as one on a released transaction.
	ErrInvalid = holder.ErrInvalid
	// ErrYield asks a transaction to let go, because it waits for something long while others wait for it. It comes as
	// a *YieldError. The transaction is not aborted, and keeps its locks until it releases or rolls back. See WithYield.
	ErrYield = holder.ErrYield
	// ErrNotFound means that Attach has found no transaction of that name: it was never prepared, has ended, or has lost all its locks.
	ErrNotFound = holder.ErrNotFound
	// ErrTimeout means that a call outlasted WithLockTimeout. It is also context.DeadlineExceeded.
	ErrTimeout = driver.ErrTimeout
)

// A BlockedError says who was in the way of a call that would not wait, or whose lock timeout or deadline has passed.
// Find it with errors.As. There is none if the call was waiting for a shard, or its owner did not answer in time. Its fields are:
//
//	Err     ErrConflict, ErrTimeout or context.DeadlineExceeded, which errors.Is finds too
//	Table   where the call was blocked
//	Key     the first key at which it met the holder
//	Mode    what it asked for
//	Holder  a transaction that was in its way; zero if it waited outside a jammed table
//	Label   the holder's
//	Queued  the holder did not have the key, but had a call ahead in its queue, or blocked one
//	Gap     they met in a coarsened range, the holder's or the one that the call needed, so perhaps only one has named the key
type BlockedError = holder.BlockedError

// A DeadlockError tells a victim which cycle it was on. Its field Cycle lists the Waits, the victim's first,
// and Length counts them; of a cycle of hundreds, Cycle has only some.
type DeadlockError = deadlock.Error

// A YieldError says why a call failed with ErrYield. Its field Stuck is the Wait of that call, in Shard, and has no Holder
// if that shard did not answer. Queue says that it was the queue for that key that was long. HeldUp is another transaction's Wait for a lock of this one.
type YieldError = holder.YieldError

// A Wait is one step of a cycle, or of a chain: Waiter (with its Label) asked for Keys of Table in Mode, and Holder has them.
// If Gap is set they meet in a coarsened range, the holder's or the one that the waiter needs, and so may share no row.
type Wait = deadlock.Wait
