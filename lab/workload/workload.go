// Package workload generates the transactions that benchmarks and fault tests run.
//
// A workload sees only the interfaces Client and Txn, so the same one drives rowlock, its peers, and
// either of them inside a checker. It judges nothing: it reports each Outcome and carries on,
// whatever fails. What a transaction asks for, and when it is due, follow from the seed alone.
package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A Workload begins transactions from env.Start to env.End, and returns once they have all ended.
// Ending ctx fails those still open and begins no more, so give it a deadline well after env.End.
type Workload interface {
	Run(ctx context.Context, env *Env)
}

// Env is what a workload runs against.
type Env struct {
	Clients    []Client // used in turn
	Seed       uint64
	Start, End clock.Time
	// This generator is number Part, from 0, of Parts that share the workload and the seed.
	// Rates are for all of them together. Zero Parts means one.
	Part, Parts int
	Report      func(Outcome) // called from many goroutines; may be nil

	LullStart, LullEnd clock.Time // open loops begin nothing in between
	// The callers of the first client stand still in between, and then all begin at once.
	StillFrom, StillUntil clock.Time
	// Lost, if set, says whether a key is in a shard that a fault takes away at some time in the run.
	Lost func(keyspace.Table, keyspace.Key) bool

	ramp time.Duration // see Short.Ramp
}

// A Class is a kind of transaction. Outcomes are reported apart for each.
type Class string

// The classes.
const (
	Bystander  Class = "bystander"  // a short transaction that wants nothing in a settlement's span
	WantedRow  Class = "wanted-row" // one that begins with a settled row
	WantedGap  Class = "wanted-gap" // one that begins with a gap between settled rows
	KeyCheck   Class = "key-check"  // one whose first call is a foreign-key check on a settled row
	Waiter     Class = "waiter"     // one whose last step needs a settled row, or a row of an Obstacle
	Chained    Class = "chained"    // one of an Obstacle's chain
	Settling   Class = "settlement" // one attempt at a whole settlement
	SettleCall Class = "settlement-call"
	Trespass   Class = "trespass" // one that was granted a row of a settlement which still held it
	Ring       Class = "ring"     // one outcome for all of a ring's members
	Transfer   Class = "transfer"
	Fee        Class = "fee" // a payment that locks the fee account
)

// An Outcome is how one transaction went.
type Outcome struct {
	Class    Class
	Table    keyspace.Table // of a settlement
	Due      clock.Time     // when it was scheduled; of a ring, when its closing call was made
	Begun    clock.Time     // later than Due by the generator's own lateness
	Acquired clock.Time     // when it had its last lock, or failed; of a ring, when its first victim was told
	Released clock.Time
	Calls    int   // to Lock
	Keys     int   // granted
	Entries  int   // the most that a settlement retained
	Waited   bool  // the service queued a call; of WantedRow and WantedGap, the first call
	Victims  int   // of a ring, its members that were aborted; of a transfer, its attempts
	Told     error // of a ring, the error that a victim got
	Err      error

	LongestCall time.Duration    // of a short transaction, granted or not
	SlowestIn   keyspace.Table   // the first table of that call
	Queued      time.Duration    // how long its granted calls stood in queues
	CallTimes   [6]time.Duration // its first few calls, of which
	Timed       int              // so many are filled in
	NeedsLost   bool             // it wants a key of which Env.Lost is true
	Yields      int              // attempts that yielded
	Timeouts    int              // attempts of a buyer that ran out of patience
	Retries     map[Cause]int64  // attempts after the first, by what ended the one before
	Earlier     []rowlock.TxnID  // the attempts that were retried, if the service names them
	Last        rowlock.TxnID    // and the one that was not
}

// Together runs workloads at the same time.
type Together []Workload

// Run implements Workload.
func (ws Together) Run(ctx context.Context, env *Env) {
	var wg sync.WaitGroup
	for _, w := range ws {
		wg.Go(func() { w.Run(ctx, env) })
	}
	wg.Wait()
}

func (e *Env) parts() int { return max(e.Parts, 1) }

func (e *Env) client(n uint64) Client { return e.Clients[n%uint64(len(e.Clients))] }

// stream returns the seed of this generator's random numbers for one purpose.
func (e *Env) stream(c Class) uint64 {
	return keyspace.Mix(keyspace.Mix(e.Seed) + keyspace.Bytes([]byte(c)).Hash() + uint64(e.Part))
}

// dice returns the random numbers of a stream's nth transaction, whichever goroutine gets to run it.
func dice(stream, n uint64) *rand.Rand { return rand.New(rand.NewPCG(stream, keyspace.Mix(n))) }

// finish releases txn and reports o. A failed release fails the transaction.
func (e *Env) finish(ctx context.Context, txn Txn, o Outcome) error {
	if err := txn.Release(ctx); o.Err == nil {
		o.Err = err
	}
	o.Released = clock.Now()
	e.report(o)
	return o.Err
}

func (e *Env) report(o Outcome) {
	if e.Report != nil {
		e.Report(o)
	}
}

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 10*time.Millisecond { // too short to be worth a timer and a select
		time.Sleep(d)
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Between draws a duration whose logarithm is uniform, so that short ones are common and long ones still occur.
func Between(r *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.Float64()))
}

// Evenly draws a whole number of milliseconds, each as likely as any other.
func Evenly(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N((most-least).Milliseconds()))*time.Millisecond
}
