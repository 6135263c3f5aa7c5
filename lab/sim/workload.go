package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

type operation string

const (
	lock          operation = "Lock"
	lockRange     operation = "LockRange"
	lockAll       operation = "LockAll"
	lockTable     operation = "LockTable"
	tryLock       operation = "TryLock"
	lockAvailable operation = "LockAvailable"
	rollback      operation = "RollbackTo"
	unlock        operation = "Unlock"
	validate      operation = "Validate"
	release       operation = "Release"
	idle          operation = "idle"
)

// A txn is a transaction of the workload, and what the oracle knows of it.
type txn struct {
	holder.Txn
	belief
	standing
	conduct
	client *world.Client
	began  time.Duration
	hosts  world.Hosts // those that it depends on: its client, etcd, and the owners of the shards that it has asked
	shards uint64

	stepsLeft int
	lastTable int
	lastMode  keyspace.Mode
	lastKeys  []keyspace.Key
	level     uint32
	rollbacks int
	unlocks   bool    // it has begun one
	calls     []*call // not yet finished
	asks      map[uint64]*ask

	hasty                       bool // it starts all its calls without waiting for any
	scans                       bool // it is one of an endless stream, and no part of the work
	killed, releasing, released bool
	cause                       error // why it ended
	endedAt                     time.Duration
}

func (t *txn) String() string { return fmt.Sprintf("%s.%d", t.client.Name, t.Seq) }

// A call is one of the workload's.
type call struct {
	holder.Call
	op           operation
	txn          *txn
	requests     []*request      // if it locks
	spans        bool            // it has parts in several shards or requests
	kept         bool            // and its client has said that it has them all
	longWaits    int             // how many of its parts have been said to be stuck, or confined by a range
	replaces     [maxTables]bool // a part of it waits for a replacement there
	limit        int
	candidates   []keyspace.Key // of a LockAvailable, in its order
	contended    claim          // what others have held or awaited in its table since it began
	level        uint32
	rollbacks    int   // how many its transaction had begun before
	locked       int64 // its transaction's weight when it began
	yielded      int   // how often its transaction had by then
	began, ended time.Duration
	busySince    time.Duration // when the oldest call began that its transaction had out then; they may yield as one
	done         bool
	then         func()

	// Of an unlock: its table and keys, how many requests for locks came before it, and whether one on that table was out.
	table    int
	frees    keySet
	earlier  int
	mustFail bool
}

// A request is what a call asks of one table. Only LockAll has several.
type request struct {
	*call
	table    int
	mode     keyspace.Mode
	keys     keySet
	unlocked keySet // those of its keys that an unlock has freed since, or that a LockAvailable has not returned
}

func (q *request) claim() claim { return claimOf(q.keys&^q.unlocked, q.mode) }

func (c *call) locks() bool { return len(c.requests) > 0 }

func (c *call) isRange() bool { return c.op == lockRange || c.op == lockTable }

func (c *call) names(table int) bool {
	return slices.ContainsFunc(c.requests, func(q *request) bool { return q.table == table })
}

func (c *call) String() string {
	switch {
	case c.locks():
		s := fmt.Sprintf("%s %s", c.txn, c.op)
		for _, q := range c.requests {
			s += fmt.Sprintf(" table %d %s %v", q.table, q.mode, q.keys)
		}
		return s
	case c.op == unlock:
		return fmt.Sprintf("%s %s table %d level %d %v", c.txn, c.op, c.table, c.level, c.frees)
	case c.op == rollback:
		return fmt.Sprintf("%s %s level %d", c.txn, c.op, c.level)
	}
	return fmt.Sprintf("%s %s", c.txn, c.op)
}

func (r *run) addClient() {
	c := r.AddClient(r.drawLease())
	r.workers = append(r.workers, r.perClient)
	for range r.perClient {
		c.After(0, func() { r.begin(c, nil) })
	}
}

// begin starts a worker's next transaction, which like Run takes over the age and the keys of one that was aborted or yielded.
func (r *run) begin(c *world.Client, last *txn) {
	switch {
	case r.Now > r.lastBegin(c):
		r.workers[slices.Index(r.Clients, c)]--
		return
	case c.Holder.Shards() == 0:
		c.After(holder.TickEvery, func() { r.begin(c, last) })
		return
	}
	t := r.newTxn(c)
	t.stepsLeft, t.Priority = 1+r.Rand.IntN(8), oneOf[int64](r.Rand, -1, 0, 0, 0, 0, 1)
	t.MayYield = r.yields && !r.OneIn(4)
	if last != nil && (errors.Is(last.cause, holder.ErrAborted) || last.yieldedTo != nil) {
		t.inherit(last)
	}
	t.Label = oneOf(r.Rand, "", "", "transfer", strings.Repeat("x", wire.MaxLabel))
	t.hasty = r.overlap && r.OneIn(6)
	r.next(t)
}

