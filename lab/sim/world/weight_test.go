//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// Rule 14: the victim has locked the fewest keys. A has all of its keys well before the second cycle closes.
func TestASettlementOutranksAShortTransactionAfterItHasRefusedAVerdict(t *testing.T) {
	t.Parallel()
	t.Run("a settlement", func(t *testing.T) { outrankAfterARefusal(t, 20_000) })
	t.Run("one that has not doubled", func(t *testing.T) { outrankAfterARefusal(t, 3) })
}

func outrankAfterARefusal(t *testing.T, gained int) {
	d := newBed(1, time.Millisecond)
	a, b, c, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.apart(2)
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.take(c, tables[1], 3, 4, 5, 6, 7, 8)

	// A waits for B and C. It is chosen from its cycle with B, but has outgrown B when it hears.
	d.onVerdict = func(n *Node, c *Client) {
		d.Deafen(n.Host, c.Host, 20*time.Millisecond)
		d.onVerdict = nil
	}
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { b.release() })
	wait := new(holder.Call)
	a.start(wait, wait.SetLock(64, keyspace.Table(tables[1]), keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1), keyspace.Int(3)}), func(error) {})
	for end := d.Now + 2*time.Second; d.onVerdict != nil && d.Now < end; {
		d.Step()
	}
	d.take(a, tables[0], 2, 3, 4)
	d.run(450 * time.Millisecond)
	if a.lost() {
		t.Fatal("A has not outgrown its verdict")
	}

	rows, batch := consecutive(100, gained), new(holder.Call)
	a.start(batch, batch.SetLock(64, keyspace.Table(tables[0]), keyspace.Exclusive, false, rows), func(err error) { must(0, err) })
	d.run(500 * time.Millisecond)

	c.lock(tables[0], keyspace.Exclusive, 100, func(error) {})
	d.run(2 * time.Second)
	if a.lost() || !c.lost() {
		t.Errorf("A, with %d keys, lost: %t; C, with 6, lost: %t", 4+len(rows), a.lost(), c.lost())
	}
}

// Rule 1: asking again for what it holds changes nothing. So it must not turn rule 14 against a transaction that has more keys.
func TestAskingAgainInsideARangeAddsNoWeight(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(2)
	a.lockRange(tables[0], keyspace.Exclusive, 1, 2, func(err error) { must(0, err) })
	d.run(10 * time.Millisecond)
	for range 20 {
		d.take(a, tables[0], 1)
	}
	d.take(b, tables[1], 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	b.lock(tables[0], keyspace.Exclusive, 1, ignore)
	d.run(2 * time.Second)
	if !a.lost() || b.lost() {
		t.Errorf("A, with 2 keys and a weight of %d, lost: %t; B, with 10, lost: %t", a.Locked(), a.lost(), b.lost())
	}
}

// Rules 1 and 14. A's keys are far fewer than the budget, so an owner may remember them all.
func TestAskingAgainForThousandsOfKeysInsideARangeAddsNoWeight(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(2)
	takeRows := func(x *txn, table, n int) {
		c := new(holder.Call)
		x.start(c, c.SetLock(64, keyspace.Table(table), keyspace.Exclusive, false, consecutive(1, n)), func(err error) { must(0, err) })
		d.run(50 * time.Millisecond)
	}
	a.lockRange(tables[0], keyspace.Exclusive, 1, 2000, func(err error) { must(0, err) })
	d.run(10 * time.Millisecond)
	takeRows(a, tables[0], 2000)
	takeRows(a, tables[0], 2000)
	takeRows(b, tables[1], 2200)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	b.lock(tables[0], keyspace.Exclusive, 1, ignore)
	d.run(2 * time.Second)
	if !a.lost() || b.lost() {
		t.Errorf("A, with 2,000 keys and a weight of %d, lost: %t; B, with 2,200, lost: %t", a.Locked(), a.lost(), b.lost())
	}
}
