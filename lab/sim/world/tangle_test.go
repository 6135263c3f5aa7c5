//go:build unix

package world

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// tangle has so many transactions read three keys each, of a fifth as many, and a little later all write a fourth.
// It runs until all are done, or for 10 s, and returns how long after the writes the last victim was told.
// A ring of 4 closes beside it, 20 ms in.
func (d *bed) tangle(members int) (victims, left int, last time.Duration) {
	const base = 1 << 40 // clear of the rings' tables
	left = members
	writes := d.Now + 100*time.Millisecond
	for range members {
		t, tables := d.begin(d.anyClient()), d.Rand.Perm(members/5)
		for _, table := range tables[:3] {
			t.lock(base+table, keyspace.Shared, 0, func(error) {})
		}
		d.After(writes-d.Now, func() {
			t.lock(base+tables[3], keyspace.Exclusive, 0, func(err error) {
				if errors.Is(err, deadlock.Err) {
					victims, last = victims+1, d.Now-writes
				} else if err != nil {
					return
				}
				left--
				t.release()
			})
		})
	}
	d.After(writes-d.Now+20*time.Millisecond, func() { d.ring(4, atOnce) })
	for (left > 0 || len(d.broken) == 0) && d.Now < writes+10*time.Second {
		d.Step()
	}
	return victims, left, last
}

func TestATangleAndARingBesideItAreBrokenInTime(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	if _, left, last := d.tangle(500); left > 0 || last > time.Second {
		t.Errorf("%d are left, and the last victim came after %v", left, last)
	}
	if len(d.broken) != 1 || d.broken[0] > 50*time.Millisecond {
		t.Errorf("the ring's victims came after %v", d.broken)
	}
}

func TestATangleCostsSlowClientsNoLease(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.Clients = d.Clients[:2]
	for _, c := range d.Clients {
		c.Cost = 100 * time.Microsecond
	}
	if _, left, last := d.tangle(500); left > 0 || last > 2*time.Second {
		t.Errorf("%d were aborted or still wait, and the last victim came after %v", left, last)
	}
}

func TestATangleIsBrokenInTimeWhereCPUIsShort(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.Clients = d.Clients[:2]
	for _, c := range d.Clients {
		c.Cost = 100 * time.Microsecond
	}
	if _, left, last := d.tangle(800); left > 0 || last > 2*time.Second {
		t.Errorf("%d were aborted or still wait, and the last victim came after %v", left, last)
	}
}

// The closing call is held up for 0.9 s, then the other member's answers, and then the first's again. No stall costs a lease.
func TestARingIsBrokenInTimeThoughLinksStallOneAfterAnother(t *testing.T) {
	t.Parallel()
	const stall = 900 * time.Millisecond
	d := newBed(1, time.Millisecond)
	tables, pair := d.apart(2), []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}
	for i, x := range pair {
		d.take(x, tables[i], 1)
	}
	for i := range 3 {
		host := pair[i%2].client.Host
		d.After(time.Duration(i)*(stall-100*time.Millisecond), func() { d.Partition(host, ^host, stall) })
	}
	d.run(time.Millisecond)
	closed, stood := d.Now, Forever
	for i, x := range pair {
		x.lock(tables[1-i], keyspace.Exclusive, 1, func(error) { stood = min(stood, d.Now-closed) })
	}
	if d.run(5 * time.Second); stood > 2*time.Second {
		t.Errorf("it stood for %v, and its members have ended with %v and %v", stood, pair[0].Cause(), pair[1].Cause())
	}
}

// separateNodes cuts every node off from the others, but not from the coordinators. Leases and links go on.
func (d *bed) separateNodes() {
	const nodes = Etcd<<17 - 2
	for _, n := range d.Nodes {
		d.Partition(n.Host, nodes&^n.Host, Forever)
	}
}