func (r *run) newTxn(c *world.Client) *txn {
	r.lastSeq++
	t := &txn{client: c, began: r.Now, hosts: c.Host | world.Etcd, asks: map[uint64]*ask{}}
	t.Seq, t.Data, t.Born = r.lastSeq, t, int64(r.Now)
	r.txns[deadlock.TxnID{Client: c.Holder.ID(), Seq: t.Seq}] = t
	r.open = append(r.open, t)
	return t
}

func (r *run) next(t *txn) {
	t.client.After(oneOf(r.Rand, 0, r.Between(0, r.think), r.Between(0, r.think)), func() { r.step(t) })
}

func (r *run) step(t *txn) {
	if r.OneIn(3) {
		until, err := t.client.Holder.HeldUntil(&t.Txn, t.client.Clock())
		r.checkErr(t, err)
		if err == nil {
			t.certain, t.certainUntil = t.believed, until
		}
	}
	t.stepsLeft--
	if t.stepsLeft < 0 || t.cause != nil {
		r.end(t)
		return
	}
	if r.OneIn(3) {
		t.level = t.Savepoint() + 1
	}
	c := &call{op: oneOf(r.Rand, r.operations...), txn: t, level: t.level, then: func() { r.next(t) }}
	switch {
	case c.op == idle && r.OneIn(8):
		t.client.After(r.Between(0, 3*time.Second), c.then)
		return
	case c.op == idle || (c.op == rollback || c.op == unlock) && t.level == 0:
		c.op = lock
	}
	r.prepare(c)
	if r.overlap && r.OneIn(3) || t.hasty {
		c.then = nil
		r.next(t)
	}
	r.start(c)
}

// end releases t. Most transactions first wait for their calls, and some dawdle.
func (r *run) end(t *txn) {
	if len(t.calls) > 0 && t.Seq%4 > 0 {
		t.calls[0].then = func() { r.next(t) }
		return
	}
	var dawdle time.Duration
	if t.cause != nil && r.OneIn(16) {
		dawdle = r.Between(0, 1500*time.Millisecond)
	}
	if r.mayAmbushCommit(t) && r.OneIn(8) {
		dawdle = r.ambushCommit(t)
	}
	t.client.After(dawdle, func() {
		c := &call{op: release, txn: t}
		c.then = func() { t.client.After(r.Between(0, r.think), func() { r.begin(t.client, t) }) }
		c.SetRelease()
		r.start(c)
	})
}

func (r *run) prepare(c *call) {
	switch c.op {
	case rollback:
		c.level = r.Rand.Uint32N(c.level)
		c.SetRollback(c.level)
		return
	case validate:
		c.SetValidate()
		return
	}
	q, keys := r.drawRequest(c)
	tb := r.tables[q.table]
	var err error
	switch {
	case c.op == lockRange && !tb.id.IsSharded():
		lo := r.Rand.IntN(len(tb.keys))
		ends := keyspace.Range{Lo: tb.keys[lo], Hi: tb.keys[min(lo+r.Rand.IntN(8), len(tb.keys)-1)]}
		q.keys, err = spanOf(ends), c.SetRange(r.Shards, tb.id, q.mode, ends.Lo, ends.Hi)
	case c.op == lockTable:
		q.keys, err = span(0, 63), c.SetTable(r.Shards, tb.id, q.mode)
		for shard := 0; tb.id.IsSharded() && shard < r.Shards; shard++ {
			r.dependOn(c.txn, shard)
			c.spans = shard > 0
		}
	case c.op == unlock:
		c.requests, c.table, c.frees, c.level = nil, q.table, q.keys, r.Rand.Uint32N(c.level)
		err = c.SetUnlock(r.Shards, tb.id, c.level, keys)
	case c.op == lockAvailable:
		c.limit, c.candidates = 1+r.Rand.IntN(len(keys)), keys
		err = c.SetAvailable(r.Shards, tb.id, q.mode, c.limit, keys)
	case c.op == tryLock:
		err = c.SetLock(r.Shards, tb.id, q.mode, true, keys)
	case c.op == lockAll:
		all := []holder.Request{{Table: tb.id, Mode: q.mode, Keys: keys}}
		for range oneOf(r.Rand, 1, 1, 2, 3) {
			q, keys := r.drawRequest(c)
			all = append(all, holder.Request{Table: r.tables[q.table].id, Mode: q.mode, Keys: keys})
		}
		c.spans, err = true, c.SetLockAll(r.Shards, all)
	default:
		c.op, err = lock, c.SetLock(r.Shards, tb.id, q.mode, false, keys)
	}
	if err != nil {
		panic(err)
	}
}

