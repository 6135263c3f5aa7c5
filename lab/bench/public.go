package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/certs"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/workload"
)

// A publicConn is a caller of the public API: one gRPC connection to one node. It retries only after a yield.
type publicConn struct {
	locks pb.LocksClient
	stop  func()

	mu   sync.Mutex
	open map[string]struct{}
}

// dialPublic returns System.Connect for callers that take the nodes in turn.
func dialPublic(addrs []string, certsDir string) func(context.Context) (Conn, error) {
	var dialled atomic.Int64
	return func(context.Context) (Conn, error) {
		transport, scheme := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}, "http://"
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		if certsDir != "" {
			folder, err := certs.Load(certsDir, nil)
			if err != nil {
				return nil, err
			}
			transport.TLSClientConfig, scheme = folder.Dialling(), "https://"
		}
		addr := addrs[int(dialled.Add(1))%len(addrs)]
		ctx, cancel := context.WithCancel(context.Background())
		c := &publicConn{locks: pb.NewLocksClient(&http.Client{Transport: transport}, scheme+addr, connect.WithGRPC()), open: map[string]struct{}{}}
		c.stop = func() {
			cancel()
			transport.CloseIdleConnections()
		}
		go c.keepAlive(ctx)
		return c, nil
	}
}

func (c *publicConn) keepAlive(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) == nil {
		c.mu.Lock()
		open := slices.Collect(maps.Keys(c.open))
		c.mu.Unlock()
		for txns := range slices.Chunk(open, 10_000) {
			_, _ = c.locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: txns}) // a transaction that has ended learns so from its next call
		}
	}
}

func (c *publicConn) Close() error {
	c.stop()
	return nil
}

func (c *publicConn) Begin(o workload.Options) workload.Txn { return &publicTxn{conn: c, options: o} }

// Run implements workload.Retrier.
func (c *publicConn) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	for earlier := ""; ; {
		t := &publicTxn{conn: c, options: o, mayYield: true, retryOf: earlier}
		err, released := attempt(t), t.Release(context.WithoutCancel(ctx))
		if earlier = t.handle; !errors.Is(err, rowlock.ErrYield) {
			return cmp.Or(err, released)
		}
	}
}

// A publicTxn sends its Begin with its first call, so that the two are timed together.
type publicTxn struct {
	conn    *publicConn
	options workload.Options
	handle  string

	mayYield bool
	retryOf  string
}

var publicModes = map[keyspace.Mode]pb.Mode{
	keyspace.KeyShare: pb.Mode_KEY_SHARE, keyspace.Shared: pb.Mode_SHARED, keyspace.Increment: pb.Mode_INCREMENT,
	keyspace.NoKeyUpdate: pb.Mode_NO_KEY_UPDATE, keyspace.Exclusive: pb.Mode_EXCLUSIVE,
}

func (t *publicTxn) request(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (*pb.LockRequest, error) {
	if t.handle == "" {
		begun, err := t.conn.locks.Begin(ctx, &pb.BeginRequest{MayYield: t.mayYield, RetryOf: t.retryOf, LockTimeoutMs: uint32(t.options.LockTimeout.Milliseconds())})
		if err != nil {
			return nil, publicError(ctx, err)
		}
		t.conn.mu.Lock()
		t.handle, t.conn.open[begun.Txn] = begun.Txn, struct{}{}
		t.conn.mu.Unlock()
	}
	request := &pb.LockRequest{Txn: t.handle, Table: uint64(table) &^ uint64(rowlock.Sharded(0)), Sharded: table.IsSharded(), Mode: publicModes[mode]}
	for _, k := range keys {
		request.Keys = append(request.Keys, &pb.Key{Bytes: k.Append(nil)})
	}
	return request, nil
}

func (t *publicTxn) LockAvailable(ctx context.Context, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) (taken []keyspace.Key, _ error) {
	r, err := t.request(ctx, table, mode, keys)
	if err != nil {
		return nil, err
	}
	reply, err := t.conn.locks.LockAvailable(ctx, &pb.LockAvailableRequest{Txn: r.Txn, Table: r.Table, Sharded: r.Sharded, Mode: r.Mode, Keys: r.Keys, Limit: uint32(limit)})
	for _, k := range reply.GetKeys() {
		taken = append(taken, keyspace.Bytes(k.Bytes))
	}
	return taken, publicError(ctx, err)
}

func (t *publicTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (grant workload.Grant, _ error) {
	request, err := t.request(ctx, table, mode, keys)
	if err != nil {
		return grant, err
	}
	reply, err := t.conn.locks.Lock(ctx, request)
	if err != nil {
		return grant, publicError(ctx, err)
	}
	grant = workload.Grant{Fence: reply.Grant.Fence, Entries: int(reply.Grant.Entries), Waited: time.Duration(reply.Grant.WaitedMs) * time.Millisecond}
	for i, r := range reply.Grant.Ranges {
		grant.Ranges = append(grant.Ranges, keyspace.Range{Lo: keyspace.Bytes(r.Lo.Bytes), Hi: keyspace.Bytes(r.Hi.Bytes)})
		at := slices.IndexFunc(keyspace.Modes[:], func(m keyspace.Mode) bool { return publicModes[m] == reply.Grant.RangeModes[i] })
		grant.RangeModes = append(grant.RangeModes, keyspace.Modes[at])
	}
	return grant, nil
}

func (t *publicTxn) Validate(ctx context.Context) error {
	if t.handle == "" {
		return nil
	}
	_, err := t.conn.locks.Validate(ctx, &pb.ValidateRequest{Txn: t.handle})
	return publicError(ctx, err)
}

// Err excuses nothing, so a run in which a lock is lost may count a conflict.
func (t *publicTxn) Err() error { return nil }

func (t *publicTxn) Release(ctx context.Context) error {
	if t.handle == "" {
		return nil
	}
	_, err := t.conn.locks.Release(ctx, &pb.ReleaseRequest{Txn: t.handle})
	t.conn.mu.Lock()
	defer t.conn.mu.Unlock()
	delete(t.conn.open, t.handle)
	return publicError(ctx, err)
}

var publicErrors = map[connect.Code]error{
	connect.CodeAborted: rowlock.ErrAborted, connect.CodeUnavailable: rowlock.ErrUnavailable,
	connect.CodeResourceExhausted: rowlock.ErrLimit, connect.CodeDeadlineExceeded: rowlock.ErrTimeout,
	connect.CodeFailedPrecondition: rowlock.ErrYield, // no workload asks not to wait
}

// publicError gives a status the error that a Go client would have got.
func publicError(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	} else if kind := publicErrors[connect.CodeOf(err)]; kind != nil {
		return fmt.Errorf("%w: %w", kind, err)
	}
	return err
}
