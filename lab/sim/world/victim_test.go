//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A is chosen, but before it hears it asks for more keys, and closes the cycle again through another call. With those B would be the weaker.
func TestAVerdictThatIsHeldUpMakesNoSecondVictim(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{20, 100, 300, 450} {
		d := newBed(1, time.Millisecond)
		a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(4)
		d.take(a, tables[0], 1)
		d.take(b, tables[1], 1)
		d.take(b, tables[2], 1)
		granted := false
		b.lock(tables[0], keyspace.Exclusive, 1, func(err error) { granted = err == nil })
		d.holdUpVerdict(stall*time.Millisecond, func() { a.lock(tables[1], keyspace.Exclusive, 1, ignore) })
		d.take(a, tables[3], 2, 3, 4)
		a.lock(tables[2], keyspace.Exclusive, 1, ignore)
		d.run(2 * time.Second)
		if !a.lost() || b.lost() || !granted {
			t.Errorf("with a stall of %d ms: A lost: %t, B lost: %t, B has its key: %t", stall, a.lost(), b.lost(), granted)
		}
	}
}

// holdUpVerdict closes a cycle, and returns once its verdict has been sent, over a link that then stalls.
func (d *bed) holdUpVerdict(stall time.Duration, closeCycle func()) {
	d.onVerdict = func(n *Node, c *Client) {
		d.Deafen(n.Host, c.Host, stall)
		d.onVerdict = nil
	}
	closeCycle()
	for end := d.Now + wire.CycleBound; d.onVerdict != nil && d.Now < end; {
		d.Step()
	}
}

func TestMembersThatKeepGainingKeysCannotOutgrowEveryVerdict(t *testing.T) {
	t.Parallel()
	for _, n := range []int{2, 3, 8, 50} {
		d := newBed(1, 10*time.Millisecond)
		var members []*txn
		var closed time.Duration
		d.ring(n, func(all []*txn, tables []int) {
			members, closed = all, d.Now
			for i, m := range all {
				var gain func(key int)
				gain = func(key int) {
					m.lock(tables[i], keyspace.Exclusive, key, func(err error) {
						if err == nil {
							gain(key + 1)
						}
					})
				}
				gain(1)
			}
		})
		for members == nil || len(d.broken) == 0 && d.Now < closed+2*time.Second {
			d.Step()
		}
		d.run(time.Second)
		if len(d.broken) != 1 {
			t.Errorf("the victims of a ring of %d came after %v", n, d.broken)
		}
		t.Log(n, d.broken)
	}
}

// Rule 14.2. A call that began when A had one key is still out. That must not make A the victim of a call that it begins later.
func TestAnOldWeightDoesNotCountAgainstALaterCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, c, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.apart(3)
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.take(c, tables[2], 1, 2, 3, 4, 5, 6)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(450 * time.Millisecond)

	d.take(a, tables[0], 2, 3, 4, 5, 6, 7, 8)
	c.lock(tables[0], keyspace.Exclusive, 8, ignore)
	a.lock(tables[2], keyspace.Exclusive, 1, ignore)
	d.run(2 * time.Second)
	if a.lost() || !c.lost() {
		t.Errorf("A, with 8 keys, lost: %t; C, with 6, lost: %t", a.lost(), c.lost())
	}
}

// A client may connect again 1.7 s into a break, if it does not know that it holds anything at that owner.
// That leaves its cycles little more than a quarter of a second.
func TestACycleIsBrokenSoonAfterABreaksEnd(t *testing.T) {
	t.Parallel()
	const deaf, soon = 900 * time.Millisecond, 250 * time.Millisecond
	d := newBed(1, time.Millisecond)
	tables := d.apart(2)
	for key := 1; key <= 40; key++ { // each with waits of other ages
		a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(a, tables[0], key)
		d.take(b, tables[1], key)
		b.lock(tables[0], keyspace.Exclusive, key, func(error) {})
		d.run(d.Between(soon, 3*soon))
		d.Deafen(d.etcd.shards[tables[1]].owner.node.Host, b.client.Host, deaf)
		a.lock(tables[1], keyspace.Exclusive, key, func(error) {})
		d.run(deaf + soon + 4*wire.Tick)
		if a.lost() == b.lost() {
			t.Errorf("in cycle %d, A lost: %t, B lost: %t", key, a.lost(), b.lost())
		}
		a.release()
		b.release()
		d.run(time.Second)
	}
}

// What owners remember is what `rowlock deadlocks` and the console show, each with its victim first. Here the verdict is held up.
func TestADeadlockIsListedOnceWithItsVictim(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(3)
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { b.release() })
	d.holdUpVerdict(20*time.Millisecond, func() { a.lock(tables[1], keyspace.Exclusive, 1, ignore) })
	d.take(a, tables[2], 2, 3, 4)
	d.run(3 * time.Second)

	var listed []uint64
	for _, n := range d.Nodes {
		for _, found := range n.Owner.Deadlocks() {
			listed = append(listed, found.Cycle[0].Waiter.Seq)
		}
	}
	if counted := d.deadlocks(); !a.lost() || b.lost() || counted != 1 || len(listed) != 1 || listed[0] != a.Seq {
		t.Errorf("A lost: %t, B lost: %t; %d are counted, and these victims listed: %v", a.lost(), b.lost(), counted, listed)
	}
}

// deadlocks returns how many the owners have counted.
func (d *bed) deadlocks() (counted uint64) {
	for _, n := range d.Nodes {
		counted += n.Owner.Stats(n.Clock()).Deadlocks
	}
	return counted
}

// The first request after A's LockAll is lost with the connection.
// If that left the LockAll open at its owner, the cycle would be found twice: first to recall the part, and then for a victim.
func TestABrokenConnectionDoesNotLengthenALaterCycleThroughALockAll(t *testing.T) {
	t.Parallel()
	const roundTrip = 250 * time.Millisecond
	if with, without := cycleThroughALockAll(roundTrip, true), cycleThroughALockAll(roundTrip, false); with > without+roundTrip/4 {
		t.Errorf("the cycle stood for %v, and for %v without the break", with, without)
	}
}

func cycleThroughALockAll(roundTrip time.Duration, breaks bool) (stood time.Duration) {
	const table = 3
	d := newBed(1, roundTrip)
	d.run(5 * time.Second)
	a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	all, granted := new(holder.Call), false
	a.start(all, all.SetLockAll(64, []holder.Request{
		{Table: table, Mode: keyspace.Exclusive, Keys: consecutive(1, 1)},
		{Table: table + 1, Mode: keyspace.Exclusive, Keys: consecutive(1, 1)},
	}), func(err error) { granted = must(true, err) })
	for !granted {
		d.Step()
	}
	a.lock(table, keyspace.Exclusive, 3, ignore)
	d.run(10 * time.Millisecond)
	for _, k := range d.conns {
		if breaks && k.client == a.client && k.node == d.etcd.shards[table].owner.node {
			k.up.sever(0)
			k.down.sever(0)
		}
	}
	d.run(2 * time.Second)
	d.take(b, table+3, 1)
	d.run(time.Second)

	a.lock(table+3, keyspace.Exclusive, 1, ignore)
	b.lock(table, keyspace.Exclusive, 1, ignore)
	closed := d.Now
	for !a.lost() && !b.lost() && d.Now-closed < 5*time.Second {
		d.Step()
	}
	return d.Now - closed
}