// drawRequest adds a request to c, and returns its keys as an application would pass them.
func (r *run) drawRequest(c *call) (*request, []keyspace.Key) {
	q := &request{call: c, table: r.Rand.IntN(len(r.tables)), mode: oneOf(r.Rand, r.modes...)}
	last := c.txn.lastKeys
	again := len(last) > 0 && (r.OneIn(3) || c.op == unlock) // calls of one transaction on the same keys are where the subtleties are
	if again {
		q.table = c.txn.lastTable
	}
	tb := r.tables[q.table]
	keys := make([]keyspace.Key, oneOf(r.Rand, 1, 1, 1, 2, 3, 1+r.Rand.IntN(len(tb.keys))))
	for i := range keys {
		keys[i] = oneOf(r.Rand, tb.keys...)
	}
	if again {
		keys = append(keys, oneOf(r.Rand, last...))
	}
	if r.repeats {
		keys = r.repeat(q, keys)
		tb = r.tables[q.table]
	}
	c.txn.lastTable, c.txn.lastKeys = q.table, keys
	for _, k := range keys {
		shard := tb.id.ShardOf(k, r.Shards)
		r.dependOn(c.txn, shard)
		c.spans = c.spans || shard != tb.id.ShardOf(keys[0], r.Shards)
	}
	q.keys, c.requests = setOf(keys), append(c.requests, q)
	return q, keys
}

func (r *run) dependOn(t *txn, shard int) {
	t.shards |= 1 << shard
	t.hosts |= r.views[shard].owners
}

func (r *run) start(c *call) {
	t, p := c.txn, c.txn.client
	r.Logf("%s", c)
	c.Data, c.rollbacks, c.locked, t.calls = c, t.rollbacks, t.Locked(), append(t.calls, c)
	c.began, c.yielded = r.Now, t.yielded
	c.busySince = t.calls[0].began
	switch {
	case c.locks():
		t.allow(c)
		r.noteContention(c)
		if c.op == tryLock || c.op == lockAvailable {
			t.awaits = nil // a call that cannot wait ends that for its whole transaction
		}
	case c.op == rollback:
		t.rollbacks++
		t.disown(c)
	case c.op == unlock:
		c.earlier, c.mustFail = len(t.made), slices.ContainsFunc(t.calls, func(o *call) bool { return o.names(c.table) })
		if !c.mustFail {
			t.unlocks = true
			t.disown(c)
		}
	case c.op == release:
		t.releasing = true
		if t.cause == nil && !t.trusted() {
			r.counts.Doubted++
		}
	}
	c.Traced = t.Seq%8 == 0
	p.Holder.Start(&t.Txn, &c.Call, p.Clock())
	if r.timeouts && r.OneIn(4) {
		p.After(r.Between(0, oneOf(r.Rand, 4*r.Latency, 20*time.Millisecond, time.Second)), func() {
			if !c.done {
				r.Logf("%s: its context ends", c)
				p.Holder.Withdraw(&c.Call, p.Clock())
				p.After(holder.WithdrawPatience, func() { p.Holder.Abandon(&c.Call, p.Clock()) })
			}
		})
	}
}

// Finished is for world.Observer.
func (r *run) Finished(finished *holder.Call) {
	c := finished.Data.(*call)
	r.Logf("%s returns %v", c, c.Err)
	if c.done {
		r.fail(NoPanic, "%s returns twice", c)
	}
	c.done, c.ended, c.txn.calls = true, r.Now, slices.DeleteFunc(c.txn.calls, func(o *call) bool { return o == c })
	c.txn.lastCallEnded = r.Now
	if !c.txn.scans {
		r.lastReturn = r.Now
	}
	r.judge(c)
	if c.then != nil {
		c.then()
	}
}

// reported is the level of the ranges that a grant tells of. Any rollback may take one.
const reported = math.MaxUint32
