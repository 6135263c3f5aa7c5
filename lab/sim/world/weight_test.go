//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// Rule 14: A weighs what it held when its call on the cycle began. C has 6 keys.
func TestTheVictimIsWhoHeldTheFewestKeysWhenItsWaitBegan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after int // how many keys A gains beside its first 4
		survives      bool
	}{
		"a settlement":                 {before: 20_000, survives: true},
		"one key more":                 {before: 3, survives: true},
		"it gains them while it waits": {after: 20_000},
	} {
		d := newBed(1, time.Millisecond)
		a, rival, tables := d.begin(d.Clients[0]), d.begin(d.Clients[2]), d.apart(2)
		d.take(a, tables[0], 1, 2, 3, 4)
		d.take(rival, tables[1], 3, 4, 5, 6, 7, 8)
		gain := func(n int) { d.do(a, lockAllOf(exclusively(keyspace.Table(tables[0]), consecutive(100, n)))) }
		gain(c.before)
		a.lock(tables[1], keyspace.Exclusive, 3, ignore)
		d.run(450 * time.Millisecond)
		gain(c.after)
		rival.lock(tables[0], keyspace.Exclusive, 100, ignore)
		if d.run(2 * time.Second); a.lost() == c.survives || rival.lost() != c.survives {
			t.Errorf("%s: A lost: %t; C lost: %t", name, a.lost(), rival.lost())
		}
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

// Rule 14.2. A holds 2 keys and B holds 3, so any weight that A keeps from the 10 others makes B the victim.
func TestKeysThatWereGivenBackLeaveNoWeight(t *testing.T) {
	t.Parallel()
	keys := consecutive(100, 10)
	for name, lockAndGiveBack := range map[string]func(d *bed, a *txn, tables []int){
		"by a rollback": func(d *bed, a *txn, tables []int) {
			savepoint := a.Savepoint()
			d.do(a, lockAllOf(exclusively(keyspace.Table(tables[0]), keys)))
			d.do(a, func(c *holder.Call) error { c.SetRollback(savepoint); return nil })
		},
		"by Unlock": func(d *bed, a *txn, tables []int) {
			savepoint := a.Savepoint()
			d.do(a, lockAllOf(exclusively(keyspace.Table(tables[0]), keys)))
			d.do(a, func(c *holder.Call) error { return c.SetUnlock(64, keyspace.Table(tables[0]), savepoint, keys) })
		},
		"by a LockAll that fails while another call waits in its table": func(d *bed, a *txn, tables []int) {
			idle, all := d.begin(d.Clients[2]), new(holder.Call)
			d.take(idle, tables[0], 50)
			d.take(idle, tables[2], 100)
			a.lock(tables[0], keyspace.Exclusive, 50, ignore)
			a.start(all, all.SetLockAll(64, []holder.Request{
				exclusively(keyspace.Table(tables[0]), keys), exclusively(keyspace.Table(tables[0]), keys[5:]), exclusively(keyspace.Table(tables[2]), keys),
			}), ignore)
			a.timeOut(all, 20*time.Millisecond)
			d.run(300 * time.Millisecond)
		},
	} {
		d := newBed(1, time.Millisecond)
		a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(3)
		d.take(a, tables[0], 1, 2)
		d.take(b, tables[1], 1, 2, 3)
		lockAndGiveBack(d, a, tables)
		a.lock(tables[1], keyspace.Exclusive, 1, ignore)
		b.lock(tables[0], keyspace.Exclusive, 1, ignore)
		if d.run(2 * time.Second); !a.lost() || b.lost() {
			t.Errorf("%s: A, with a weight of %d, lost: %t; B lost: %t", name, a.Locked(), a.lost(), b.lost())
		}
	}
}

// Rule 14.2. The large call is folded as it arrives, while a call that is about to fail has one of its keys in a weaker mode.
func TestAFoldedKeyWeighsThoughAFailedCallHadItInAWeakerMode(t *testing.T) {
	t.Parallel()
	const keys = 20_000
	d := newBed(1, time.Millisecond)
	x, other, tables := d.begin(d.Clients[0]), d.begin(d.Clients[0]), d.apart(2)
	d.take(other, tables[0], 1)
	d.take(other, tables[1], 1)
	weaker := exclusively(keyspace.Table(tables[0]), consecutive(100, 1))
	weaker.Mode = keyspace.Shared
	failing, large := new(holder.Call), new(holder.Call)
	d.slowRoute(x.client, tables[1], 60*time.Millisecond, time.Second)
	x.start(failing, lockAllOf(weaker, exclusively(keyspace.Table(tables[1]), consecutive(1, 1)))(failing), ignore)
	x.timeOut(failing, 20*time.Millisecond)
	x.start(large, lockAllOf(exclusively(keyspace.Table(tables[0]), consecutive(1, keys)))(large), func(err error) { must(0, err) })
	d.run(200 * time.Millisecond)
	other.release()
	if d.run(time.Second); x.Locked() != keys {
		t.Errorf("with %d keys it weighs %d", keys, x.Locked())
	}
}