func TestATangleAndARingBesideItAreBrokenThoughNodesAreSeparated(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.separateNodes()
	if _, left, last := d.tangle(1000); left > 0 || last > 2*time.Second {
		t.Errorf("%d are left, and the last victim came after %v", left, last)
	}
	if len(d.broken) != 1 || d.broken[0] > 50*time.Millisecond {
		t.Errorf("the ring's victims came after %v", d.broken)
	}
}

func TestALongRingOnASlowNetworkIsBrokenInTime(t *testing.T) {
	t.Parallel()
	d := newBed(1, 10*time.Millisecond)
	d.ring(1000, atOnce)
	for end := d.Now + 2*time.Second; len(d.broken) == 0 && d.Now < end; {
		d.Step()
	}
	d.run(100 * time.Millisecond)
	if len(d.broken) != 1 || d.broken[0] > time.Second {
		t.Fatalf("the victims came after %v", d.broken)
	}
}

func BenchmarkTangle(b *testing.B) {
	for _, members := range []int{500, 2000, 10_000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			d := newBed(1, time.Millisecond)
			victims, left, last := d.tangle(members)
			b.ReportMetric(float64(victims), "victims")
			b.ReportMetric(float64(left), "left")
			b.ReportMetric(last.Seconds()*1000, "last-victim-ms")
			b.ReportMetric(float64(d.messages), "msgs")
			report(b, d.broken, 1) // of the ring beside it
		})
	}
}

// chain has n transactions take a key each, and all but the last ask for the next one's. Each releases once it has that.
func (d *bed) chain(n int) (last *txn, left *int) {
	members, tables := make([]*txn, n), make([]int, n)
	for i := range members {
		members[i], tables[i] = d.begin(d.anyClient()), 64*(i+1)+d.Rand.IntN(64)
		members[i].lock(tables[i], keyspace.Exclusive, 0, func(error) {})
	}
	d.run(100 * time.Millisecond)
	left = new(n - 1)
	for i, t := range members[:n-1] {
		t.lock(tables[i+1], keyspace.Exclusive, 0, func(err error) {
			*left = must(*left-1, err)
			t.release()
		})
	}
	return members[n-1], left
}

// What a chain of 1,000 costs in detection messages as it forms, while it stands, and as it unwinds.
func BenchmarkChain(b *testing.B) {
	d := newBed(1, 200*time.Microsecond)
	last, left := d.chain(1000)
	d.run(time.Second)
	b.ReportMetric(float64(d.messages), "msgs-first-s")
	d.measure(b, 4*time.Second)
	d.messages = 0
	for last.release(); *left > 0; {
		d.Step()
	}
	b.ReportMetric(float64(d.messages), "msgs-unwinding")
}

func TestALongChainUnwindsWithNoVictim(t *testing.T) {
	t.Parallel()
	d := newBed(1, 200*time.Microsecond)
	last, left := d.chain(1001)
	d.run(3 * time.Second)
	last.release()
	if d.run(3 * time.Second); *left > 0 {
		t.Errorf("%d calls still wait", *left)
	}
}

func TestAStandingChainIsCheap(t *testing.T) {
	t.Parallel()
	d := newBed(1, 200*time.Microsecond)
	d.chain(1000)
	d.run(time.Second)
	forming := d.messages
	d.run(2 * time.Second)
	if forming > 75_000 || (d.messages-forming)/2 > 22_000 {
		t.Fatalf("%d messages in the first second, and then %d in each", forming, (d.messages-forming)/2)
	}
}

func TestALongRingBehindALongChainIsBrokenThoughNodesAreSeparated(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		d := newBed(seed, time.Millisecond)
		d.separateNodes()
		last, _ := d.chain(400)
		d.run(time.Second + d.Between(0, time.Second))
		d.ring(100, func(_ []*txn, tables []int) { last.lock(tables[0], keyspace.Exclusive, 0, func(error) {}) })
		d.run(2 * time.Second)
		if len(d.broken) != 1 {
			t.Errorf("the victims came after %v", d.broken)
		}
		t.Log(d.broken)
	}
}
