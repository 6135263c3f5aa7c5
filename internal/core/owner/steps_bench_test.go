package owner

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/workload"
)

// BenchmarkHugeCall times the frames of the largest exact call, by a mirrored transaction that holds 2M keys. Run it with -benchtime 1x.
func BenchmarkHugeCall(b *testing.B) {
	for _, upgrades := range []bool{false, true} {
		for _, beside := range []string{"nobody", "holders", "waiters", "own call"} {
			for _, kind := range []workload.KeyKind{workload.TenthInts, workload.Text36} {
				b.Run(fmt.Sprintf("upgrades=%v/beside %s/%s", upgrades, beside, kind), func(b *testing.B) {
					for range b.N {
						times := timeFrames(b, kind, upgrades, beside)
						b.ReportMetric(times[len(times)-1].Seconds()*1000, "grant-ms")
						b.ReportMetric(slices.Max(times).Seconds()*1000, "slowest-ms")
					}
				})
			}
		}
	}
}

func timeFrames(b *testing.B, kind workload.KeyKind, upgrades bool, beside string) (times []time.Duration) {
	const rows, frameKeys, bystanders = 2_000_000, 1000, 100
	scattered := func(from, n int) (keys []keyspace.Key) {
		for i := range n {
			keys = append(keys, workload.Scatter{Kind: kind, Rows: 8_000_000}.Key(keyspace.Int(int64(from+i))))
		}
		keyspace.Sort(keys)
		return keys
	}
	lock := func(txn, call uint64, mode keyspace.Mode, keys []keyspace.Key) *wire.Request {
		return with(lockOf(txn, call), func(q *wire.Request) { q.Mode, q.Keys = uint32(mode), keyspace.Pack(nil, keys) })
	}
	s := newSite(b, Config{Memory: held.NewMemory(2 << 30)}, Config{Memory: held.NewMemory(2 << 30)})
	for _, n := range s.nodes {
		n.SetLimits(func(keyspace.Table) held.Limits {
			return held.Limits{Budget: keyspace.MostBudget, Least: keyspace.LeastBudget}
		})
	}
	s.name(s.nodes[1])
	p, others, call, mode, from := s.nodes[0].connect(1), s.nodes[0].connect(2), uint64(1), keyspace.Exclusive, rows
	if upgrades {
		mode, from = keyspace.Shared, 0
	}
	for at := 0; at < rows; at, call = at+frameKeys, call+1 {
		s.ok(p, durable(lock(1, call, mode, scattered(at, frameKeys))))
		p.replies = nil
	}
	for i := 0; i < bystanders && (beside == "holders" || beside == "waiters"); i++ {
		others.ok(lock(uint64(1+i), 1, keyspace.Exclusive, scattered(2*rows+10*i, 10)))
	}
	if beside == "waiters" {
		others.waits(lock(1+bystanders, 1, keyspace.Exclusive, scattered(2*rows, 10)))
	}
	frames := slices.Collect(slices.Chunk(scattered(from, wire.MaxExactKeys), frameKeys))
	runtime.GC() // or a step would help to collect what its preparation has left
	const id = 1 << 40
	for i, keys := range frames {
		if i == len(frames)/2 && beside == "own call" {
			s.ok(p, with(lock(1, call+1, mode, scattered(3*rows, 1)), func(q *wire.Request) { q.Floor = call }))
		}
		q := lock(1, call, keyspace.Exclusive, keys)
		q.Id, q.Frame, q.More, p.noWork = id, uint32(i), i < len(frames)-1, true
		times = append(times, timedStep(func() { p.send(q) }))
		p.noWork = false
		s.settle()
	}
	p.wantGranted(id, true)
	return times
}

// timedStep has a name, so that a profile can be narrowed to it.
//
//go:noinline
func timedStep(step func()) time.Duration {
	began := time.Now()
	step()
	return time.Since(began)
}
