//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// One client begins 1,000 transactions a second at a shard whose owner is lost. The outage is long, so those that come after it pass the backlog.
func TestABacklogIsReplayedInOrderAndNotAllAtOnce(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*bed, *Node){
		"killed": func(d *bed, n *Node) { d.Crash(&n.Process, false) },
		"paused": func(d *bed, n *Node) { d.Pause(&n.Process, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			const count = 6000
			d := newBed(1, time.Millisecond)
			d.slowFailovers()
			node := d.Nodes[0]
			table, lost := node.Owner.Stats(node.Clock()).Shards[0].Shard, d.Now
			lose(d, node)
			began, granted := make([]time.Duration, count), make([]time.Duration, count)
			for i := range granted {
				began[i] = d.Now
				txn := d.begin(d.Clients[0])
				txn.lock(table, keyspace.Exclusive, i, func(err error) {
					granted[i] = d.Now
					if err != nil {
						t.Errorf("call %d: %v", i, err)
					}
					txn.release()
				})
				d.run(time.Millisecond)
			}
			d.run(10 * time.Millisecond)

			piled, _ := slices.BinarySearch(began, granted[0])
			if !slices.IsSorted(granted[:piled-2]) || granted[0] < lost+2*time.Second || slices.Contains(granted, 0) {
				t.Fatalf("the grants are missing or out of order: the first %v after the fault", granted[0]-lost)
			}
			for i := piled; i < count; i++ {
				if took := granted[i] - began[i]; took > 2*time.Millisecond {
					t.Fatalf("call %d came after the outage, and took %v", i, took)
				}
			}
			for i := 100; i < piled-2; i++ {
				if took := granted[i] - granted[i-100]; took < 20*time.Millisecond {
					t.Fatalf("what came in 100 ms went in %v, up to call %d", took, i)
				}
			}
		})
	}
}

// Calls that stand in a queue get no answer, so their credit must come back without one. Its owner is idle all the while.
func TestABacklogOfCallsThatWaitKeepsUp(t *testing.T) {
	t.Parallel()
	for name, gap := range map[string]time.Duration{"a burst": time.Microsecond, "a stream": 200 * time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			client := d.Clients[0]
			d.begin(d.Clients[1]).lock(0, keyspace.Exclusive, 0, func(error) {})
			d.run(10 * time.Millisecond)
			ended := 0
			for i := range 15_000 {
				// The first 3,000 are enough to use up the credit.
				client.After(time.Duration(i)*time.Nanosecond+time.Duration(max(i-3000, 0))*gap, func() {
					d.begin(client).lock(0, keyspace.Shared, 0, func(error) { ended++ })
				})
			}
			d.run(12_000 * gap)

			began, took := d.Now, time.Duration(0)
			d.begin(client).lock(0, keyspace.Exclusive, 1, func(err error) {
				took = d.Now - began
				if err != nil {
					t.Error(err)
				}
			})
			d.run(10 * time.Second)
			if ended > 0 || took == 0 || took > 250*time.Millisecond {
				t.Fatalf("%d waiters were refused, and a call for a free key took %v", ended, took)
			}
		})
	}
}

// stream has a client begin a transaction in a table every millisecond, for so long. It notes when each is granted its key.
func (d *bed) stream(c *Client, table int, length time.Duration, granted *[]time.Duration) {
	for at := time.Duration(0); at < length; at += time.Millisecond {
		c.After(at, func() {
			txn := d.begin(c)
			txn.lock(table, keyspace.Exclusive, int(txn.Seq), func(err error) {
				*granted = append(*granted, must(d.Now, err))
				txn.release()
			})
		})
	}
	d.run(length)
}

func TestARetryDoesNotWaitItsTurnAgain(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, first := d.Clients[0], d.begin(d.Clients[0])
	first.lock(0, keyspace.Exclusive, 0, ignore)
	d.run(10 * time.Millisecond)
	d.Crash(&d.Nodes[0].Process, true)
	var others []time.Duration
	d.stream(client, 0, 600*time.Millisecond, &others)

	first.release()
	retry, passed := d.begin(client), -1
	retry.Retry(&first.Txn)
	retry.lock(0, keyspace.Exclusive, 0, func(err error) { passed = must(len(others), err) })
	d.run(time.Second)
	if passed != 0 || len(others) < 500 {
		t.Errorf("the retry came after %d of %d that began later", passed, len(others))
	}
}

// Its work began halfway through the outage, and it comes when the replay has just begun.
func TestARetryThatJoinsAReplayTakesItsPlaceByAge(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client := d.Clients[0]
	d.Partition(client.Host, d.Nodes[0].Host, time.Second)
	var others []time.Duration
	d.stream(client, 0, 500*time.Millisecond, &others)
	first := d.begin(client)
	first.lock(1, keyspace.Exclusive, 0, func(error) { first.release() })
	d.stream(client, 0, 490*time.Millisecond, &others)
	for len(others) == 0 {
		d.Step()
	}

	retry, passed := d.begin(client), -1
	retry.Retry(&first.Txn)
	retry.lock(0, keyspace.Exclusive, 0, func(err error) { passed = must(len(others), err) })
	if d.run(time.Second); passed < 490 || passed > 510 {
		t.Errorf("the retry came after %d of %d, and 500 began before it", passed, len(others))
	}
}

