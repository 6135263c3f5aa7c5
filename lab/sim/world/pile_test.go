//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// keepLocking has four clients begin a transaction every gap, which takes a key of its own in each table. It notes how long each took.
func (d *bed) keepLocking(gap, length time.Duration, took *[]time.Duration, tables ...int) {
	for at := time.Duration(0); at < length; at += gap {
		d.After(at+d.Between(0, gap), func() {
			x, began := d.begin(d.Clients[d.Rand.IntN(4)]), d.Now
			x.MayYield = true
			var next func(left []int)
			next = func(left []int) {
				if len(left) == 0 {
					*took = append(*took, d.Now-began)
					x.release()
					return
				}
				x.lock(left[0], keyspace.Exclusive, int(x.Seq), func(err error) { next(must(left[1:], err)) })
			}
			next(tables)
		})
	}
}

// shardsBeside returns a shard that the given one's standby owns, and one of a third node.
func (d *bed) shardsBeside(given int) (heirs, other int) {
	lost, heirs, other := d.Record(given), -1, -1
	for shard := range 64 {
		if owner := d.Record(shard).Owner; owner == lost.Standby {
			heirs = shard
		} else if owner != lost.Owner {
			other = shard
		}
	}
	return heirs, other
}

// The heir can carry 10,000 transactions a second. It has 4,500 of its own, and inherits 4,000, of which a third hold locks elsewhere.
func TestAPileTakesOnlyWhatItsHeirHasToSpare(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"killed": false, "silent": true} {
		t.Run(name, func(t *testing.T) {
			const length = 4 * time.Second
			d := newBedWithStandbys()
			own, other := d.shardsBeside(0)
			d.etcd.shards[own].owner.node.Cost = 25 * time.Microsecond
			var bystanders, piled []time.Duration
			d.keepLocking(time.Second/4500, length, &bystanders, own)
			d.keepLocking(time.Second/2700, length, &piled, 0)
			d.keepLocking(time.Second/1300, length, &piled, other, 0)
			d.run(time.Second)
			d.Crash(&d.etcd.shards[0].owner.node.Process, silent)
			d.run(length)

			slices.Sort(bystanders)
			p999, slowest := bystanders[len(bystanders)*999/1000], slices.Max(piled)
			t.Logf("the bystanders' p99.9 is %v, and the slowest of %d others took %v", p999, len(piled), slowest)
			if p999 > 15*time.Millisecond || len(piled) < 16_000 || slowest > 1500*time.Millisecond {
				t.Fail()
			}
		})
	}
}

// The heir can carry 10,000 transactions a second. It has 2,000 of its own, and inherits 6,000, of which two thirds hold locks elsewhere.
// The goal is five times the calm p99.
func TestTheLossOfABusyOwnerHardlySlowsItsHeirsOtherTables(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	d := newBedWithStandbys()
	own, other := d.shardsBeside(0)
	d.etcd.shards[own].owner.node.Cost = 25 * time.Microsecond
	var bystanders [3][]time.Duration // by the second in which they began
	for second := range bystanders {
		d.keepLocking(time.Second/2000, time.Second, &bystanders[second], own)
		d.keepLocking(time.Second/2000, time.Second, new([]time.Duration), 0)
		d.keepLocking(time.Second/4000, time.Second, new([]time.Duration), other, 0)
		if second == 1 {
			d.Crash(&d.etcd.shards[0].owner.node.Process, true)
		}
		d.run(time.Second)
	}
	d.run(time.Second)
	var p99 []time.Duration
	for _, took := range bystanders {
		slices.Sort(took)
		p99 = append(p99, took[len(took)*99/100])
	}
	if slices.Max(p99) > 5*p99[0] {
		t.Errorf("the bystanders' p99 was %v, and in the seconds after the loss %v", p99[0], p99[1:])
	}
}

func TestWorkThatBeganLongBeforeAnOutageDoesNotStretchItsBacklogs(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, tables := d.Clients[0], d.apart(2)
	var old []*txn
	for key := range 200 {
		x := d.begin(client)
		x.MayYield, old = true, append(old, x)
		x.lock(tables[1], keyspace.Exclusive, key, ignore)
		d.run(50 * time.Millisecond)
	}
	d.Partition(client.Host, d.etcd.shards[tables[0]].owner.node.Host, 700*time.Millisecond)
	var granted []time.Duration
	for key, x := range old {
		if len(granted) > 0 { // a run ends at the first event after its time, so these can outlast the outage
			old = old[:key]
			break
		}
		if key%2 == 0 {
			x.release()
			x = d.begin(client)
			x.Retry(&old[key].Txn)
		}
		x.lock(tables[0], keyspace.Exclusive, key, func(err error) { granted = append(granted, must(d.Now, err)) })
		d.run(3 * time.Millisecond)
	}
	if d.run(10 * time.Second); len(granted) < max(len(old), 100) || slices.Max(granted)-granted[0] > 550*time.Millisecond {
		t.Errorf("%d of %d were granted, over %v", len(granted), len(old), slices.Max(granted)-granted[0])
	}
}

// Run returns the error of that wait, and does not try again.
func TestAnOverloadDoesNotRefuseARetrysWaitForItsObstacle(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, tables := d.Clients[0], d.apart(2)
	obstacle, first := d.begin(d.Clients[1]), d.begin(client)
	first.MayYield = true
	d.take(obstacle, tables[0], -1)
	d.take(first, tables[1], -1)
	yielded := first.outcomeOf(tables[0], -1)
	d.begin(d.Clients[2]).lock(tables[1], keyspace.Exclusive, -1, ignore)
	if d.run(500 * time.Millisecond); !errors.Is(*yielded, holder.ErrYield) {
		t.Fatalf("the first attempt ended with %v", *yielded)
	}
	first.release()
	obstacle.release()

	refused := 0
	d.etcd.shards[tables[0]].owner.node.Cost = 200 * time.Microsecond
	for at := time.Duration(0); at < 3*time.Second; at += 250 * time.Microsecond {
		d.After(at, func() {
			x := d.begin(client)
			x.lock(tables[0], keyspace.Exclusive, int(x.Seq), func(err error) {
				if x.release(); err != nil {
					refused++
				}
			})
		})
	}
	if d.run(2 * time.Second); refused == 0 {
		t.Fatal("the owner is not overloaded")
	}
	retry := d.begin(client)
	retry.Retry(&first.Txn)
	outcome := retry.outcomeOf(tables[1], -2)
	if d.run(3 * time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

func TestHoldersWaitForAFrozenShardOnlyWhileANodeSaysThatItKeepsIt(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	near, cutOff := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(near, 0, 1)
	d.take(cutOff, 0, 2)
	d.Move(0, d.etcd.shards[d.apart(2)[1]].owner.node, func(_, _ *Node) { d.LoseQuorum(3 * wire.LongestDoubt) })
	d.run(time.Second)
	d.Partition(cutOff.client.Host, ^cutOff.client.Host, time.Minute)
	if d.run(wire.LongestDoubt + time.Second); near.Trusted(near.client.Clock()) || !errors.Is(cutOff.Cause(), holder.ErrAborted) {
		t.Fatalf("the shard is not frozen, or the holder that is cut off has ended with %v", cutOff.Cause())
	}
	if d.run(2 * wire.LongestDoubt); near.aborted() || d.canTake(0, keyspace.Int(1)) {
		t.Errorf("the other has lost its lock: %v", near.Cause())
	}
}
