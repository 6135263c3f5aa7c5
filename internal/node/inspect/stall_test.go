package inspect

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// BenchmarkReport measures how long a report takes on a crowded node, and how long it keeps others from a shard's mutex.
func BenchmarkReport(b *testing.B) {
	for _, c := range []struct {
		name          string
		open, waiting int
		parts         api.Parts
	}{
		{"100k-open/none", 100_000, 0, ""},
		{"100k-open/locks", 100_000, 0, api.LocksPart},
		{"100k-open/top", 100_000, 0, api.TopPart},
		{"50k-waiting/none", 1, 50_000, ""},
		{"50k-waiting/waits", 1, 50_000, api.BlockersPart},
	} {
		b.Run(c.name, func(b *testing.B) {
			srv := crowded(b, c.open, c.waiting)
			in := New(Config{Server: func() *server.Server { return srv }})
			stop, stalls := make(chan struct{}), make(chan []time.Duration)
			go func() { stalls <- knock(srv, stop) }()
			for b.Loop() {
				if c.parts == "" {
					time.Sleep(200 * time.Millisecond)
				} else if r, err := in.Report(b.Context(), c.parts, api.Query{Limit: api.DefaultLimit}); err != nil || r.Unfinished || r.TotalWaiting != c.waiting {
					b.Fatalf("%v; unfinished: %v; %d waiting", err, r.Unfinished, r.TotalWaiting)
				}
			}
			close(stop)
			all := <-stalls
			for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
				b.ReportMetric(float64(all[int(q*float64(len(all)-1))].Microseconds()), name+"-stall-µs")
			}
		})
	}
}

// knock returns how long each of many visits waited for the mutex, in order.
func knock(srv *server.Server, stop <-chan struct{}) (stalls []time.Duration) {
	for {
		select {
		case <-stop:
			slices.Sort(stalls)
			return stalls
		default:
		}
		asked := clock.Now()
		srv.Worn()
		stalls = append(stalls, clock.Now().Sub(asked))
		for next := clock.Now().Add(25 * time.Microsecond); clock.Now() < next; {
		}
	}
}

type deaf struct{}

func (deaf) Send(*wire.Reply)                     {}
func (deaf) SendBriefs(*wire.Reply, []wire.Brief) {}
func (deaf) Close()                               {}

// crowded returns a server whose open transactions hold 15 keys each, and whose waiters want a key of the first.
func crowded(b *testing.B, open, waiting int) *server.Server {
	srv := server.New(server.Config{Shards: 1, LockMemory: 2 << 30})
	b.Cleanup(srv.Close)
	srv.SetLease(clock.Now().Add(time.Hour))
	if err := srv.Open(0, 1, false); err != nil {
		b.Fatal(err)
	}
	srv.Each(func(o *owner.Owner, now clock.Time) {
		l := owner.NewSession(deaf{})
		o.Receive(l, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: make([]byte, wire.TokenLen), Generation: 1, LeaseNs: int64(time.Hour)}}, now)
		for txn := range int64(open + waiting) {
			keys := []keyspace.Key{keyspace.Int(txn % 15)}
			if txn < int64(open) {
				keys = keys[:0]
				for i := range int64(15) {
					keys = append(keys, keyspace.Int(15*txn+i))
				}
			}
			o.Receive(l, &wire.Request{Op: wire.Op_LOCK, Txn: uint64(txn), Id: 1, Epoch: 1, Call: 1, Floor: 1, Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, keys)}, now)
		}
	})
	return srv
}
