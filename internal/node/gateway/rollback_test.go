package gateway_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"rowlock"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local/localtest"
)

func savepoint(t *testing.T, locks pb.LocksClient, txn string) uint32 {
	return must(locks.Savepoint(soon(t), &pb.SavepointRequest{Txn: txn}))(t).Savepoint
}

func TestALateCopyOfARefusedUnlockFreesNothing(t *testing.T) {
	t.Parallel()
	locks, c, table, ctx := sharedLocks(t), native(t, shared), newTable(), soon(t)
	txn, other := begin(t, locks, minute), begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: table, Keys: keys(1, 2)}
	must(locks.Lock(ctx, exclusive(other, table, 9)))(t)
	must(locks.Lock(ctx, exclusive(txn, table, 1)))(t)
	waited := make(chan error)
	go func() { waited <- second(locks.Lock(ctx, exclusive(txn, table, 9))) }()
	awaitWaiter(t, table)
	wantCode(t, second(locks.Unlock(ctx, unlock)), connect.CodeInvalidArgument)
	must(locks.Release(ctx, &pb.ReleaseRequest{Txn: other}))(t)
	must(0, <-waited)(t)

	slices.Reverse(unlock.Keys) // a caller may have them in a set
	late := second(locks.Unlock(ctx, unlock))
	if !held(t, c, table, 1) {
		t.Fatal("the late copy has freed a key that the caller was told it still has")
	}
	wantCode(t, late, connect.CodeInvalidArgument)
	unlock.Attempt++
	must(locks.Unlock(ctx, unlock))(t)
	if held(t, c, table, 1) {
		t.Fatal("a new attempt has not freed the key")
	}
}

func TestALateCopyOfARollbackThatCameOutOfTurnFreesNothing(t *testing.T) {
	t.Parallel()
	locks, table, ctx := sharedLocks(t), newTable(), soon(t)
	txn := begin(t, locks, minute)
	since := savepoint(t, locks, txn)
	early := &pb.RollbackToRequest{Txn: txn, Savepoint: since, Rollbacks: 2}
	wantCode(t, second(locks.RollbackTo(ctx, early)), connect.CodeInvalidArgument)
	must(locks.RollbackTo(ctx, &pb.RollbackToRequest{Txn: txn, Savepoint: since, Rollbacks: 1}))(t)
	lock := exclusive(txn, table, 1)
	lock.Rollbacks = 1
	must(locks.Lock(ctx, lock))(t)
	wantCode(t, second(locks.RollbackTo(ctx, early)), connect.CodeInvalidArgument)
	if !held(t, native(t, shared), table, 1) {
		t.Fatal("the late copy has freed the key")
	}
}

func TestACallMayBeOvertakenByAnUnlockInAnotherTable(t *testing.T) {
	t.Parallel()
	locks, table, ctx := sharedLocks(t), newTable(), soon(t)
	txn := begin(t, locks, minute)
	must(locks.Unlock(ctx, &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: table, Keys: keys(1)}))(t)
	must(locks.Lock(ctx, exclusive(txn, newTable(), 1)))(t)
	wantCode(t, second(locks.Lock(ctx, exclusive(txn, table, 1))), connect.CodeInvalidArgument) // it would take the key back
}

// The call has many keys, so that it is long on its way through the gateway. Whenever the rollback comes, it must leave nothing.
func TestARollbackLeavesNothingOfACallThatItOvertakes(t *testing.T) {
	t.Parallel()
	locks, c := sharedLocks(t), native(t, shared)
	for i := range 100 {
		table, txn := newTable(), begin(t, locks, minute)
		rollback := &pb.RollbackToRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1}
		lock, returned := exclusive(txn, table, 1), make(chan error)
		lock.Keys = slices.Repeat(lock.Keys, 1+i%2*1000)
		go func() { returned <- second(locks.Lock(soon(t), lock)) }()
		time.Sleep(time.Duration(i/2) * 20 * time.Microsecond)
		must(locks.RollbackTo(soon(t), rollback))(t)
		if err := <-returned; held(t, c, table, 1) {
			t.Fatalf("the key is still held; its call returned %v", err)
		}
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
	}
}

