//go:build unix

package world

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// These benchmarks measure the finding of cycles. Their times are virtual, so they count the network and the timers
// but no computing, and are the same on every machine. Run them with: go test -bench . -benchtime 1x -cpu 1

// measure runs for so long, and reports what that cost each second. The CPU is the whole simulation's.
func (d *bed) measure(b *testing.B, length time.Duration) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	d.messages, d.bytes, d.waits = 0, 0, 0
	before := cpu()
	d.run(length)
	b.ReportMetric(float64(cpu()-before)/float64(length), "cores")
	b.ReportMetric(float64(d.messages)/length.Seconds(), "msgs/s")
	b.ReportMetric(float64(d.bytes)/length.Seconds()/1000, "kB/s")
}

func report(b *testing.B, times []time.Duration, rings int) {
	if len(times) != rings {
		b.Fatalf("%d victims for %d rings", len(times), rings)
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "max-ms")
}

// Rings of 2 to 8, among 40,000 transactions a second that lock two keys in order and hold them for 2 ms.
func BenchmarkRingsUnderTraffic(b *testing.B) {
	const length, rings = 2 * time.Second, 200
	d := newBed(1, time.Millisecond)
	end := d.Now + length
	var arrive func()
	arrive = func() {
		t, table := d.begin(d.anyClient()), d.Rand.IntN(32)
		t.lock(table, keyspace.Exclusive, d.Rand.IntN(80), func(error) {
			t.lock(32+d.Rand.IntN(32), keyspace.Exclusive, d.Rand.IntN(80), func(error) { t.client.After(2*time.Millisecond, t.release) })
		})
		if d.Now < end {
			d.After(d.Between(0, 2*time.Second/40_000), arrive)
		}
	}
	arrive()
	for i := range rings {
		d.After(d.Between(0, length), func() { d.ring(2+i%7, atOnce) })
	}
	d.measure(b, length)
	b.ReportMetric(float64(d.waits)/length.Seconds(), "waits/s")
	d.run(3 * time.Second)
	report(b, d.broken, rings)
}

// One ring that forms all at once, on each of five seeds.
func BenchmarkOneRing(b *testing.B) {
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, time.Millisecond, 10 * time.Millisecond} {
		for _, n := range []int{2, 8, 32, 100, 1000} {
			b.Run(fmt.Sprintf("trip=%v/length=%d", roundTrip, n), func(b *testing.B) {
				var times []time.Duration
				messages := 0
				for seed := range uint64(5) {
					d := newBed(seed, roundTrip)
					for d.ring(n, func([]*txn, []int) { d.messages = 0 }); len(d.broken) == 0 && d.Now < time.Minute; {
						d.Step()
					}
					messages += d.messages
					d.run(time.Second)
					times = append(times, d.broken...)
				}
				b.ReportMetric(float64(messages)/5, "msgs")
				report(b, times, 5)
			})
		}
	}
}

// 50,000 transactions hold a key each and wait behind one range, while small rings form beside them.
func BenchmarkHerdBehindARange(b *testing.B) {
	d := newBed(1, time.Millisecond)
	c := new(holder.Call)
	d.begin(d.anyClient()).start(c, c.SetRange(64, 0, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1e6)), func(error) {})
	for i := range 50_000 {
		t := d.begin(d.anyClient())
		d.After(d.Between(10*time.Millisecond, 200*time.Millisecond), func() {
			t.lock(1+i%63, keyspace.Exclusive, i, func(error) { t.lock(0, keyspace.Exclusive, i, func(error) {}) })
		})
	}
	d.run(400 * time.Millisecond)
	for range 10 {
		d.After(d.Between(0, 500*time.Millisecond), func() { d.ring(3, atOnce) })
	}
	d.measure(b, time.Second)
	report(b, d.broken, 10)
}

// A ring of 4 closes just as a fault of 5 s begins, on each of 20 seeds. The time is until its first member fails.
func BenchmarkRingUnderAFault(b *testing.B) {
	const fault = 5 * time.Second
	for _, f := range []struct {
		name  string
		start func(d *bed, client *Client, owner *Node)
	}{
		{"three other nodes paused", func(d *bed, _ *Client, _ *Node) {
			for _, n := range d.Nodes[:3] {
				d.Pause(&n.Process, fault)
			}
		}},
		{"an owner cut off from other nodes", func(d *bed, _ *Client, n *Node) { d.Partition(n.Host, (Etcd<<17-2)&^n.Host, fault) }},
		{"a client cut off from its lock", func(d *bed, c *Client, n *Node) { d.Partition(c.Host, n.Host, fault) }},
	} {
		b.Run(f.name, func(b *testing.B) {
			var times []time.Duration
			for seed := uint64(0); len(times) < 20; seed++ {
				d := newBed(seed, time.Millisecond)
				var members []*txn
				d.ring(4, func(all []*txn, tables []int) {
					ownerOf := func(table int) *Node { return d.etcd.shards[table%64].owner.node }
					if !slices.ContainsFunc(tables, func(table int) bool { return slices.Index(d.Nodes, ownerOf(table)) < 3 }) {
						members = all
						f.start(d, all[0].client, ownerOf(tables[0]))
					}
				})
				d.run(2 * time.Millisecond)
				if members == nil {
					continue // it used one of the first three nodes
				}
				began := d.Faults[0].From
				for !slices.ContainsFunc(members, func(t *txn) bool { return !t.Trusted(t.client.Clock()) }) {
					d.Step()
				}
				times = append(times, d.Now-began)
			}
			report(b, times, 20)
		})
	}
}
