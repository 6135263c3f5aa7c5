package gateway_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/node/api"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// shared is a cluster of real processes with a budget of 3, for the tests that harm no node.
var shared *local.Cluster

const (
	patience = 10 * time.Second
	minute   = 60_000 // a lease for tests that send no KeepAlive
)

func TestMain(m *testing.M) { localtest.Share(m, &shared, local.Config{Nodes: 2, Budget: 3}) }

var lastTable atomic.Uint64

func newTable() uint64 { return 1000 + lastTable.Add(1) }

func soon(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// must unwraps a result whose failure ends the test: must(f())(t).
func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// second drops a result.
func second[T any](_ T, err error) error { return err }

func wantCode(t testing.TB, err error, want connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != want {
		t.Fatalf("got %v, want %s", err, want)
	}
}

func h2c(t testing.TB) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true}, MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// locksAt speaks gRPC over one connection.
func locksAt(t testing.TB, addr string) pb.LocksClient {
	return pb.NewLocksClient(h2c(t), "http://"+addr, connect.WithGRPC())
}

func sharedLocks(t testing.TB) pb.LocksClient { return locksAt(t, shared.Nodes()[0].HTTP) }

// serve runs a gateway in this process, by default to the shared cluster, under TLS, with the least memory that a node gives its callers.
func serve(t testing.TB, config gateway.Config, options ...connect.ClientOption) (*gateway.Gateway, pb.LocksClient) {
	if options == nil {
		options = append(options, connect.WithGRPC())
	}
	if config.Seeds == nil {
		config.Seeds = shared.Seeds()
	}
	g, mux := gateway.New(config), http.NewServeMux()
	g.Mount(mux)
	dir := certstest.Issue(t, certstest.NewAuthority(t), certs.Node, time.Hour)
	front := callers.New(callers.Config{Certs: certstest.Load(t, dir), Handler: mux, Essential: gateway.Serves, Shortcuts: gateway.Shortcuts(config.Node)})
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go front.Serve(l)
	t.Cleanup(func() {
		g.Close()
		l.Close()
		front.Close(0)
	})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: certstest.Presenting(t, dir), ForceAttemptHTTP2: true}}
	return g, pb.NewLocksClient(web, "https://"+l.Addr().String(), options...)
}

// delayed returns the address of a proxy for the shared cluster's first node. It holds back what it has read until the instant
// that is due for a connection that was opened at such a time.
func delayed(t testing.TB, due func(opened time.Time) time.Time) (addr string) {
	return delayedEachWay(t, due, due)
}

func delayedEachWay(t testing.TB, requests, answers func(opened time.Time) time.Time) (addr string) {
	return delayedTo(t, shared.Nodes()[0].HTTP, requests, answers)
}

func delayedTo(t testing.TB, node string, requests, answers func(opened time.Time) time.Time) (addr string) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	pass := func(from, to net.Conn, opened time.Time, due func(time.Time) time.Time) {
		defer to.Close()
		for b := make([]byte, 32<<10); ; {
			n, err := from.Read(b)
			for time.Now().Before(due(opened)) && t.Context().Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
			if _, failed := to.Write(b[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for outer, err := l.Accept(); err == nil; outer, err = l.Accept() {
			if inner, err := net.Dial("tcp", node); err == nil {
				go pass(outer, inner, time.Now(), requests)
				go pass(inner, outer, time.Now(), answers)
			}
		}
	}()
	return l.Addr().String()
}

func native(t testing.TB, cluster *local.Cluster) *rowlock.Client {
	c := must(rowlock.Dial(soon(t), cluster.Seeds()))(t)
	t.Cleanup(func() { c.Close() })
	return c
}

// ownerOf returns the index of the node that has a table.
func ownerOf(t testing.TB, cluster *local.Cluster, table uint64) int {
	owner := must(api.Client{}.Owner(soon(t), cluster.Seeds()[0], rowlock.Table(table).String()))(t)
	return slices.IndexFunc(cluster.Nodes(), func(n local.Node) bool { return n.Name == owner.Node })
}

func keys(ns ...int64) (keys []*pb.Key) {
	for _, n := range ns {
		keys = append(keys, &pb.Key{Int: proto.Int64(n)})
	}
	return keys
}

func exclusive(txn string, table uint64, ns ...int64) *pb.LockRequest {
	return &pb.LockRequest{Txn: txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: keys(ns...)}
}

func begin(t testing.TB, locks pb.LocksClient, leaseMs uint32) string {
	t.Helper()
	return must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: leaseMs}))(t).Txn
}

// held asks the Go client whether someone has key.
func held(t testing.TB, c *rowlock.Client, table uint64, key int64) bool {
	t.Helper()
	txn := c.Begin()
	defer txn.Release(soon(t))
	_, err := txn.TryLock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(key))
	if err != nil && !errors.Is(err, rowlock.ErrConflict) {
		t.Fatal(err)
	}
	return err != nil
}

// rival has txn wait for key, and returns a function that says when it got it.
func rival(t testing.TB, txn *rowlock.Txn, table uint64, key int64) (granted func() time.Time) {
	var at time.Time
	outcome, ctx := make(chan error, 1), soon(t)
	go func() {
		_, err := txn.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(key))
		at = time.Now()
		outcome <- err
	}()
	return func() time.Time {
		t.Helper()
		if err := <-outcome; err != nil {
			t.Fatalf("the rival: %v", err)
		}
		return at
	}
}

// awaitWaiter returns once a call waits in a table of the shared cluster.
func awaitWaiter(t testing.TB, table uint64) {
	localtest.Eventually(t, "a call waits", func() bool {
		waits, err := api.Client{}.Waits(soon(t), shared.Seeds()[0], api.Query{Table: rowlock.Table(table).String()})
		return err == nil && len(waits.Links) > 0
	})
}

func wantAfterTrust(t testing.TB, granted, trusted time.Time) {
	t.Helper()
	if granted.Before(trusted) {
		t.Fatalf("a rival was granted the key %v before the caller stopped trusting it", trusted.Sub(granted))
	}
	t.Logf("a rival was granted the key %v after the caller stopped trusting it", granted.Sub(trusted))
}
