//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// Both answers are lost. The call for the range is sent again after the other, and may then have to wait for what it had.
func TestAGrantDoesNotTellOfARangeWhoseCallIsStillOpen(t *testing.T) {
	d := newBed(1, time.Millisecond)
	mine, key := d.begin(d.Clients[0]), new(holder.Call)
	d.Deafen(d.etcd.shards[1].owner.node.Host, mine.client.Host, 50*time.Millisecond)
	mine.start(key, key.SetLock(64, 1, keyspace.Exclusive, false, consecutive(50, 1)), ignore)
	mine.lockRange(1, keyspace.Exclusive, 10, 20, ignore)
	d.run(20 * time.Millisecond)
	d.sever(mine.client)
	d.run(time.Second)
	if g := key.Grant(0); g.Fence == 0 || len(g.Ranges) > 0 {
		t.Errorf("the grant is %+v", g)
	}
}

func TestAGrantTellsOfAnotherCallsRangeOnlyIfThatHasSucceeded(t *testing.T) {
	for name, succeeds := range map[string]bool{"succeeded": true, "abandoned": false} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			mine, ranged, key := d.begin(d.Clients[0]), new(holder.Call), new(holder.Call)
			d.take(d.begin(d.Clients[1]), 2, 1)
			mine.lock(2, keyspace.Exclusive, 1, ignore) // it keeps the floor down
			asked := keyspace.Range{Lo: keyspace.Int(10), Hi: keyspace.Int(20)}
			mine.start(ranged, ranged.SetRange(64, 1, keyspace.Exclusive, asked.Lo, asked.Hi), ignore)
			mine.start(key, key.SetLock(64, 1, keyspace.Exclusive, false, consecutive(50, 1)), ignore)
			if p := mine.client; !succeeds {
				p.After(100*time.Microsecond, func() { p.Holder.Abandon(ranged, p.Clock()) })
			}
			d.run(50 * time.Millisecond)
			if g := key.Grant(0); g.Fence == 0 || slices.Contains(g.Ranges, asked) != succeeds {
				t.Errorf("the grant is %+v", g)
			}
		})
	}
}

// leaveARange has a LockAll coarsen in the first table, and time out in the second. Its transaction then has nothing but that range.
func (d *bed) leaveARange(first, second keyspace.Table) *txn {
	d.setLimits(held.Limits{Budget: 10})
	x, inGap := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inGap, int(second), 50)
	call, _ := x.launch(lockAllOf(exclusively(first, consecutive(0, 11)), exclusively(second, append(consecutive(0, 10), keyspace.Int(99)))))
	x.timeOut(call, 200*time.Millisecond)
	d.run(500 * time.Millisecond)
	return x
}

func TestARangeThatAGrantHasShownIsNotLostInSilence(t *testing.T) {
	t.Parallel()
	const ranged, other = 3, 4
	for name, show := range map[string]func(*holder.Call) error{
		"a request with no keys": lockAllOf(exclusively(ranged, nil), exclusively(other, consecutive(1, 1))),
		"a pick that takes none": func(c *holder.Call) error {
			return c.SetAvailable(64, ranged, keyspace.Exclusive, 1, consecutive(500, 1))
		},
	} {
		for harm, do := range map[string]func(*bed, *txn){
			"Prepare": func(d *bed, x *txn) { must(0, d.outcomeOf(x.prepare, "night")) },
			"a cut":   func(d *bed, x *txn) { d.Partition(x.client.Host, d.etcd.shards[ranged].owner.node.Host, 3*time.Second) },
		} {
			d := newBedWithStandbys()
			x := d.leaveARange(ranged, other)
			d.take(d.begin(d.Clients[1]), ranged, 500)
			shown := d.do(x, show).Grant(0).Ranges
			failing, _ := x.launch(lockAllOf(exclusively(ranged, consecutive(500, 1))))
			x.timeOut(failing, 10*time.Millisecond)
			d.run(50 * time.Millisecond)
			do(d, x)
			d.run(5 * time.Second)
			_, outcome := x.launch(lockAllOf(exclusively(other, consecutive(2, 1))))
			if d.run(time.Second); len(shown) != 1 || *outcome == nil && d.canTake(ranged, keyspace.Int(5)) {
				t.Errorf("%s showed %v, which is gone after %s", name, shown, harm)
			}
		}
	}
}

func TestAGrantShowsNoRangeThatWasLostWhileItsCallWaited(t *testing.T) {
	t.Parallel()
	const ranged, other = 3, 4
	d := newBed(1, time.Millisecond)
	x, inWay := d.leaveARange(ranged, other), d.begin(d.Clients[1])
	d.take(inWay, other, 1)
	call, outcome := x.launch(lockAllOf(exclusively(ranged, nil), exclusively(other, consecutive(1, 1))))
	d.run(50 * time.Millisecond)
	d.Partition(x.client.Host, d.etcd.shards[ranged].owner.node.Host, 3*time.Second)
	d.run(5 * time.Second)
	inWay.release()
	if d.run(time.Second); *outcome != nil || !d.canTake(ranged, keyspace.Int(5)) || len(call.Grant(0).Ranges)+call.Grant(0).Entries > 0 {
		t.Errorf("it got %v and %+v", *outcome, call.Grant(0))
	}
}