// UNAVAILABLE would ask the caller to repeat it, for ever.
func TestAnUnlockThatCanNeverFitIsRefused(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	txn := begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: newTable(), Keys: slices.Repeat(keys(1), 200_000)}
	wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeResourceExhausted)
	unlock.Keys = keys(1)
	must(locks.Unlock(soon(t), unlock))(t)
}

func TestAnUnlockThatCanNeverFitIsRefusedByABusyNodeToo(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	for range 3000 {
		begin(t, locks, minute)
	}
	txn := begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: newTable(), Keys: slices.Repeat(keys(1), 200_000)}
	wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeResourceExhausted)
}

// crowded returns a transaction that holds key 1 of a table since a savepoint, at a small node with many others open.
func crowded(t *testing.T, locks pb.LocksClient, table uint64) (txn string, since uint32, leave func()) {
	var crowd []string
	for range 1500 {
		crowd = append(crowd, begin(t, locks, minute))
	}
	txn = begin(t, locks, minute)
	since = savepoint(t, locks, txn)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	return txn, since, func() {
		for _, other := range crowd {
			must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: other}))(t)
		}
	}
}

// nearlyTooLong is as many bytes as only fit in the smallest node while that is idle.
const nearlyTooLong = 475 << 10

// UNAVAILABLE would say that it may yet be done, which a caller can only settle by giving up its transaction.
func TestAnUnlockThatFindsNoRoomIsRefusedForGood(t *testing.T) {
	t.Parallel()
	for name, encoding := range map[string]struct {
		option   connect.ClientOption
		keyBytes int
	}{"gRPC": {connect.WithGRPC(), 1006}, "JSON": {connect.WithProtoJSON(), 1350}} {
		t.Run(name, func(t *testing.T) {
			_, locks := serve(t, gateway.Config{}, encoding.option)
			c, table := native(t, shared), newTable()
			txn, since, leave := crowded(t, locks, table)
			long := slices.Repeat([]*pb.Key{{Bytes: make([]byte, 1000)}}, nearlyTooLong/encoding.keyBytes)
			unlock := &pb.UnlockRequest{Txn: txn, Savepoint: since, Rollbacks: 1, Attempt: 5, Table: table, Keys: append(long, keys(1)...)}
			wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeResourceExhausted)
			leave()
			wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeResourceExhausted)
			if !held(t, c, table, 1) {
				t.Fatal("the late copy has freed a key that the caller was told it still has")
			}
			unlock.Attempt++
			must(locks.Unlock(soon(t), unlock))(t)
			if held(t, c, table, 1) {
				t.Fatal("a new attempt has not freed the key")
			}
		})
	}
}

func TestTheRepeatOfAnUnlockThatWasDoneIsNotRefusedForLackOfRoom(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	txn := begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: newTable(),
		Keys: slices.Repeat([]*pb.Key{{Bytes: make([]byte, 1000)}}, nearlyTooLong/1006)}
	must(locks.Unlock(soon(t), unlock))(t)
	crowded(t, locks, newTable())
	wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeUnavailable)
}

// The node does not learn which request it was, so a copy that finds room is done. This one is long with a field that no node knows.
func TestARollbackThatFindsNoRoomForItsBodyIsNotToldThatNothingWillChange(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	table := newTable()
	txn, since, leave := crowded(t, locks, table)
	rollback := &pb.RollbackToRequest{Txn: txn, Savepoint: since, Rollbacks: 1}
	rollback.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, nearlyTooLong)))
	wantCode(t, second(locks.RollbackTo(soon(t), rollback)), connect.CodeUnavailable)
	leave()
	must(locks.RollbackTo(soon(t), rollback))(t)
	if held(t, native(t, shared), table, 1) {
		t.Fatal("the repeat has not freed the key")
	}
}

// A lagging link delivers what its owner says only after a wait.
type lagging struct {
	net.Conn
	wait func()
}

func (c lagging) Read(b []byte) (int, error) {
	defer c.wait()
	return c.Conn.Read(b)
}

func serveLagging(t *testing.T, wait func()) pb.LocksClient {
	_, locks := serve(t, gateway.Config{Options: []rowlock.Option{rowlock.WithLease(time.Minute),
		rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return lagging{conn, wait}, err
		}),
	}})
	return locks
}

