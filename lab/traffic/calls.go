package traffic

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// long is how long the audit waits for a call, unless it says otherwise: longer than a failover.
const long = 8 * time.Second

// A keySet has some of the integer keys 0 to 63, which are all that the audit uses.
type keySet uint64

func of(keys ...int) (set keySet) {
	for _, n := range keys {
		set |= 1 << n
	}
	return set
}

func span(lo, hi int) keySet { return ^keySet(0) << lo & (^keySet(0) >> (63 - hi)) }

func (set keySet) list() (keys []keyspace.Key) {
	for ; set != 0; set &= set - 1 {
		keys = append(keys, keyspace.Int(int64(bits.TrailingZeros64(uint64(set)))))
	}
	return keys
}

// A call is one for locks, and how long to wait for it.
type call struct {
	history.Call
	timeout time.Duration
}

func lock(table keyspace.Table, mode keyspace.Mode, keys keySet) call {
	return call{history.Call{Table: table, Mode: mode, Keys: keys.list()}, long}
}

func exclusive(table keyspace.Table, keys keySet) call { return lock(table, keyspace.Exclusive, keys) }
func shared(table keyspace.Table, keys keySet) call    { return lock(table, keyspace.Shared, keys) }

func (c call) noWait() call {
	c.NoWait = true
	return c
}

// available makes c a LockAvailable of at most three keys.
func (c call) available() call {
	c.Limit = 3
	return c
}

// asRange makes c ask for all from its first key to its last.
func (c call) asRange() call {
	c.Keys, c.Range = nil, hull(c.Keys)
	return c
}

func (c call) within(timeout time.Duration) call {
	c.timeout = timeout
	return c
}

// A result is how a call went.
type result struct {
	history.Grant
	history.Outcome
	err          error
	asked, ended time.Time
}

func (r result) took() time.Duration { return r.ended.Sub(r.asked) }

func (r result) String() string {
	if r.err != nil {
		return fmt.Sprintf("%q after %v", r.err, r.took())
	}
	return fmt.Sprintf("%+v after %v", r.Grant, r.took())
}

// timed makes a call. It is not given the run's context, so that the end of a run spoils no scene.
func timed(timeout time.Duration, call func(context.Context) error) result {
	r := result{asked: time.Now()}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	r.err = call(ctx)
	r.Outcome, r.ended = history.OutcomeOf(r.err), time.Now()
	return r
}

func ask(t *history.Txn, c call) result {
	var grant history.Grant
	r := timed(c.timeout, func(ctx context.Context) (err error) {
		grant, err = t.Do(ctx, c.Call)
		return err
	})
	r.Grant = grant
	return r
}

func granted(t *history.Txn, c call) bool { return ask(t, c).err == nil }

// later makes a call without waiting for it.
func later(t *history.Txn, c call) chan result {
	outcome := make(chan result, 1)
	go func() { outcome <- ask(t, c) }()
	return outcome
}

func validate(t *history.Txn) result { return timed(long, t.Validate) }
func release(t *history.Txn) result  { return timed(long, t.Release) }

// abandon gives up on a Release at once, which must then go on in the background.
func abandon(t *history.Txn) { timed(time.Microsecond, t.Release) }

func rollBack(t *history.Txn, sp history.Savepoint) result {
	return timed(long, func(ctx context.Context) error { return t.RollbackTo(ctx, sp) })
}
