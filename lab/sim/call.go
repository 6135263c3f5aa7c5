package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

type operation string

const (
	lock          operation = "Lock"
	lockRange     operation = "LockRange"
	lockAll       operation = "LockAll"
	lockTable     operation = "LockTable"
	tryLock       operation = "TryLock"
	tryLockRange  operation = "TryLockRange"
	lockPrefix    operation = "LockPrefix"
	lockAvailable operation = "LockAvailable"
	rollback      operation = "RollbackTo"
	unlock        operation = "Unlock"
	validate      operation = "Validate"
	prepare       operation = "Prepare"
	release       operation = "Release"
	idle          operation = "idle"
)

// A call is one of the workload's.
type call struct {
	*holder.Call
	op           operation
	txn          *txn
	then         func()
	began, ended time.Duration
	state        callState
	settings     int // as in txn

	// Of a call for locks.
	requests   []*request
	spans      bool // it has several parts
	limit      int
	candidates []keyspace.Key // of a LockAvailable, in its order
	contended  claim          // of one that cannot wait: what others have held or awaited in its table since it began
	recalls    []recall
	heldIn     uint64  // the shards where its transaction held locks when it last sent an UNDO
	withdrawn  uint64  // the shards where an UNDO is the last that it has sent
	wasGranted bool    // an owner has had a record of it
	gaveBack   bool    // before its context ended, and it has not asked again
	coarsened  bool    // a part that was allowed to coarsen has been granted, and there is such a range
	reordered  bool    // it may pass others, to end a cycle of queues
	mustFail   bool    // an Unlock has gone ahead beside it
	void       Promise // unless empty, any record or wait of it breaks this

	// Its transaction as it was when it began.
	rollbacks, yielded, earlier int // the last counts requests
	weight                      int64
	mirrored                    bool
	coarse                      [maxTables]claim
	busySince                   time.Duration // when the oldest call began that it had out; they may yield as one

	// Of a rollback or an unlock.
	savepoint holder.Savepoint
	frees     *request
}

type callState uint8

const (
	out       callState = iota
	cancelled           // its context has ended
	abandoned           // and its caller has stopped waiting for the owners
	returned
)

// A request is what a call asks of one table. Only LockAll has several.
type request struct {
	*call
	table    int
	mode     keyspace.Mode
	keys     keySet
	unlocked keySet // those of its keys that an unlock has freed since, or that a LockAvailable has not returned
}

func (q *request) claim() claim { return claimOf(q.keys&^q.unlocked, q.mode) }

// claimIn returns all that c asks of a table.
func (c *call) claimIn(table int) (all claim) {
	for _, q := range c.requests {
		if q.table == table {
			all.add(q.claim())
		}
	}
	return all
}

func (c *call) locks() bool { return len(c.requests) > 0 }

func (c *call) canWait() bool {
	return c.locks() && c.op != tryLock && c.op != tryLockRange && c.op != lockAvailable
}

func (c *call) isRange() bool {
	return c.op == lockRange || c.op == tryLockRange || c.op == lockPrefix || c.op == lockTable
}

func (c *call) succeeded() bool { return c.state == returned && c.Err == nil }

func (c *call) names(table int) bool { return c.claimIn(table).all != 0 }

func (c *call) String() string {
	s := fmt.Sprintf("%s %s", c.txn, c.op)
	for _, q := range c.requests {
		s += fmt.Sprintf(" table %d %s %v", q.table, q.mode, q.keys)
	}
	if c.savepoint != 0 {
		s += fmt.Sprintf(" from call %d", c.savepoint)
	}
	if c.frees != nil {
		s += fmt.Sprintf(" table %d %v", c.frees.table, c.frees.keys)
	}
	return s
}

// callOf returns the call for locks that an owner knows by the given number.
func (t *txn) callOf(number uint64) *call {
	for _, q := range slices.Backward(t.made) {
		if first := q.Number(); first != 0 && first <= number {
			return q.call
		}
	}
	return nil
}

// rangeKinds go by transaction, which takes no draw and so leaves most seeds their course.
var rangeKinds = [...]operation{lockRange, lockRange, lockRange, lockRange, lockPrefix, tryLockRange}

