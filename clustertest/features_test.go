package clustertest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
)

// A use is one transaction's use of a feature, in which it waits for no other caller.
type use struct {
	*rowlock.Txn
	ctx   context.Context
	table rowlock.Table
	keys  []rowlock.Key
}

func (u use) lock(mode rowlock.Mode) error {
	grant, err := u.Lock(u.ctx, u.table, mode, u.keys...)
	if err == nil && len(grant.Ranges) == 0 && grant.Entries < len(u.keys) {
		return fmt.Errorf("%d keys have made %d entries", len(u.keys), grant.Entries)
	}
	return err
}

func locksIn(mode rowlock.Mode) func(use) error { return func(u use) error { return u.lock(mode) } }

// inCalls does a step for each so many keys.
func inCalls(size int, step func(use) error) func(use) error {
	return func(u use) (err error) {
		for u.keys = range slices.Chunk(u.keys, size) {
			err = cmp.Or(err, step(u))
		}
		return err
	}
}

func errOf[T any](_ T, err error) error { return err }

func skipsLocked(limit func(keys int) int) func(use) error {
	return func(u use) error {
		want := u.keys[:limit(len(u.keys))]
		got, _, err := u.LockAvailable(u.ctx, u.table, x, len(want), u.keys...)
		if err == nil && !slices.Equal(got, want) {
			return errors.New("it has not taken the first keys")
		}
		return err
	}
}

func rollsBack(u use) error {
	sp := u.Savepoint()
	return errors.Join(u.lock(x), u.RollbackTo(u.ctx, sp))
}

func unlocksHalf(u use) error {
	sp := u.Savepoint()
	return errors.Join(u.lock(x), u.Unlock(u.ctx, sp, u.table, u.keys[:len(u.keys)/2]...))
}

func locksFiveTables(u use) error {
	var requests []rowlock.Request
	for keys := range slices.Chunk(u.keys, (len(u.keys)+4)/5) {
		requests = append(requests, rowlock.Request{Table: u.table + rowlock.Table(len(requests)), Mode: x, Keys: keys})
	}
	return errOf(u.LockAll(u.ctx, requests...))
}

type feature struct {
	name     string
	run      func(use) error
	keyBytes int  // 0 for integers
	sharded  bool // its table
	mostKeys int  // unless 0, it is not timed with more
	sameKeys bool // for all callers
	options  []rowlock.TxnOption
}

var features = []feature{
	{name: "Exclusive", run: locksIn(x)},
	{name: "Shared", run: locksIn(rowlock.Shared)},
	{name: "Increment", run: locksIn(rowlock.Increment)},
	{name: "SharedByAll", run: locksIn(rowlock.Shared), sameKeys: true},
	{name: "LockAll", run: locksFiveTables},
	{name: "Durable", run: locksIn(x), options: []rowlock.TxnOption{rowlock.WithDurable()}},
	{name: "Upgrade", run: func(u use) error { return errors.Join(u.lock(rowlock.Shared), u.lock(x)) }},
	{name: "CallsOf100", run: inCalls(100, locksIn(x))},
	{name: "SharedCallsOf100", run: inCalls(100, locksIn(rowlock.Shared))},
	{name: "Bytes24", run: locksIn(x), keyBytes: 24},
	{name: "Bytes256", run: locksIn(x), keyBytes: 256},
	{name: "Sharded", run: locksIn(x), sharded: true},
	{name: "ShardedBytes256", run: locksIn(x), sharded: true, keyBytes: 256},
	{name: "Ranges", mostKeys: 1000, run: inCalls(8, func(u use) error {
		lo, _ := u.keys[0].Int()
		return errOf(u.LockRange(u.ctx, u.table, x, u.keys[0], rowlock.Int(lo+1000)))
	})},
	{name: "Prefixes", mostKeys: 1000, keyBytes: 24, run: inCalls(8, func(u use) error {
		return errOf(u.LockPrefix(u.ctx, u.table, x, u.keys[0].Append(nil)))
	})},
	{name: "Rollback", run: rollsBack},
	{name: "Unlock", run: unlocksHalf},
	{name: "SkipLockedOne", run: skipsLocked(func(int) int { return 1 })},
	{name: "SkipLockedHalf", run: skipsLocked(func(keys int) int { return keys / 2 })},
	{name: "SkipLockedSharded", run: skipsLocked(func(keys int) int { return keys / 2 }), sharded: true},
	{name: "Validate", mostKeys: 8, run: func(u use) error { return errors.Join(u.lock(x), u.Validate(u.ctx)) }},
	{name: "Prepare", run: func(u use) error { return errors.Join(u.lock(x), u.Prepare(u.ctx, u.ID().String())) }},
}

// randomKeys are in no order, and lie among those of other callers, of whom there may be 128. Byte keys differ only in their last 8 bytes, as a database's do.
func randomKeys(caller, n, keyBytes int) []rowlock.Key {
	keys := make([]rowlock.Key, n)
	for i := range keys {
		row := rand.Int64N(1<<28)<<26 | int64(caller)<<19 | int64(i)
		if keys[i] = rowlock.Int(row); keyBytes > 0 {
			keys[i] = paddedKey(row, keyBytes)
		}
	}
	return keys
}

func paddedKey(row int64, bytes int) rowlock.Key {
	return rowlock.Bytes(binary.BigEndian.AppendUint64(make([]byte, bytes-8, bytes), uint64(row)))
}

