package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A txn is a transaction of the workload, and what the oracle knows of it.
type txn struct {
	holder.Txn
	belief
	standing
	conduct
	mirroring
	preparation
	client *world.Client
	began  time.Duration
	hosts  world.Hosts // those that it depends on: its client, etcd, and the owners of the shards that it has asked
	shards uint64

	settings int // how many changes of those every node knew when it began

	stepsLeft  int
	last       *request
	lastKeys   []keyspace.Key
	savepoints []holder.Savepoint
	rollbacks  int
	unlocks    [maxTables]keySet // all that those have named
	calls      []*call           // not yet finished

	hasty                       bool // it starts all its calls without waiting for any
	scans                       bool // it is one of an endless stream, and no part of the work
	leftInBackground            bool // a call has returned before the owners had answered
	killed, releasing, released bool
	cause                       error // why it ended
	endedAt                     time.Duration
}

func (t *txn) String() string { return fmt.Sprintf("%s.%d", t.client.Name, t.Seq) }

func (t *txn) id() deadlock.TxnID { return deadlock.TxnID{Client: t.client.Holder.ID(), Seq: t.Seq} }

// txn returns nil for 0. Sequence numbers are unique in a run, so the client does not matter.
func (r *run) txn(seq uint64) *txn {
	if seq == 0 {
		return nil
	}
	return r.txns[seq-1]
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
	t.MayYield, t.Persistent = r.yields && !r.OneIn(4), r.OneIn(2)
	if last != nil && (errors.Is(last.cause, holder.ErrAborted) || last.yieldedTo != nil) {
		t.inherit(last)
	}
	t.Label = oneOf(r.Rand, "", "", "transfer", longestLabel)
	t.Durable = r.durableOdds > 0 && r.OneIn(r.durableOdds)
	t.Recovery = r.closes() && r.OneIn(3)
	t.hasty = r.overlap && r.OneIn(6)
	r.next(t)
}

var longestLabel = strings.Repeat("x", wire.MaxLabel)

func (r *run) newTxn(c *world.Client) *txn {
	t := &txn{client: c, began: r.Now, hosts: c.Host | world.Etcd, settings: r.OldestSettings()}
	r.txns, r.open = append(r.txns, t), append(r.open, t)
	t.Seq, t.Data, t.Born = uint64(len(r.txns)), t, int64(r.Now)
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
	if t.stepsLeft < 0 || t.cause != nil || t.stage == preparing {
		r.end(t)
		return
	}
	if r.OneIn(3) {
		t.savepoints = append(t.savepoints, t.Savepoint())
	}
	c := r.newCall(oneOf(r.Rand, r.operations...), t)
	c.then = func() { r.next(t) }
	switch {
	case c.op == idle && r.OneIn(8):
		t.client.After(r.Between(0, 3*time.Second), c.then)
		return
	case c.op == idle || c.op == prepare && (len(t.calls) > 0 || t.stage != unprepared) || (c.op == rollback || c.op == unlock) && t.savepoints == nil:
		c.op = lock
	}
	r.prepare(c)
	if c.op != prepare && (r.overlap && r.OneIn(3) || t.hasty) {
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
		dawdle = r.Between(0, 1500*ms)
	}
	if r.mayAmbushCommit(t) && r.OneIn(8) {
		dawdle = r.ambushCommit(t)
	}
	t.client.After(dawdle, func() {
		r.release(t, func() { t.client.After(r.Between(0, r.think), func() { r.begin(t.client, t) }) })
	})
}

func (r *run) release(t *txn, then func()) {
	c := r.newCall(release, t)
	c.then = then
	c.SetRelease()
	r.start(c)
}