func (r *run) prepare(c *call) {
	if c.op == lockRange {
		c.op = rangeKinds[c.txn.Seq%uint64(len(rangeKinds))]
	}
	switch c.op {
	case rollback:
		c.savepoint = oneOf(r.Rand, c.txn.savepoints...)
		c.SetRollback(c.savepoint)
	case prepare:
		must(c.SetPrepare(c.txn.String()))
	case validate:
		c.SetValidate()
	default:
		must(r.prepareKeys(c))
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (r *run) prepareKeys(c *call) error {
	q, keys := r.drawRequest(c)
	tb := r.tables[q.table]
	for shard := 0; c.isRange() && tb.id.IsSharded() && shard < r.Shards; shard++ {
		r.dependOn(c.txn, shard)
		c.spans = shard > 0
	}
	switch {
	case c.op == lockPrefix:
		ends := keyspace.Prefix(keys[0].Append(nil)[:8])
		q.keys = spanOf(ends)
		return c.SetRange(r.Shards, tb.id, q.mode, ends.Lo, ends.Hi)
	case c.op == lockRange || c.op == tryLockRange:
		lo := r.Rand.IntN(len(tb.keys))
		ends := keyspace.Range{Lo: tb.keys[lo], Hi: tb.keys[min(lo+r.Rand.IntN(8), len(tb.keys)-1)]}
		q.keys = spanOf(ends)
		if c.op == tryLockRange {
			return c.SetTryRange(r.Shards, tb.id, q.mode, ends.Lo, ends.Hi)
		}
		return c.SetRange(r.Shards, tb.id, q.mode, ends.Lo, ends.Hi)
	case c.op == lockTable:
		q.keys = span(0, 63)
		return c.SetTable(r.Shards, tb.id, q.mode)
	case c.op == unlock:
		c.requests, c.frees, c.savepoint = nil, q, oneOf(r.Rand, c.txn.savepoints...)
		return c.SetUnlock(r.Shards, tb.id, c.savepoint, keys)
	case c.op == lockAvailable:
		c.limit, c.candidates = 1+r.Rand.IntN(len(keys)), keys
		return c.SetAvailable(r.Shards, tb.id, q.mode, c.limit, keys)
	case c.op == tryLock:
		return c.SetLock(r.Shards, tb.id, q.mode, true, keys)
	case c.op == lockAll:
		all := []holder.Request{{Table: tb.id, Mode: q.mode, Keys: keys}}
		for range oneOf(r.Rand, 1, 1, 2, 3) {
			q, keys := r.drawRequest(c)
			all = append(all, holder.Request{Table: r.tables[q.table].id, Mode: q.mode, Keys: keys})
		}
		c.spans = true
		return c.SetLockAll(r.Shards, all)
	}
	c.op = lock
	return c.SetLock(r.Shards, tb.id, q.mode, false, keys)
}

// drawRequest adds a request to c, and returns its keys as an application would pass them.
// Calls of one transaction on the same keys are where the subtleties are.
func (r *run) drawRequest(c *call) (q *request, keys []keyspace.Key) {
	t, table, mode := c.txn, r.Rand.IntN(len(r.tables)), oneOf(r.Rand, r.modes...)
	more := oneOf(r.Rand, 1, 1, 1, 2, 3, 0)
	switch {
	case t.last == nil:
	case r.repeats && r.OneIn(2):
		table, mode, more = t.last.table, t.last.mode, 1
		keys = slices.Clone(t.lastKeys[r.Rand.IntN(len(t.lastKeys)):])
	case r.OneIn(3) || c.op == unlock:
		table, keys = t.last.table, []keyspace.Key{oneOf(r.Rand, t.lastKeys...)}
	}
	if more == 0 {
		more = 1 + r.Rand.IntN(len(r.tables[table].keys))
	}
	for range more {
		keys = append(keys, oneOf(r.Rand, r.tables[table].keys...))
	}
	t.last, t.lastKeys = r.addRequest(c, table, mode, keys), keys
	return t.last, keys
}

func (r *run) addRequest(c *call, table int, mode keyspace.Mode, keys []keyspace.Key) *request {
	q, shards := &request{call: c, table: table, mode: mode, keys: setOf(keys)}, 0
	for shard, there := range r.tables[table].in {
		if there&q.keys != 0 {
			r.dependOn(c.txn, shard)
			shards++
		}
	}
	c.spans, c.requests = c.spans || shards > 1, append(c.requests, q)
	return q
}

func (r *run) dependOn(t *txn, shard int) {
	t.shards |= 1 << shard
	t.hosts |= r.views[shard].owners
}

func (r *run) start(c *call) {
	t, p := c.txn, c.txn.client
	r.Logf("%s", c)
	if c.locks() {
		r.checkWeight(t)
	}
	c.Data, c.Traced, c.began, t.calls = c, t.Seq%8 == 0, r.Now, append(t.calls, c)
	c.rollbacks, c.yielded, c.earlier, c.weight = t.rollbacks, t.yielded, len(t.made), t.Locked()
	c.coarse, c.busySince, c.mirrored, c.settings = t.coarse, t.calls[0].began, t.Mirrored(), r.OldestSettings()
	switch {
	case c.locks():
		t.noteAsked(c)
		r.noteContention(c)
		if !c.canWait() {
			t.awaits = nil // that ends the wait for its whole transaction
		}
	case c.op == unlock:
		t.unlocks[c.frees.table] |= c.frees.keys
	case c.op == rollback:
		t.rollbacks++
		t.disown(c)
	case c.op == prepare:
		t.stage, t.awaits = preparing, nil
		r.dependOn(t, wire.Home(t.String(), r.Shards))
	case c.op == release:
		t.releasing = true
		if t.cause == nil && !t.trusted() {
			r.counts.Doubted++
		}
	}
	if r.timeouts && r.OneIn(4) {
		patience := r.Between(0, oneOf(r.Rand, 4*r.Latency, 20*ms, time.Second))
		if isLockTimeout := patience%2 == 1; isLockTimeout {
			c.Timeout = patience
		} else {
			c.Deadline = p.Clock().Add(patience)
		}
		p.After(patience, func() { r.cancel(c) })
	}
	sent := r.requests
	p.Holder.Start(&t.Txn, c.Call, p.Clock())
	if unsent := r.requests == sent && c.state == out; unsent && r.givesUpUnsent(t) {
		r.counts.Unsent++
		p.After(0, func() { r.cancel(c) })
	}
	if c.op == unlock && !errors.Is(c.Err, holder.ErrInvalid) {
		t.disown(c)
		for _, o := range t.calls {
			o.mustFail = o.mustFail || o.names(c.frees.table)
		}
	}
}

// givesUpUnsent reports whether the contexts of t end as soon as a call cannot leave. It takes no draw, and so leaves the other seeds their course.
func (r *run) givesUpUnsent(t *txn) bool { return r.timeouts && r.seed%2 == 1 && t.Seq%3 == 0 }

func (r *run) cancel(c *call) {
	p := c.txn.client
	if c.state != out {
		return
	}
	r.Logf("%s: its context ends", c)
	c.state = cancelled
	p.Holder.Withdraw(c.Call, p.Clock())
	p.After(holder.WithdrawPatience, func() {
		if c.state == cancelled {
			c.state = abandoned
			p.Holder.Abandon(c.Call, p.Clock())
		}
	})
}

// Finished is for world.Observer.
func (r *run) Finished(finished *holder.Call) {
	c, ours := finished.Data.(*call)
	if !ours { // an heir's
		finished.Data.(func())()
		return
	}
	t, was := c.txn, c.state
	r.Logf("%s returns %v", c, c.Err)
	if was == returned {
		r.fail(NoPanic, "%s returns twice", c)
	}
	c.state, c.ended, t.idleSince = returned, r.Now, r.Now
	r.handedBack = append(r.handedBack, c)
	t.calls = slices.DeleteFunc(t.calls, func(o *call) bool { return o == c })
	if !t.scans {
		r.lastReturn = r.Now
	}
	if c.Err == nil {
		r.judgeSuccess(c)
	} else {
		r.judgeFailure(c, was)
	}
	if c.then != nil {
		c.then()
	}
}