// Others may be waiting for a holder, so it does not line up behind newcomers.
func TestAHolderDoesNotWaitForAllOfALongReplay(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, holder := d.Clients[0], d.begin(d.Clients[0])
	holder.MayYield = true
	d.Partition(client.Host, d.Nodes[0].Host, 4*time.Second)
	var others []time.Duration
	d.stream(client, 0, 3900*time.Millisecond, &others)

	granted := Forever
	holder.lock(1, keyspace.Exclusive, 0, func(error) {
		holder.lock(0, keyspace.Exclusive, 0, func(err error) { granted = must(d.Now, err) })
	})
	d.run(5 * time.Second)
	if back, replayed := others[0], others[len(others)-1]; granted > back+600*time.Millisecond || replayed < back+900*time.Millisecond {
		t.Errorf("the holder was granted %v after the shard was back, and the last of the others %v", granted-back, replayed-back)
	}
}

// An owner that was only silent announces nothing when it is back. Its backlog must be paced from then all the same.
func TestABacklogIsPacedAfterAPauseToo(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	d.Pause(&d.Nodes[0].Process, 550*time.Millisecond)
	var granted []time.Duration
	d.stream(d.Clients[0], 0, time.Second, &granted)
	// The first 300 ms went to the owner before it counted as silent.
	if took := granted[540] - granted[400]; took < 20*time.Millisecond {
		t.Errorf("what came in 140 ms went in %v", took)
	}
}

// holdersBehindAnOutage has a transaction begin every millisecond while table 0 is out of reach. Each locks its own key in table 1,
// and then in table 0. It returns when the first has been granted that, and notes when each call has ended, and how.
func (d *bed) holdersBehindAnOutage(outage time.Duration) (holders []*txn, ended []time.Duration, errs []error) {
	client, count := d.Clients[0], int((outage-200*time.Millisecond)/time.Millisecond)
	ended, errs = make([]time.Duration, count), make([]error, count)
	d.Partition(client.Host, d.Nodes[0].Host, outage)
	d.begin(client).lock(0, keyspace.Exclusive, -1, ignore)
	d.run(200 * time.Millisecond)
	for i := range count {
		holder := d.begin(client)
		holder.MayYield, holders = true, append(holders, holder)
		holder.lock(1, keyspace.Exclusive, i, func(error) {
			holder.lock(0, keyspace.Exclusive, i, func(err error) {
				ended[i], errs[i] = d.Now, err
				holder.release()
			})
		})
		d.run(time.Millisecond)
	}
	for ended[0] == 0 {
		d.Step()
	}
	return holders, ended, errs
}

func TestHoldersThatWaitedForAShardDoNotAllComeAtOnce(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Second, 3 * time.Second} {
		d := newBed(1, time.Millisecond)
		_, granted, errs := d.holdersBehindAnOutage(outage)
		d.run(time.Second)
		if err := errors.Join(errs...); err != nil || !slices.IsSorted(granted) {
			t.Fatalf("after %v the grants are missing or out of order: %v", outage, err)
		}
		if took := granted[len(granted)-1] - granted[0]; took < 250*time.Millisecond || took > 550*time.Millisecond {
			t.Errorf("what came in %v went in %v", outage, took)
		}
	}
}

// The shard is back, and the last holder's turn is a third of a second away.
func TestAHolderInABacklogHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	for name, mayYield := range map[string]bool{"it may yield": true, "it has grown too large to yield": false} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			holders, _, errs := d.holdersBehindAnOutage(time.Second)
			last := len(holders) - 1
			if !mayYield {
				for i := range keyspace.ManyKeys {
					holders[last].lock(1, keyspace.Exclusive, -1-i, ignore)
				}
			}
			d.run(50 * time.Millisecond)
			began, granted := d.Now, Forever
			d.begin(d.Clients[1]).lock(1, keyspace.Exclusive, last, func(err error) { granted = must(d.Now, err) })
			d.run(time.Second)
			if granted-began > 20*time.Millisecond || errs[last] != nil {
				t.Errorf("its key was granted to another after %v, and its call ended with: %v", granted-began, errs[last])
			}
		})
	}
}

func TestAFewCallsLeaveTheirBacklogInHalfASecondAfterALongOutage(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, waiting := d.Clients[0], 25
	d.Partition(client.Host, d.etcd.shards[0].owner.node.Host, 3*time.Second)
	for key := range waiting {
		client.After(time.Duration(key)*100*time.Millisecond, func() { d.begin(client).lock(0, keyspace.Exclusive, key, func(error) { waiting-- }) })
	}
	for waiting == 25 {
		d.Step()
	}
	if d.run(500 * time.Millisecond); waiting > 0 {
		t.Errorf("%d still wait", waiting)
	}
}

// Each of a zone's clients has only a trickle for each shard. All of those at once are many times what the cluster carries.
func TestAClientThatWasCutOffDoesNotHurryItsTrickleToEveryShard(t *testing.T) {
	t.Parallel()
	const perSecond, outage = 300, 10
	d := newBed(1, time.Millisecond)
	client, granted := d.Clients[0], 0
	d.Partition(client.Host, ^client.Host, outage*time.Second)
	for i := range time.Duration(perSecond * outage) {
		client.After(i*time.Second/perSecond, func() {
			txn := d.begin(client)
			txn.lock(d.Rand.IntN(64), keyspace.Exclusive, int(txn.Seq), func(error) {
				granted++
				txn.release()
			})
		})
	}
	d.run(outage * time.Second)
	for second := 0; granted < perSecond*outage; second++ {
		before := granted
		if d.run(time.Second); granted-before > 3*perSecond || second > outage {
			t.Fatalf("%d were served in second %d after the outage, and %d in all", granted-before, second, granted)
		}
	}
}