// BenchmarkFeature times a transaction of each kind, with the CPU that it costs the client and the nodes.
func BenchmarkFeature(b *testing.B) {
	for _, secure := range []bool{false, true} {
		b.Run(fmt.Sprintf("TLS=%t", secure), func(b *testing.B) {
			on := newTestbed(b, secure)
			for _, size := range []struct{ keys, callers int }{{8, 64}, {100, 64}, {1000, 12}, {200_000, 1}} {
				for _, f := range features {
					if size.keys <= cmp.Or(f.mostKeys, size.keys) {
						b.Run(fmt.Sprintf("keys=%d/%s", size.keys, f.name), func(b *testing.B) { on.time(b, f, size.keys, size.callers) })
					}
				}
			}
		})
	}
}

type testbed struct {
	cluster *local.Cluster
	client  *rowlock.Client
	admin   api.Client
}

func newTestbed(b *testing.B, secure bool) testbed {
	cluster := localtest.Start(b, local.Config{Nodes: 3, ExactLimit: 1_000_000, TLS: secure})
	if !secure {
		return testbed{cluster: cluster, client: dial(b, cluster)}
	}
	admin, err := api.NewClient(cluster.Certs("admin"))
	wantErr(b, err, nil)
	return testbed{cluster, dial(b, cluster, rowlock.WithCerts(cluster.Certs("client"))), admin}
}

func (on testbed) time(b *testing.B, f feature, keys, callers int) {
	table := newTable()
	if f.sharded {
		table = rowlock.Sharded(uint64(table))
	}
	var uses []use
	for caller := range callers {
		uses = append(uses, use{ctx: b.Context(), table: table, keys: randomKeys(caller, keys, f.keyBytes)})
		if f.sameKeys {
			uses[caller].keys = uses[0].keys
		}
	}
	var begun atomic.Int64
	var all sync.WaitGroup
	defer on.reportCPU(b)()
	for _, u := range uses {
		all.Go(func() {
			for begun.Add(1) <= int64(b.N) && !b.Failed() {
				u.Txn = on.client.Begin(f.options...)
				if err := errors.Join(f.run(u), u.Release(u.ctx)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	all.Wait()
}

// reportCPU starts the timer, and its result stops it.
func (on testbed) reportCPU(b *testing.B) (stop func()) {
	read := func() (client, nodes int64) {
		for _, node := range on.cluster.Nodes() {
			stats, err := on.admin.Stats(soon(b), node.Addr)
			wantErr(b, err, nil)
			nodes += int64(stats.CPUSeconds * 1e9)
		}
		var usage syscall.Rusage
		wantErr(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
		return usage.Utime.Nano() + usage.Stime.Nano(), nodes
	}
	clientBefore, nodesBefore := read()
	b.ResetTimer()
	return func() {
		b.StopTimer()
		client, nodes := read()
		b.ReportMetric(float64(client-clientBefore)/1e3/float64(b.N), "client-µs/op")
		b.ReportMetric(float64(nodes-nodesBefore)/1e3/float64(b.N), "nodes-µs/op")
	}
}

// BenchmarkSettlementOfLongKeys locks keys of 256 bytes, 1,000 in each operation, from a client that is at least 2.4 ms from the nodes.
// -benchtime 8000x locks 8M.
func BenchmarkSettlementOfLongKeys(b *testing.B) {
	const roundTrip = 2400 * time.Microsecond
	settle := func(b *testing.B, cluster *local.Cluster) {
		c := dial(b, cluster, rowlock.WithDialer(dialWithDelay(roundTrip)))
		u, rows := use{Txn: c.Begin(), ctx: b.Context(), table: newTable(), keys: make([]rowlock.Key, 1000)}, int64(0)
		for b.Loop() {
			b.StopTimer()
			for i := range u.keys {
				u.keys[i], rows = paddedKey(rows, 256), rows+1
			}
			b.StartTimer()
			wantErr(b, u.lock(x), nil)
		}
		b.ReportMetric(float64(rows)/b.Elapsed().Seconds(), "rows/s")
		release(b, u.Txn)
	}
	b.Run("standby=near", func(b *testing.B) { settle(b, localtest.Start(b, local.Config{Nodes: 3})) })
	b.Run("standby=far", func(b *testing.B) {
		cluster, network, hosts := startBehindProxies(b, 3)
		nodes := slices.DeleteFunc(hosts, func(host string) bool { return host == "clients" })
		defer network.Add(proxy.Fault{From: nodes, To: nodes, Delay: roundTrip / 2})()
		settle(b, cluster)
	})
}

// A delayedConn delivers each write late, and unlike package proxy limits no bandwidth.
type delayedConn struct {
	net.Conn
	delay   time.Duration
	written chan struct{} // closed once the latest write has been made
}

func dialWithDelay(delay time.Duration) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return &delayedConn{Conn: conn, delay: delay}, nil
	}
}

func (c *delayedConn) Write(b []byte) (int, error) {
	kept, earlier, written := slices.Clone(b), c.written, make(chan struct{})
	c.written = written
	time.AfterFunc(c.delay, func() {
		defer close(written)
		if earlier != nil {
			<-earlier
		}
		_, _ = c.Conn.Write(kept) // the reader sees a failure too
	})
	return len(b), nil
}
