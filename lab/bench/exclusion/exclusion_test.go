package exclusion

import (
	"context"
	"errors"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// A pushover grants everything, and a call of two keys as the range between them.
type pushover struct{ err error }

func (*pushover) Begin(workload.Options) workload.Txn { return &pushover{} }
func (*pushover) Validate(context.Context) error      { return nil }
func (*pushover) Release(context.Context) error       { return nil }
func (p *pushover) Err() error                        { return p.err }
func (*pushover) Lock(_ context.Context, _ keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (g workload.Grant, _ error) {
	if len(keys) == 2 {
		g.Ranges, g.RangeModes = []keyspace.Range{{Lo: keys[0], Hi: keys[1]}}, []keyspace.Mode{mode}
	}
	return g, nil
}

func TestWhatCountsAsAViolation(t *testing.T) {
	type step func(a, b workload.Txn)
	lock := func(second bool, table keyspace.Table, mode keyspace.Mode, ns ...int64) step {
		return func(a, b workload.Txn) {
			var keys []keyspace.Key
			for _, n := range ns {
				keys = append(keys, keyspace.Int(n))
			}
			if second {
				a = b
			}
			_, _ = a.Lock(t.Context(), table, mode, keys)
		}
	}
	release := func(a, _ workload.Txn) { _ = a.Release(t.Context()) }
	abort := func(a, _ workload.Txn) { a.(*txn).Txn.(*pushover).err = errors.New("aborted") }
	const A, B, s, x = false, true, keyspace.Shared, keyspace.Exclusive
	const k, n = keyspace.KeyShare, keyspace.NoKeyUpdate
	for name, c := range map[string]struct {
		violated bool
		steps    []step
	}{
		"two writers":              {true, []step{lock(A, 1, x, 5), lock(B, 1, x, 5)}},
		"a reader and a writer":    {true, []step{lock(A, 1, x, 5), lock(B, 1, s, 5)}},
		"an upgrade too soon":      {true, []step{lock(A, 1, s, 5), lock(B, 1, s, 5), lock(A, 1, x, 5)}},
		"a gap of a range":         {true, []step{lock(A, 1, x, 1, 9), lock(B, 1, s, 5)}},
		"a range over a key":       {true, []step{lock(B, 1, s, 5), lock(A, 1, x, 1, 9)}},
		"ranges that touch":        {true, []step{lock(A, 1, x, 1, 9), lock(B, 1, x, 9, 20)}},
		"a reader in an update":    {true, []step{lock(A, 1, n, 1, 9), lock(B, 1, s, 5)}},
		"a check on a deleted row": {true, []step{lock(A, 1, n, 1, 9), lock(A, 1, x, 5), lock(B, 1, k, 5)}},
		"one deleted beforehand":   {true, []step{lock(A, 1, x, 5), lock(A, 1, n, 1, 9), lock(B, 1, k, 5)}},
		"checks in an update":      {false, []step{lock(B, 1, k, 4), lock(A, 1, n, 1, 9), lock(B, 1, k, 5)}},
		"two readers":              {false, []step{lock(A, 1, s, 5), lock(B, 1, s, 5)}},
		"two tables":               {false, []step{lock(A, 1, x, 1, 9), lock(A, 1, x, 10), lock(B, 2, x, 5), lock(B, 2, x, 10)}},
		"its own locks":            {false, []step{lock(A, 1, s, 5), lock(A, 1, x, 5), lock(A, 1, x, 1, 9)}},
		"beside a range":           {false, []step{lock(A, 1, x, 1, 9), lock(B, 1, x, 0), lock(B, 1, x, 10)}},
		"after release":            {false, []step{lock(A, 1, x, 1, 9), lock(A, 1, x, 10), release, lock(B, 1, x, 5), lock(B, 1, x, 10)}},
		"after an abort":           {false, []step{lock(A, 1, x, 5), abort, lock(B, 1, x, 5)}},
	} {
		checker := New()
		client := checker.Wrap(&pushover{})
		a, b := client.Begin(workload.Options{}), client.Begin(workload.Options{})
		for _, step := range c.steps {
			step(a, b)
		}
		if n, first := checker.Violations(); n > 0 != c.violated {
			t.Errorf("%s: %d violations %s", name, n, first)
		}
	}
}

type remotePushover struct {
	pushover
	heldThrough clock.Time
}

func (*remotePushover) Begin(workload.Options) workload.Txn { return &remotePushover{} }
func (p *remotePushover) HeldThrough() clock.Time           { return p.heldThrough }

func TestAnOverlapOfRemoteHoldersCountsIfBothAreVouchedFor(t *testing.T) {
	const past, future = -time.Hour, time.Hour
	for name, c := range map[string]struct {
		atFirst, atLast [2]time.Duration // for how long each is vouched for
		violations      int64
	}{
		"both trust":              {[2]time.Duration{future, future}, [2]time.Duration{future, future}, 1},
		"the first has lapsed":    {[2]time.Duration{past, future}, [2]time.Duration{past, future}, 0},
		"the grant came too late": {[2]time.Duration{future, past}, [2]time.Duration{future, past}, 0},
		"both succeed afterwards": {[2]time.Duration{past, past}, [2]time.Duration{future, future}, 1},
	} {
		checker, txns := New(), [2]*remotePushover{}
		for i := range txns {
			wrapped := checker.Wrap(&remotePushover{}).Begin(workload.Options{})
			txns[i] = wrapped.(*txn).Txn.(*remotePushover)
			txns[i].heldThrough = clock.Now().Add(c.atFirst[i])
			_, _ = wrapped.Lock(t.Context(), 1, keyspace.Exclusive, []keyspace.Key{keyspace.Int(5)})
		}
		for i := range txns {
			txns[i].heldThrough = clock.Now().Add(c.atLast[i])
		}
		if n, _ := checker.Violations(); n != c.violations || checker.Lapsed() != 1-n {
			t.Errorf("%s: %d violations, and %d overlaps are excused", name, n, checker.Lapsed())
		}
	}
}
