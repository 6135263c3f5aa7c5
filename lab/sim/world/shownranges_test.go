//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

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
