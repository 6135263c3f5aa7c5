// Package grants tells package pgfence what the exported fields of a rowlock.Grant do not: whose grant it is, and of which table.
package grants

import (
	"slices"
	"sync"
	"sync/atomic"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// An Origin is where a grant comes from.
type Origin struct {
	Table  keyspace.Table
	Shards int
	Began  clock.Time                // its transaction
	Log    *Log                      // of its transaction
	Call   Span                      // that returned it
	Held   func([]keyspace.Key) bool // whether these keys of the grant are sure to be held at this instant
}

// OriginOf takes a rowlock.Grant, and reports false if no transaction has returned that. Package rowlock sets it.
var OriginOf func(grant any) (Origin, bool)

// A Log has the fences of a transaction's writing grants in each table, from its first call for Increment there.
// A stamp with one of those is the transaction's own, and no reason to refuse its increment.
// It also has what the transaction has given back since that call: see frees.go. It is safe for concurrent use.
type Log struct {
	opened    atomic.Pointer[openLog] // so other transactions allocate nothing
	now       atomic.Uint64           // a Moment
	lastFreed atomic.Uint64           // the Moment after the latest RollbackTo or Unlock
	freeing   atomic.Int32            // calls of RollbackTo and Unlock that are under way
}

type openLog struct {
	mu         sync.Mutex
	fences     map[keyspace.Table]map[int][]int64 // by shard, in rising order
	since      map[keyspace.Table]Moment          // each was opened
	rolledBack []Span                             // apart, and in order
	unlocked   map[row]Span
}

// Open precedes a call for Increment.
func (l *Log) Open(table keyspace.Table) {
	if l.opened.Load() == nil {
		l.opened.CompareAndSwap(nil, &openLog{fences: map[keyspace.Table]map[int][]int64{}, since: map[keyspace.Table]Moment{}, unlocked: map[row]Span{}})
	}
	l.with(func(open *openLog) {
		if open.fences[table] == nil {
			open.fences[table], open.since[table] = map[int][]int64{}, l.Now()
		}
	})
}

// Add follows a writing grant.
func (l *Log) Add(table keyspace.Table, shard int, fence int64) {
	l.with(func(open *openLog) {
		if shards := open.fences[table]; shards != nil {
			at, _ := slices.BinarySearch(shards[shard], fence)
			shards[shard] = slices.Insert(shards[shard], at, fence)
		}
	})
}

// After returns the fences above the given one.
func (l *Log) After(table keyspace.Table, shard int, fence int64) (later []int64) {
	l.with(func(open *openLog) {
		all := open.fences[table][shard]
		at, _ := slices.BinarySearch(all, fence+1)
		later = slices.Clone(all[at:])
	})
	return later
}

func (l *Log) with(f func(*openLog)) {
	if open := l.opened.Load(); open != nil {
		open.mu.Lock()
		defer open.mu.Unlock()
		f(open)
	}
}
