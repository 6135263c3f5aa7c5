//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

func (t *txn) lockRange(table int, mode keyspace.Mode, lo, hi int64, then func(error)) {
	c := new(holder.Call)
	t.start(c, c.SetRange(64, keyspace.Table(table), mode, keyspace.Int(lo), keyspace.Int(hi)), then)
}

func ignore(error) {}

// connection returns the one that is open between a client and a node.
func (d *bed) connection(c *Client, n *Node) *conn {
	for _, k := range d.conns {
		if k.client == c && k.node == n && !k.up.closed {
			return k
		}
	}
	panic("they are not connected")
}

// The range that x queues behind waits for a holder that waits for x. That queue would seem to move for as long as idle stays.
func TestACallBehindAnAwaitedRangeYieldsToAnIdleHolderOfItsKey(t *testing.T) {
	d := newBed(1, time.Millisecond)
	idle, x, middle, reader := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.begin(d.Clients[3])
	x.MayYield = true
	idle.lock(0, keyspace.Shared, 12, ignore)
	d.run(200 * time.Millisecond)
	x.lock(1, keyspace.Exclusive, 1, ignore)
	middle.lock(0, keyspace.Exclusive, 6, ignore)
	d.run(5 * time.Millisecond)
	middle.lock(1, keyspace.Exclusive, 1, ignore)
	reader.lockRange(0, keyspace.Shared, 6, 12, ignore)
	d.run(5 * time.Millisecond)
	for i := range 64 { // holders pass the range until it is overdue
		passer := d.begin(d.Clients[4])
		passer.lock(2, keyspace.Exclusive, i, func(error) { passer.lock(0, keyspace.Exclusive, 7+i%5, func(error) { passer.release() }) })
	}
	d.run(40 * time.Millisecond)

	var outcome error
	x.lock(0, keyspace.Exclusive, 12, func(err error) { outcome = err })
	d.run(time.Second)
	if !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the call has not yielded: %v", outcome)
	}
}

// A connection that ends while it is not in use is made again only when it is needed, and takes as long as a first one.
func TestNobodyYieldsToAShardThatOnlyHasToBeDialledAgain(t *testing.T) {
	for seed := range uint64(5) { // ticks fall differently
		d := newBed(seed, 22*time.Millisecond)
		k := d.connection(d.Clients[0], d.etcd.shards[1].owner.node)
		k.up.sever(0)
		k.down.sever(0)
		d.run(time.Second)

		x := d.begin(d.Clients[0])
		x.MayYield = true
		outcome := errors.New("it has not returned")
		x.lock(0, keyspace.Exclusive, 1, func(error) {
			d.begin(d.Clients[1]).lock(0, keyspace.Exclusive, 1, ignore)
			x.lock(1, keyspace.Exclusive, 1, func(err error) { outcome = err })
		})
		d.run(time.Second)
		if outcome != nil {
			t.Errorf("seed %d: %v", seed, outcome)
		}
	}
}

// The client knows that it hears nothing from the owner, so it has no reason to think that the calls stand in a queue.
func TestCallsOnASilentConnectionCostNoDetectionMessage(t *testing.T) {
	d := newBed(1, time.Millisecond)
	client, node := d.Clients[0], d.etcd.shards[0].owner.node
	d.begin(client).lock(0, keyspace.Exclusive, 0, ignore) // so that renewals are owed
	x, granted := d.begin(client), 0
	x.lock(1, keyspace.Exclusive, 0, ignore)
	d.run(10 * time.Millisecond)
	d.Deafen(node.Host, client.Host, 900*time.Millisecond)
	d.run(700 * time.Millisecond)

	d.messages = 0
	for key := range 2 {
		x.lock(0, keyspace.Exclusive, 1+key, func(err error) {
			if err == nil {
				granted++
			}
		})
	}
	d.run(150 * time.Millisecond)
	if d.messages > 0 {
		t.Errorf("%d detection messages", d.messages)
	}
	d.run(2 * time.Second)
	if granted != 2 {
		t.Errorf("%d of the 2 calls were granted", granted)
	}
}

// The grant wins the race with the withdrawal, but is too old to be believed when the client reads it. Whoever wants that key
// is then waiting for the call itself, which is no longer behind anything.
func TestACallThatIsWithdrawnDoesNotYieldForItsOwnGrant(t *testing.T) {
	d := newBed(1, time.Millisecond)
	client := d.Clients[1]
	idle, x := d.begin(d.Clients[0]), d.begin(client)
	x.MayYield = true
	idle.lock(0, keyspace.Exclusive, 0, ignore)
	x.lock(1, keyspace.Exclusive, 0, ignore)
	d.run(200 * time.Millisecond)
	call, outcome := new(holder.Call), errors.New("it has not returned")
	x.start(call, call.SetLock(64, 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(0)}), func(err error) { outcome = err })
	d.run(50 * time.Millisecond)

	client.After(0, func() { client.Holder.Withdraw(call, client.Clock()) })
	d.Deafen(client.Host, d.Nodes[0].Host, 200*time.Millisecond)
	d.After(time.Millisecond, func() { d.Pause(&client.Process, 600*time.Millisecond) })
	idle.release()
	d.After(10*time.Millisecond, func() { d.begin(d.Clients[2]).lock(0, keyspace.Exclusive, 0, ignore) })
	d.run(2 * time.Second)
	if !errors.Is(outcome, holder.ErrWithdrawn) {
		t.Errorf("the call returned %v", outcome)
	}
}
