package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// Bulk is what one large transaction cost.
type Bulk struct {
	Lock    time.Duration `json:"lock_ns"` // in its calls; making the keys is not counted
	Release time.Duration `json:"release_ns"`
	Entries int           `json:"entries"` // the most retained
}

// bulk locks a settlement's rows unpaced and alone. Instead of noting millions of keys it checks
// from outside: some rows and gaps are held, the keys next to the span are free, and after release all are.
func (r runner) bulk(ctx context.Context) (*Result, error) {
	s, result, b := r.Settlements()[0], r.newResult(clock.Now()), &Bulk{}
	result.Bulk, r.clients = b, r.scattered(r.clients)
	first, last := s.Row(0), s.Row(s.Rows-1)
	r.probe(ctx, result, false, first) // also connects, which is no part of the cost
	r.sample(ctx, result, true)

	txn := r.clients[0].Begin(workload.Options{Class: workload.Settling})
	var keys []keyspace.Key
	var ranges []keyspace.Range
	for i := int64(0); i < s.Rows; i += int64(s.CallSize) {
		keys = s.AppendRows(keys[:0], i)
		begun := time.Now()
		grant, err := txn.Lock(ctx, s.Table, cmp.Or(s.Mode, keyspace.Exclusive), keys)
		if err != nil {
			return nil, fmt.Errorf("after %d rows: %w", i, err)
		}
		b.Lock, b.Entries, ranges = b.Lock+time.Since(begun), max(b.Entries, grant.Entries), grant.Ranges
	}
	r.sample(ctx, result, true)

	held := []int64{first, s.Row(s.Rows / 2), last}
	if gap := s.Row(s.Rows/3) + 1; r.Scatter == "" && slices.ContainsFunc(ranges, func(r keyspace.Range) bool { return r.Contains(keyspace.Int(gap)) }) {
		held = append(held, gap)
	}
	r.probe(ctx, result, true, held...)
	if r.Scatter == "" || len(ranges) == 0 { // a range around scattered rows takes in the other keys too
		r.probe(ctx, result, false, first-1, last+1)
	}
	begun := time.Now()
	if err := txn.Release(ctx); err != nil {
		return nil, err
	}
	b.Release = time.Since(begun)
	r.probe(ctx, result, false, held...)
	return result, nil
}

// probe has another transaction ask for each key, and notes a conflict unless it is held, or free, as expected.
func (r runner) probe(ctx context.Context, result *Result, held bool, keys ...int64) {
	patience, want := 5*time.Second, "free"
	if held {
		patience, want = 100*time.Millisecond, "held"
	}
	for _, key := range keys {
		txn := r.clients[len(r.clients)-1].Begin(workload.Options{})
		lockCtx, cancel := context.WithTimeout(ctx, patience)
		_, err := txn.Lock(lockCtx, r.Settlements()[0].Table, keyspace.Exclusive, []keyspace.Key{keyspace.Int(key)})
		cancel()
		_ = txn.Release(ctx) // if it fails, the next probe finds the key held
		if held == (err == nil) {
			result.Conflicts++
			result.FirstConflict = cmp.Or(result.FirstConflict, fmt.Sprintf("key %d should be %s, but asking for it returned %v", key, want, err))
		}
	}
}
