package gateway_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestARepeatedRollbackFailsOnceAnotherHasTheLock(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	txn := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute}))(t)
	must(locks.Lock(soon(t), exclusive(txn.Txn, table, 1)))(t)
	savepoint := must(locks.Savepoint(soon(t), &pb.SavepointRequest{Txn: txn.Txn}))(t).Savepoint
	rollback := &pb.RollbackToRequest{Txn: txn.Txn, Savepoint: savepoint, Rollbacks: 1}
	unlock := &pb.UnlockRequest{Txn: txn.Txn, Savepoint: savepoint, Rollbacks: 2, Table: table, Keys: keys(2)}
	must(locks.RollbackTo(soon(t), rollback))(t) // suppose that these answers are lost
	must(locks.Unlock(soon(t), unlock))(t)
	granted := rival(t, native(t, shared).Begin(), table, 1)
	must(api.Client{}.Kill(soon(t), shared.Nodes()[0].Addr, api.Kill{Txn: txn.Id}))(t)
	granted()
	wantCode(t, second(locks.RollbackTo(soon(t), rollback)), connect.CodeAborted)
	wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeAborted)
	for range 2 {
		wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn.Txn})), connect.CodeAborted)
	}
}

// A severable link carries nothing either way once it is cut. It stays so, for TCP never goes on after a gap.
type severable struct {
	net.Conn
	cut, lossy *atomic.Bool
}

func (c severable) loses() bool {
	if c.cut.Load() {
		c.lossy.Store(true)
	}
	return c.lossy.Load()
}

func (c severable) Write(b []byte) (int, error) {
	if c.loses() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c severable) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.loses() {
			return n, err
		}
	}
}

func severableGateway(t *testing.T, cluster *local.Cluster, cut *atomic.Bool) pb.LocksClient {
	_, locks := serve(t, gateway.Config{Seeds: cluster.Seeds(), Options: []rowlock.Option{
		rowlock.WithLease(time.Minute), // it only makes the doubt last, which at the default is for a second
		rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if cut.Load() {
				return nil, net.ErrClosed
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return severable{conn, cut, new(atomic.Bool)}, err
		}),
	}})
	return locks
}

// The gateway is cut off, and the owner of a lock dies. Another gets that lock from the new owner, while the gateway is in doubt.
func TestNoRequestSucceedsInDoubt(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 4, Args: func(i int) []string {
		return []string{"--capacity", []string{"0", "1", "1"}[i]}
	}})
	var cut atomic.Bool
	locks := severableGateway(t, cluster, &cut)
	const table, untouched = 1, 2
	type request func(ctx context.Context, txn string) error
	rollBack := func(number uint32) request {
		return func(ctx context.Context, txn string) error {
			return second(locks.RollbackTo(ctx, &pb.RollbackToRequest{Txn: txn, Savepoint: 1, Rollbacks: number}))
		}
	}
	unlock := func(number uint32) request {
		return func(ctx context.Context, txn string) error {
			return second(locks.Unlock(ctx, &pb.UnlockRequest{Txn: txn, Savepoint: 1, Rollbacks: number, Table: untouched, Keys: keys(1)}))
		}
	}
	requests := map[string]request{
		"RollbackTo": rollBack(2), "a repeated RollbackTo": rollBack(1), "Unlock": unlock(2), "a repeated Unlock": unlock(1),
		"Savepoint": func(ctx context.Context, txn string) error {
			return second(locks.Savepoint(ctx, &pb.SavepointRequest{Txn: txn}))
		},
		"a Lock of no keys": func(ctx context.Context, txn string) error {
			return second(locks.Lock(ctx, &pb.LockRequest{Txn: txn, Table: untouched, Mode: pb.Mode_SHARED, Rollbacks: 1}))
		},
		"a LockAll of no requests": func(ctx context.Context, txn string) error {
			return second(locks.LockAll(ctx, &pb.LockAllRequest{Txn: txn, Rollbacks: 1}))
		},
		"a LockAvailable of no keys": func(ctx context.Context, txn string) error {
			return second(locks.LockAvailable(ctx, &pb.LockAvailableRequest{Txn: txn, Table: untouched, Mode: pb.Mode_SHARED, Rollbacks: 1}))
		},
		"Validate": func(ctx context.Context, txn string) error {
			return second(locks.Validate(ctx, &pb.ValidateRequest{Txn: txn}))
		},
		"Release": func(ctx context.Context, txn string) error {
			return second(locks.Release(ctx, &pb.ReleaseRequest{Txn: txn}))
		},
	}
	txns := map[string]string{}
	for name := range requests {
		txn := begin(t, locks, minute)
		must(locks.Lock(soon(t), &pb.LockRequest{Txn: txn, Table: table, Mode: pb.Mode_SHARED, Keys: keys(7)}))(t)
		must(0, requests["Savepoint"](soon(t), txn))(t)
		must(0, rollBack(1)(soon(t), txn))(t)
		txns[name] = txn
	}

	other, owner := native(t, cluster).Begin(), ownerOf(t, cluster, table)
	cut.Store(true)
	must(0, cluster.Kill(owner))(t)
	rival(t, other, table, 7)()

	renewal := must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{txns["Validate"]}}))(t).Renewals[0]
	if !proto.Equal(renewal, &pb.Renewal{InDoubt: true}) {
		t.Errorf("KeepAlive says {%v}, while another has the key", renewal)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var asking sync.WaitGroup
	for name, ask := range requests {
		asking.Go(func() {
			if ask(ctx, txns[name]) == nil {
				t.Errorf("%s succeeded, while another has the key", name)
			}
		})
	}
	asking.Wait()
	cut.Store(false)
	wantCode(t, requests["Savepoint"](soon(t), txns["Savepoint"]), connect.CodeAborted)
}

// Each release stands for one that was on its way while its owner died.
func TestAReleaseThatWasAskedForUnderTrustReportsNoLaterLoss(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 4, Args: func(i int) []string {
		return []string{"--capacity", []string{"0", "1", "1"}[i]}
	}})
	const table = 1
	var cut atomic.Bool
	locks := severableGateway(t, cluster, &cut)
	s, single := openStream(t, locks), begin(t, locks, minute)
	s.do(lockIn(1, table, 1), lockIn(2, table, 2))
	must(locks.Lock(soon(t), exclusive(single, table, 3)))(t)

	other, owner := native(t, cluster).Begin(), ownerOf(t, cluster, table)
	cut.Store(true)
	must(0, cluster.Kill(owner))(t)
	rival(t, other, table, 1)()

	inTime := s.send(&pb.Command{Txn: 1, Request: &pb.Command_Release{Release: &pb.ReleaseRequest{Trusted: true}}})
	inDoubt, released, ctx := s.send(releaseOf(2)), make(chan error, 1), soon(t)
	s.do(renewal())
	go func() { released <- second(locks.Release(ctx, &pb.ReleaseRequest{Txn: single, Trusted: true})) }()
	localtest.Eventually(t, "the single request has come", func() bool {
		return must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{single}}))(t).Renewals[0].Ended != ""
	})
	cut.Store(false)
	s.want(inTime, 0)
	s.want(inDoubt, connect.CodeAborted)
	must(0, <-released)(t)
}