// Its repeat would free the lock.
func TestNoCallComesBetweenARollbackThatFailedAndItsRepeat(t *testing.T) {
	t.Parallel()
	var silent atomic.Bool
	defer silent.Store(false)
	locks, c, table := serveLagging(t, func() {
		for silent.Load() {
			time.Sleep(time.Millisecond)
		}
	}), native(t, shared), newTable()
	txn := begin(t, locks, minute)
	rollback := &pb.RollbackToRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1}
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	silent.Store(true)
	ctx, cancel := context.WithCancel(soon(t))
	go locks.RollbackTo(ctx, rollback)
	localtest.Eventually(t, "the rollback reaches the owner", func() bool { return !held(t, c, table, 1) })
	cancel()
	localtest.Eventually(t, "a call is refused", func() bool {
		ctx, cancel := context.WithTimeout(soon(t), 200*time.Millisecond)
		defer cancel()
		return connect.CodeOf(second(locks.Lock(ctx, exclusive(txn, table, 1)))) == connect.CodeInvalidArgument
	})
	silent.Store(false)
	must(locks.RollbackTo(soon(t), rollback))(t)
}

// To its caller a cancelled call has returned, while the node still waits for the owner to withdraw it.
func TestAnUnlockWaitsForACancelledCall(t *testing.T) {
	t.Parallel()
	locks := serveLagging(t, func() { time.Sleep(20 * time.Millisecond) })
	table, txn := newTable(), begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: table, Keys: keys(1)}
	must(locks.Lock(soon(t), exclusive(begin(t, locks, minute), table, 9)))(t)
	// An Unlock can still overtake the cancellation, so one success in a few tries must do.
	var err error
	for ; unlock.Attempt < 8; unlock.Attempt++ {
		ctx, cancel := context.WithCancel(soon(t))
		returned := make(chan error)
		go func() { returned <- second(locks.Lock(ctx, exclusive(txn, table, 9))) }()
		awaitWaiter(t, table)
		cancel()
		<-returned
		savepoint(t, locks, txn) // a round trip, for the cancellation to arrive
		if _, err = locks.Unlock(soon(t), unlock); err == nil {
			return
		}
	}
	t.Fatal(err)
}

// A gatedConn hands over nothing that it has read while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return n, err
}

// serveGated runs a gateway that hears nothing from the owners while the gate is locked.
func serveGated(t *testing.T) (pb.LocksClient, *sync.RWMutex) {
	var gate sync.RWMutex
	_, locks := serve(t, gateway.Config{Options: []rowlock.Option{rowlock.WithLease(time.Minute), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return gatedConn{conn, &gate}, err
	})}})
	return locks, &gate
}

func TestARollbackThatIsRefusedBarsNoLaterCall(t *testing.T) {
	t.Parallel()
	locks, gate := serveGated(t)
	table, txn := newTable(), begin(t, locks, minute)
	rollback, prepare := &pb.RollbackToRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1}, &pb.PrepareRequest{Txn: txn, Name: txn}
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	gate.Lock()
	briefly, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	unfinished, refusal := second(locks.Prepare(briefly, prepare)), second(locks.RollbackTo(soon(t), rollback))
	gate.Unlock()
	wantCode(t, unfinished, connect.CodeDeadlineExceeded)
	wantCode(t, refusal, connect.CodeInvalidArgument)
	must(locks.Prepare(soon(t), prepare))(t)
	defer locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})
	must(locks.Lock(soon(t), exclusive(txn, table, 2)))(t)
}

func TestALateCopyOfALockTakesNothingWhileAnUnlockIsUnderWay(t *testing.T) {
	t.Parallel()
	locks, gate := serveGated(t)
	c, table, txn := native(t, shared), newTable(), begin(t, locks, minute)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: savepoint(t, locks, txn), Rollbacks: 1, Table: table, Keys: keys(1)}
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)

	gate.Lock()
	unlocked := make(chan error)
	go func() { unlocked <- second(locks.Unlock(soon(t), unlock)) }()
	rival := c.Begin()
	must(rival.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	must(0, rival.Release(soon(t)))(t)
	time.AfterFunc(100*time.Millisecond, gate.Unlock)
	late := second(locks.Lock(soon(t), exclusive(txn, table, 1)))
	if must(0, <-unlocked)(t); held(t, c, table, 1) {
		t.Fatal("the key is held after its Unlock has succeeded")
	}
	wantCode(t, late, connect.CodeInvalidArgument)
}
