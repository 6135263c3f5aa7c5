//go:build unix

package main

import (
	"context"
	"encoding/json"
	"errors"
	"math/bits"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rowlock"
)

// now reads a clock that all processes of the machine share.
func now() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return time.Duration(t.Nano())
}

// keys is a set of the integer keys 0 to 63.
type keys uint64

func span(lo, hi int) keys { return ^keys(0) << lo & (^keys(0) >> (63 - hi)) }
func (k keys) count() int  { return bits.OnesCount64(uint64(k)) }
func (k keys) first() int  { return bits.TrailingZeros64(uint64(k)) }
func (k keys) last() int   { return bits.Len64(uint64(k)) - 1 }

func (k keys) list() (all []rowlock.Key) {
	for ; k != 0; k &= k - 1 {
		all = append(all, rowlock.Int(int64(k.first())))
	}
	return all
}

func of(ns ...int) (k keys) {
	for _, n := range ns {
		k |= 1 << n
	}
	return k
}

func number(k rowlock.Key) int { n, _ := k.Int(); return int(n) }

// An event is one line of the record: a call, a scene's outcome, a client's start, a fault, a stall, a look at a node or a reading of the clock.
// A call for locks is written twice, first without To, so that a killed client leaves its open calls behind.
type event struct {
	Op       string
	From, To time.Duration
	Txn      string        `json:",omitempty"`
	N        int           `json:",omitempty"` // counts a transaction's calls
	Table    rowlock.Table `json:",omitempty"`
	X        bool          `json:",omitempty"`
	Keys     keys          `json:",omitempty"`
	Max      int           `json:",omitempty"` // the last call that a rollback keeps
	Err      string        `json:",omitempty"`
	Got      keys          `json:",omitempty"`
	Fences   []int64       `json:",omitempty"` // of Got, in order
	Ranges   []keys        `json:",omitempty"`
	Entries  int           `json:",omitempty"`
	Waited   bool          `json:",omitempty"`
	Trusted  time.Duration `json:",omitempty"` // by Err, HeldUntil or Validate, what was granted by To is held until then
	Doubt    bool          `json:",omitempty"` // after To, the transaction was in doubt
	Lease    time.Duration `json:",omitempty"` // of a client that has started
	Silence  time.Duration `json:",omitempty"` // for how long a fault keeps its Client from every node
	Said     time.Duration `json:",omitempty"` // by the common clock
	Cycle    [][2]string   `json:",omitempty"` // waiter and holder
	Unlisted int           `json:",omitempty"` // how many more waits the cycle had
	Obstacle string        `json:",omitempty"` // of a yield, unless that was a shard
	HeldUp   string        `json:",omitempty"` // by a transaction that yielded
	Note     string        `json:",omitempty"`
	Shards   keys          `json:",omitempty"` // where a fault may abort
	Struck   []string      `json:",omitempty"` // the clients that a fault of several kinds pauses or deafens
	Client   string        `json:",omitempty"` // whom a fault may abort, or who calls through the public API
	Via      string        `json:",omitempty"` // the node that such a call goes through, or that a fault pauses
	Down     []string      `json:",omitempty"` // the addresses of the nodes that a fault ends or cuts off
	terms
}

// terms are the options of a transaction that bear on yielding.
type terms struct {
	MayYield bool   `json:",omitempty"`
	Priority int    `json:",omitempty"`
	RetryOf  string `json:",omitempty"`
	earlier  *txn
}

type recorder struct {
	out *os.File
	lie string // see lies
}

func (r *recorder) write(e *event) {
	line, _ := json.Marshal(e)
	_, _ = r.out.Write(append(line, '\n'))
}

// watchStalls records when this process did not get to run, to tell a stalled machine from a broken promise.
func (r *recorder) watchStalls() {
	for {
		from := now()
		time.Sleep(5 * time.Millisecond)
		if to := now(); to-from > 100*time.Millisecond {
			r.write(&event{Op: "stall", From: from, To: to})
		}
	}
}

func kindOf(err error) string {
	for i, kind := range []error{nil, rowlock.ErrDeadlock, rowlock.ErrAborted, rowlock.ErrLimit, rowlock.ErrConflict, rowlock.ErrUnavailable, context.DeadlineExceeded, rowlock.ErrYield} {
		if errors.Is(err, kind) {
			return []string{"", "deadlock", "aborted", "limit", "conflict", "unavailable", "timeout", "yield"}[i]
		}
	}
	return "other"
}

