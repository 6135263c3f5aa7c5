//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// apart returns a table on each of n owners.
func (d *bed) apart(n int) (tables []int) {
	for table := 0; len(tables) < n; table++ {
		owner := d.etcd.shards[table].owner.node
		if d.Owners > 1 && owner.Owner.shards.Owner(table) == 0 {
			continue
		}
		if !slices.ContainsFunc(tables, func(o int) bool { return d.etcd.shards[o].owner.node == owner }) {
			tables = append(tables, table)
		}
	}
	return tables
}

// take locks keys that are free.
func (d *bed) take(t *txn, table int, keys ...int) {
	for _, key := range keys {
		granted := false
		for t.lock(table, keyspace.Exclusive, key, func(err error) { granted = must(true, err) }); !granted; {
			d.Step()
		}
	}
}

func (t *txn) lost() bool {
	return errors.Is(t.client.Holder.Err(&t.Txn, t.client.Clock()), deadlock.Err)
}

// A is chosen, but before it hears it gains keys and closes the cycle again through another call. Now B is the weaker.
func TestAVerdictThatIsHeldUpMakesNoSecondVictim(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{20, 100, 300, 450} {
		d := newBed(1, time.Millisecond)
		a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(3)
		d.take(a, tables[0], 1)
		d.take(b, tables[1], 1)
		d.take(b, tables[2], 1)
		d.onVerdict = func(n *Node, c *Client) {
			d.Deafen(n.Host, c.Host, stall*time.Millisecond)
			d.onVerdict = nil
		}
		b.lock(tables[0], keyspace.Exclusive, 1, func(error) {})
		for a.lock(tables[1], keyspace.Exclusive, 1, func(error) {}); d.onVerdict != nil; {
			d.Step()
		}
		d.take(a, tables[0], 2, 3, 4)
		granted := 0
		a.lock(tables[2], keyspace.Exclusive, 1, func(err error) {
			if err == nil {
				granted++
			}
		})
		d.run(2 * time.Second)
		if a.lost() || !b.lost() || granted != 1 {
			t.Errorf("with a stall of %d ms: A lost: %t, B lost: %t, A has its key: %t", stall, a.lost(), b.lost(), granted == 1)
		}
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

// A shows an old weight once it has outgrown a verdict. That must not make it the victim of a call that it begins later.
func TestAnOldWeightDoesNotCountAgainstALaterCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, c, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.apart(3)
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.take(c, tables[2], 1, 2, 3, 4, 5, 6)
	d.onVerdict = func(n *Node, c *Client) {
		d.Deafen(n.Host, c.Host, 20*time.Millisecond)
		d.onVerdict = nil
	}
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) {})
	for a.lock(tables[1], keyspace.Exclusive, 1, func(error) {}); d.onVerdict != nil; {
		d.Step()
	}
	d.take(a, tables[0], 2, 3, 4)
	d.run(450 * time.Millisecond)
	if !b.lost() {
		t.Fatal("A has not outgrown its verdict")
	}

	// B has yet to let go, so A's first call is still out.
	d.take(a, tables[0], 5, 6, 7, 8)
	c.lock(tables[0], keyspace.Exclusive, 8, func(error) {})
	a.lock(tables[2], keyspace.Exclusive, 1, func(error) {})
	d.run(2 * time.Second)
	if a.lost() || !c.lost() {
		t.Errorf("A, with 8 keys, lost: %t; C, with 6, lost: %t", a.lost(), c.lost())
	}
}

// A client may connect again 1.7 s into a break, if it does not know that it holds anything at that owner.
// That leaves its cycles one round, and not the two that may pass before their top member's next probe.
func TestACycleIsBrokenWithinARoundOfABreaksEnd(t *testing.T) {
	t.Parallel()
	const deaf = 900 * time.Millisecond
	d := newBed(1, time.Millisecond)
	tables := d.apart(2)
	for key := 1; key <= 40; key++ { // each at another point of the rounds, and with other ranks
		a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(a, tables[0], key)
		d.take(b, tables[1], key)
		b.lock(tables[0], keyspace.Exclusive, key, func(error) {})
		d.run(d.Between(wire.Round, 3*wire.Round))
		d.Deafen(d.etcd.shards[tables[1]].owner.node.Host, b.client.Host, deaf)
		a.lock(tables[1], keyspace.Exclusive, key, func(error) {})
		d.run(deaf + wire.Round + 4*wire.Tick)
		if a.lost() == b.lost() {
			t.Errorf("in cycle %d, A lost: %t, B lost: %t", key, a.lost(), b.lost())
		}
		a.release()
		b.release()
		d.run(time.Second)
	}
}

// What owners remember is what `rowlock deadlocks` and the console show, each with its victim first.
func TestOnlyDeadlocksThatHadAVictimAreListed(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(2)
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.onVerdict = func(n *Node, c *Client) {
		d.Deafen(n.Host, c.Host, 20*time.Millisecond)
		d.onVerdict = nil
	}
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { b.release() })
	a.lock(tables[1], keyspace.Exclusive, 1, func(error) {})
	for end := d.Now + 2*time.Second; d.onVerdict != nil && d.Now < end; {
		d.Step()
	}
	d.take(a, tables[0], 2, 3, 4)
	d.run(3 * time.Second)
	if a.lost() {
		t.Fatal("A has not outgrown its verdict")
	}

	for _, table := range tables {
		for _, listed := range d.etcd.shards[table].owner.node.Owner.Of(table).Deadlocks() {
			if victim := listed.Cycle[0].Waiter; victim.Seq == a.Seq {
				t.Errorf("%v was never aborted, yet it is listed as the victim of: %v", victim, listed.Error)
			}
		}
	}
	a.release()
	d.run(time.Second)
	var counted uint64
	for _, table := range tables {
		n := d.etcd.shards[table].owner.node
		counted += n.Owner.Of(table).Stats(n.Clock()).Deadlocks
	}
	if counted != 1 {
		t.Errorf("one deadlock is counted %d times", counted)
	}
}

// The word that A's LockAll has returned goes with its next request, and is lost with the connection.
// An owner that took the part to be provisional would find the cycle twice: first to ask for the part, and then for a victim.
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
