// Package grants tells package pgfence what the exported fields of a rowlock.Grant do not: whose grant it is, and whether it is still held.
package grants

import (
	"context"
	"sync"
	"sync/atomic"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// An Origin is where a grant comes from.
type Origin struct {
	Table  keyspace.Table
	Mode   keyspace.Mode
	Shards int
	Fences map[int]int64 // by shard, in a sharded table
	Began  clock.Time    // its transaction
	Log    *Log          // of its transaction

	// Held reports whether these keys are sure to have been held from the grant until this call. It waits if the transaction is in doubt.
	Held func(context.Context, []keyspace.Key) bool
}

// OriginOf takes a rowlock.Grant, and reports false if no transaction has returned that. Package rowlock sets it.
var OriginOf func(grant any) (Origin, bool)

// HoldsAllUsed takes a *rowlock.Txn, and reports whether that has used a fence, and is sure to hold all that it was ever granted. Package rowlock sets it.
var HoldsAllUsed func(ctx context.Context, txn any) bool

// A Log has the highest fence that a transaction has used in each table and shard, and what it has given back: see frees.go.
// Its size does not grow with the transaction's calls. It is safe for concurrent use.
type Log struct {
	opened    atomic.Pointer[openLog] // so most transactions allocate nothing
	now       atomic.Uint64           // a Moment
	lastFreed atomic.Uint64           // the Moment after the latest RollbackTo or Unlock
	freeing   atomic.Int32            // calls of RollbackTo and Unlock that are under way
}

type openLog struct {
	mu         sync.Mutex
	used       map[space]int64
	rolledBack spans
	unlocked   map[row]Span
	overflow   map[keyspace.Table]spans // the calls of Unlock whose keys did not fit into unlocked
}

// A space is where fences can be compared.
type space struct {
	table keyspace.Table
	shard int
}

// Use notes that storage may come to hold a fence of the transaction. It returns the highest so far in that table and shard.
func (l *Log) Use(table keyspace.Table, shard int, fence int64) (highest int64) {
	l.with(func(open *openLog) {
		highest = max(open.used[space{table, shard}], fence)
		put(&open.used, space{table, shard}, highest)
	})
	return highest
}

func (l *Log) with(f func(*openLog)) {
	if l.opened.Load() == nil {
		l.opened.CompareAndSwap(nil, new(openLog))
	}
	open := l.opened.Load()
	open.mu.Lock()
	defer open.mu.Unlock()
	f(open)
}

// put makes the map at its first use.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
