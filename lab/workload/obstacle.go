package workload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// An Obstacle is rows that stay locked for long, at the root of a convoy.
//
// The holder's rows come first in their table. Above them are the rows of each transaction of the chain, and then as many
// free rows. Waiters want the highest rows that are held, so the last transaction of a chain is all that stands in their way.
type Obstacle struct {
	Held        Settlement // the holder's rows, which it locks as fast as it can
	Chain       int        // transactions that may not yield, each waiting for the one before, and the first for the holder
	WaitingCall CallKind
	From, Until time.Duration // when waiters arrive, from the start of the run
}

// FewRows is how many rows each transaction of a chain holds. They stay exact keys under the default budget.
const FewRows = 1000

// A CallKind is how a waiter asks for a row of an Obstacle.
type CallKind string

// The kinds of call.
const (
	OneKey   CallKind = "key"   // a Lock of that row
	ManyKeys CallKind = "keys"  // a Lock of 12 held rows and 4 free ones
	KeyRange CallKind = "range" // a shared LockRange from that row to the last free one
)

// CallKinds lists every CallKind.
var CallKinds = []CallKind{OneKey, ManyKeys, KeyRange}

func (o *Obstacle) row(i int64) keyspace.Key { return keyspace.Int(o.Held.Row(i)) }

// rowsHeld counts the rows of the holder and of the first links of the chain.
func (o *Obstacle) rowsHeld(links int) int64 { return o.Held.Rows + int64(links)*FewRows }

func (o *Obstacle) heldRow(r *rand.Rand) keyspace.Key {
	if o.Chain > 0 {
		return o.row(o.rowsHeld(o.Chain-1) + r.Int64N(FewRows))
	}
	return o.row(r.Int64N(o.Held.Rows))
}

func (o *Obstacle) freeRow(r *rand.Rand) keyspace.Key {
	return o.row(o.rowsHeld(o.Chain) + r.Int64N(FewRows))
}

func (o *Obstacle) drawCall(r *rand.Rand) call {
	c := call{o.Held.Table, keyspace.Exclusive, []keyspace.Key{o.heldRow(r)}}
	switch o.WaitingCall {
	case ManyKeys:
		for range 11 {
			c.keys = append(c.keys, o.heldRow(r))
		}
		for range 4 {
			c.keys = append(c.keys, o.freeRow(r))
		}
		c.keys = sortedSet(c.keys)
	case KeyRange:
		// All these ranges overlap. If they were exclusive, the waiters would be each other's obstacle.
		c.mode, c.keys = keyspace.Shared, append(c.keys, o.row(o.rowsHeld(o.Chain)+FewRows-1))
	}
	return c
}

// Take locks the holder's rows through its own client, and forms the chain through env's.
// The function that it returns validates the holder, calls releasing, releases, and returns once the chain has ended.
func (o *Obstacle) Take(ctx context.Context, holder Client, env *Env) (release func(releasing func()) error, err error) {
	txn, whole := holder.Begin(Options{Class: Settling}), Outcome{Class: Settling, Due: clock.Now(), Begun: clock.Now()}
	var keys []keyspace.Key
	for i := int64(0); i < o.Held.Rows && whole.Err == nil; i += int64(o.Held.CallSize) {
		var grant Grant
		keys = o.Held.AppendRows(keys[:0], i)
		grant, whole.Err = txn.Lock(ctx, o.Held.Table, keyspace.Exclusive, keys)
		whole.Calls, whole.Keys, whole.Entries = whole.Calls+1, whole.Keys+len(keys), max(whole.Entries, grant.Entries)
	}
	whole.Acquired = clock.Now()
	var chain sync.WaitGroup
	for link := 0; link < o.Chain && whole.Err == nil; link++ {
		whole.Err = o.startLink(ctx, env, link, &chain)
	}
	release = func(releasing func()) error {
		defer chain.Wait()
		whole.Err = cmp.Or(whole.Err, validatePatiently(ctx, txn))
		releasing()
		return env.finish(ctx, txn, whole)
	}
	if whole.Err != nil {
		return nil, release(func() {})
	}
	return release, nil
}

// startLink returns once a transaction of the chain has its own rows. It then waits for the row below them.
func (o *Obstacle) startLink(ctx context.Context, env *Env, link int, chain *sync.WaitGroup) error {
	txn, first := env.client(uint64(link)).Begin(Options{Class: Chained}), o.rowsHeld(link)
	outcome := Outcome{Class: Chained, Due: clock.Now(), Begun: clock.Now(), Calls: 2, Keys: FewRows + 1}
	keys := make([]keyspace.Key, FewRows)
	for i := range keys {
		keys[i] = o.row(first + int64(i))
	}
	_, outcome.Err = txn.Lock(ctx, o.Held.Table, keyspace.Exclusive, keys)
	if outcome.Err != nil {
		return env.finish(ctx, txn, outcome)
	}
	chain.Go(func() {
		grant, err := txn.Lock(ctx, o.Held.Table, keyspace.Exclusive, []keyspace.Key{o.row(first - 1)})
		outcome.Acquired, outcome.Waited, outcome.Err = clock.Now(), grant.Waited > 0, err
		_ = env.finish(ctx, txn, outcome)
	})
	return nil
}

// validatePatiently lets a client that has been silent find out whether its locks were kept.
func validatePatiently(ctx context.Context, txn Txn) error {
	err := txn.Validate(ctx)
	for errors.Is(err, rowlock.ErrUnavailable) && Sleep(ctx, 10*time.Millisecond) {
		err = txn.Validate(ctx)
	}
	return err
}