// A txn records the calls of a transaction.
type txn struct {
	*recorder
	real  *rowlock.Txn
	terms terms
	calls atomic.Int64
	yield atomic.Pointer[rowlock.YieldError] // its last
}

func (t *txn) start(op string) *event {
	return &event{Op: op, Txn: t.real.ID().String(), N: int(t.calls.Add(1)), From: now(), terms: t.terms}
}

func (t *txn) finish(e *event, err error) *event {
	e.To, e.Err = now(), kindOf(err)
	if err != nil && e.Err != "conflict" && e.Err != "limit" {
		e.Note = err.Error()
	}
	if until, err := t.real.HeldUntil(); err == nil {
		e.Trusted = max(e.Trusted, e.To, now()+time.Until(until))
	} else {
		e.Doubt = kindOf(err) == "unavailable"
	}
	if d := new(rowlock.DeadlockError); errors.As(err, &d) {
		for _, w := range d.Cycle {
			e.Cycle = append(e.Cycle, [2]string{w.Waiter.String(), w.Holder.String()})
		}
	}
	if y, ok := errors.AsType[*rowlock.YieldError](err); ok {
		t.yield.Store(y)
		if e.HeldUp = y.HeldUp.Waiter.String(); y.Stuck.Holder != (rowlock.TxnID{}) {
			e.Obstacle = y.Stuck.Holder.String()
		}
	}
	t.embellish(e)
	t.write(e)
	return e
}

const (
	long  = 8 * time.Second // longer than a failover
	limit = 3               // of every LockAvailable
)

// ask makes a call for locks: op is "lock", "range", "try" or "available".
func (t *txn) ask(op string, table rowlock.Table, x bool, want keys, timeout time.Duration) *event {
	e := t.start(op)
	e.Table, e.X, e.Keys = table, x, want
	t.write(e)
	op, x, want, timeout = t.distort(op, x, want, timeout)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var g rowlock.Grant
	var err error
	mode, list := map[bool]rowlock.Mode{true: rowlock.Exclusive, false: rowlock.Shared}[x], want.list()
	switch op {
	case "lock":
		g, err = t.real.Lock(ctx, table, mode, list...)
	case "range":
		g, err = t.real.LockRange(ctx, table, mode, list[0], list[len(list)-1])
	case "try":
		g, err = t.real.TryLock(ctx, table, mode, list...)
	case "available":
		list, g, err = t.real.LockAvailable(ctx, table, mode, limit, list...)
	}
	if err == nil {
		for _, k := range list {
			if e.Keys&of(number(k)) != 0 || op == "available" {
				e.Got, e.Fences = e.Got|of(number(k)), append(e.Fences, g.FenceOf(k))
			}
		}
		for _, r := range g.Ranges {
			e.Ranges = append(e.Ranges, span(number(r.Lo), number(r.Hi)))
		}
		e.Entries, e.Waited = g.Entries, g.Waited > 0
	}
	return t.finish(e, err)
}

func (t *txn) call(e *event, timeout time.Duration, f func(context.Context) error) *event {
	if e.Op == "release" || e.Op == "rollback" {
		t.write(e)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if t.lie == "late-"+e.Op {
		time.AfterFunc(300*time.Millisecond, func() { _ = f(context.Background()) })
		return t.finish(e, nil)
	}
	err := f(ctx)
	if err == nil && e.Op == "validate" {
		e.Trusted = e.From
	}
	return t.finish(e, err)
}

func (t *txn) validate() *event { return t.call(t.start("validate"), long, t.real.Validate) }

func (t *txn) release(timeout time.Duration) *event {
	return t.call(t.start("release"), timeout, t.real.Release)
}

// savepoint returns the function that rolls back to it.
func (t *txn) savepoint() func() *event {
	sp, kept := t.real.Savepoint(), int(t.calls.Load())
	return func() *event {
		e := t.start("rollback")
		e.Max = kept
		return t.call(e, long, func(ctx context.Context) error { return t.real.RollbackTo(ctx, sp) })
	}
}
