//go:build unix && !race

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A convoy of 10,000 stands behind an idle holder. Each reads three keys of its layer's 25, and wants to write one of the next layer's,
// so it has no cycle. Four younger transactions read a key of the first layer each, and then want each other's. There is no fault.
func TestARingAtTheHeadOfADenseConvoyIsBroken(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const n, width, keys, reads = 10_000, 100, 25, 3
	d := newBed(1, time.Millisecond)
	table := func(layer, key int) int { return 1000 + layer*keys + key }
	convoy, ring := make([]*txn, n), make([]*txn, 4)
	for i := range convoy {
		convoy[i] = d.begin(d.anyClient())
	}
	d.Rand.Shuffle(n, func(i, j int) { convoy[i], convoy[j] = convoy[j], convoy[i] })
	idle := d.begin(d.Clients[0])
	for key := range keys {
		d.take(idle, table(n/width, key), 0)
	}
	for i, x := range convoy {
		for _, key := range d.Rand.Perm(keys)[:reads] {
			x.lock(table(i/width, key), keyspace.Shared, 0, func(error) {})
		}
	}
	for i := range ring {
		ring[i] = d.begin(d.anyClient())
		ring[i].lock(table(0, i), keyspace.Shared, 0, func(error) {})
	}
	d.run(time.Second)
	for i, x := range convoy {
		x.lock(table(i/width+1, d.Rand.IntN(keys)), keyspace.Exclusive, 0, func(error) {})
	}
	d.run(300 * time.Millisecond)

	closed, ended := d.Now, false
	for i, x := range ring {
		x.lock(table(0, (i+1)%len(ring)), keyspace.Exclusive, 0, func(error) { ended = true })
	}
	for !ended && d.Now <= closed+wire.CycleBound {
		d.Step()
	}
	if !ended {
		t.Error("the ring of four still stands after 2 s")
	}
}

// stoodBesideACrowd has a chain of 200 wait, one of them in shard 0. Then so many other holders wait there too, for a key that four idle
// transactions read. Later the chain becomes a ring, at a round trip of 10 ms. It returns how long that stood, or 10 s.
func stoodBesideACrowd(crowd int) time.Duration {
	const n = 200
	d := newBed(1, 10*time.Millisecond)
	members, ended := make([]*txn, n), false
	table := func(i int) int {
		if i%n == 1 {
			return 64
		}
		return 64*(2+i%n) + 1 + i%n%63
	}
	waitForNext := func(i int) { members[i].lock(table(i+1), keyspace.Exclusive, 0, func(error) { ended = true }) }
	for i := range members {
		members[i] = d.begin(d.anyClient())
		d.take(members[i], table(i), 0)
	}
	for i := range n - 1 {
		waitForNext(i)
	}
	for range 4 {
		d.begin(d.anyClient()).lock(0, keyspace.Shared, 0, func(error) {})
	}
	d.run(200 * time.Millisecond)
	for i := range crowd {
		w := d.begin(d.anyClient())
		d.After(d.Between(0, time.Second), func() {
			w.lock(1, keyspace.Exclusive, i, func(error) { w.lock(0, keyspace.Exclusive, 0, func(error) {}) })
		})
	}
	d.run(2 * time.Second)

	closed := d.Now
	for waitForNext(n - 1); !ended && d.Now < closed+10*time.Second; {
		d.Step()
	}
	return (d.Now - closed).Round(10 * time.Millisecond)
}

func TestACrowdInAShardHidesNoRingThroughItsOldestWaiter(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, crowd := range []int{30_000, 35_000} {
		stood := stoodBesideACrowd(crowd)
		if t.Logf("beside %d waiters, the ring stood for %v", crowd, stood); stood > wire.CycleBound {
			t.Fail()
		}
	}
}
