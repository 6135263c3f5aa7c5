//go:build unix && !race

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/holder"
)

// A herd is calls for the keys from 0 up, behind one range, at an owner that can carry 50,000 transactions a second.
type herd struct {
	*overload
	settlement *txn
	granted    int
	last       time.Duration // when the last was
}

func newHerd(waiters int, waited time.Duration) *herd {
	h := &herd{overload: &overload{bed: newBed(1, time.Millisecond)}}
	h.slow, h.settlement = h.tableAt(h.Nodes[1]), h.begin(h.Clients[0])
	c := new(holder.Call)
	h.settlement.start(c, c.SetRange(64, keyspace.Table(h.slow), keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1e6)), func(error) {})
	h.run(5 * time.Millisecond)
	for key := range waiters {
		h.After(waited/2*time.Duration(key)/time.Duration(waiters), func() {
			w := h.begin(h.anyClient())
			w.lock(h.slow, keyspace.Exclusive, key, func(err error) {
				w.release()
				if err == nil {
					h.granted, h.last = h.granted+1, h.Now
				}
			})
		})
	}
	h.run(waited)
	h.Nodes[1].Cost = 5 * time.Microsecond
	return h
}

// timed makes a transaction of one key, and keeps the longest that any has taken.
func (h *herd) timed(key int) {
	t, began := h.begin(h.anyClient()), h.Now
	t.lock(h.slow, keyspace.Exclusive, key, func(err error) {
		h.slowest = max(h.slowest, h.Now-began)
		h.conclude(t, err)
	})
}

func TestBystandersDoNotStandBehindAHerd(t *testing.T) {
	t.Parallel()
	h := newHerd(20_000, 8*time.Second)
	for i := range 20_000 {
		h.After(h.Between(0, 2*time.Second), func() { h.timed(-1 - i) })
	}
	released := h.Now
	h.settlement.release()
	h.run(3 * time.Second)
	if h.done < 20_000 || h.slowest > 5*time.Millisecond || h.granted < 20_000 || h.last-released > 1050*time.Millisecond {
		t.Fail()
	}
	t.Logf("%d bystanders, the slowest in %v; %d of the herd, the last after %v", h.done, h.slowest, h.granted, h.last-released)
}

func TestAHerdIsHeldBackNoLongerThanItNeeds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		waiters       int
		waited, limit time.Duration
	}{
		{2, 8 * time.Second, 4 * time.Millisecond},
		{400, 8 * time.Second, 55 * time.Millisecond},
		{400, 20 * time.Millisecond, 12 * time.Millisecond},
	} {
		h := newHerd(c.waiters, c.waited)
		released := h.Now
		h.settlement.release()
		h.run(2 * time.Second)
		if h.granted < c.waiters || h.last-released > c.limit {
			t.Errorf("%+v: %d were granted, the last after %v", c, h.granted, h.last-released)
		}
	}
}

func TestANewcomerHurriesTheOneOfAHerdThatItQueuesBehind(t *testing.T) {
	t.Parallel()
	h := newHerd(20_000, 8*time.Second)
	h.settlement.release()
	h.run(10 * time.Millisecond)
	h.timed(19_999)
	h.run(2 * time.Second)
	if h.done != 1 || h.slowest > 5*time.Millisecond {
		t.Errorf("%d done, in %v", h.done, h.slowest)
	}
}

// Its lease has taken 1.5 of the 2 s in which a cycle through a dead member must end.
func TestTheHerdBehindADeadClientGoesAtOnce(t *testing.T) {
	t.Parallel()
	h := newHerd(8000, 8*time.Second)
	waiter, granted := h.begin(h.Clients[1]), false
	waiter.lock(h.slow, keyspace.Exclusive, 1e6, func(err error) { granted = err == nil })
	h.Crash(&h.settlement.client.Process, true)
	h.run(2 * time.Second)
	if !granted {
		t.Error("the last waiter has not been granted")
	}
}

// The waiter was confined to a range that has gone, and another blocks it now.
func TestOneOfAHerdDoesNotKeepAFreeKeyFromThoseWhoCannotWait(t *testing.T) {
	t.Parallel()
	for _, skipping := range []bool{false, true} {
		h := newHerd(8000, 8*time.Second)
		table, free, far := keyspace.Table(h.slow), keyspace.Int(1e6), keyspace.Int(2e6)
		both, second, try := new(holder.Call), new(holder.Call), new(holder.Call)
		h.begin(h.Clients[1]).start(both, both.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{free, far}), func(error) {})
		h.run(5 * time.Millisecond)
		h.begin(h.Clients[2]).start(second, second.SetRange(64, table, keyspace.Exclusive, far, far), func(err error) { must(0, err) })
		h.run(5 * time.Millisecond)
		h.settlement.release()
		h.run(5 * time.Millisecond)
		invalid, got := try.SetLock(64, table, keyspace.Exclusive, true, []keyspace.Key{free}), false
		if skipping {
			invalid = try.SetAvailable(64, table, keyspace.Exclusive, 1, []keyspace.Key{free})
		}
		h.begin(h.Clients[3]).start(try, invalid, func(err error) { got = err == nil && skipping == (len(try.Picked) == 1) })
		h.run(5 * time.Millisecond)
		if !got {
			t.Errorf("skipping: %t; it did not get the key: %v", skipping, try.Err)
		}
	}
}

func TestAShortRangeThatEndsMeanwhileDoesNotStampedeAHerd(t *testing.T) {
	t.Parallel()
	h := newHerd(20_000, 8*time.Second)
	for i := range 2000 {
		h.After(h.Between(0, 200*time.Millisecond), func() { h.timed(-1 - i) })
	}
	h.settlement.release()
	short, c := h.begin(h.Clients[1]), new(holder.Call)
	short.start(c, c.SetRange(64, keyspace.Table(h.slow), keyspace.Exclusive, keyspace.Int(2e6), keyspace.Int(3e6)), func(error) {})
	h.run(5 * time.Millisecond)
	h.timed(2e6)
	h.run(5 * time.Millisecond)
	short.release()
	h.run(time.Second)
	if h.done != 2001 || h.slowest > 10*time.Millisecond {
		t.Errorf("%d done, the slowest in %v", h.done, h.slowest)
	}
}
