package workload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A Picker is a Txn that has SKIP LOCKED.
type Picker interface {
	LockAvailable(ctx context.Context, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) ([]keyspace.Key, error)
}

// LockAvailable fails unless txn is a Picker.
func LockAvailable(ctx context.Context, txn Txn, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) ([]keyspace.Key, error) {
	if p, ok := txn.(Picker); ok {
		return p.LockAvailable(ctx, table, mode, limit, keys)
	}
	return nil, errors.ErrUnsupported
}

// Jobs is a queue that never runs dry. Each worker reads its oldest jobs, locks the first that are free, does them and deletes them.
// Each generator has a queue of its own.
type Jobs struct {
	Table             keyspace.Table
	Workers           int
	Candidates, Batch int // how many jobs a worker reads, and how many it takes
	Hold              time.Duration
}

// A jobQueue stands for the database.
type jobQueue struct {
	sync.Mutex
	oldest []keyspace.Key // replaced, and never changed
	next   int64
}

func (q *jobQueue) read() []keyspace.Key {
	q.Lock()
	defer q.Unlock()
	return q.oldest
}

// replace deletes the jobs that are done, and adds so many.
func (q *jobQueue) replace(done []keyspace.Key, added int) {
	q.Lock()
	defer q.Unlock()
	q.oldest = slices.DeleteFunc(slices.Clone(q.oldest), func(k keyspace.Key) bool { return slices.Contains(done, k) })
	for range added {
		q.oldest, q.next = append(q.oldest, keyspace.Int(q.next)), q.next+1
	}
}

// Run implements Workload.
func (j Jobs) Run(ctx context.Context, env *Env) {
	q := &jobQueue{next: int64(env.Part) << 40}
	q.replace(nil, j.Candidates)
	env.closedLoop(ctx, j.Workers, func(ctx context.Context, n uint64, due clock.Time) {
		o := Outcome{Class: Bystander, Due: due, Begun: due}
		for o.Keys == 0 && o.Err == nil {
			txn := env.client(n).Begin(Options{Class: o.Class})
			o.Err = cmp.Or(j.work(ctx, txn, q, &o), txn.Release(ctx))
		}
		o.Released = clock.Now()
		env.report(o)
	})
}

// work may find that all it has locked was done by others since it read the queue.
func (j Jobs) work(ctx context.Context, txn Txn, q *jobQueue, o *Outcome) error {
	taken, err := LockAvailable(ctx, txn, j.Table, keyspace.Exclusive, j.Batch, q.read())
	left := q.read()
	taken = slices.DeleteFunc(taken, func(k keyspace.Key) bool { return !slices.Contains(left, k) })
	if o.Calls, o.Keys, o.Acquired = o.Calls+1, len(taken), clock.Now(); len(taken) > 0 {
		time.Sleep(j.Hold)
		q.replace(taken, len(taken))
	}
	return err
}
