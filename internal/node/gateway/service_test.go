package gateway_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

func TestCallersMeetTheSameLocksAsGoClients(t *testing.T) {
	t.Parallel()
	locks, c, table, ctx := sharedLocks(t), native(t, shared), newTable(), soon(t)
	txn, other := begin(t, locks, minute), c.Begin()
	earlier := must(other.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(-3), rowlock.Bytes([]byte("\xffa"))))(t)

	available := must(locks.LockAvailable(ctx, &pb.LockAvailableRequest{Txn: txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Limit: 2,
		Keys: append([]*pb.Key{{Bytes: []byte("\xffa")}}, keys(5, -3, -9, 0)...)}))(t)
	if got := available.Keys; len(got) != 2 || got[0].GetInt() != 5 || got[1].GetInt() != -9 {
		t.Fatalf("took %v", got)
	}
	if err := other.Release(ctx); err != nil {
		t.Fatal(err)
	}
	// A key from a reply can be sent back as it is.
	grant := must(locks.Lock(ctx, &pb.LockRequest{Txn: txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: append(available.Keys, keys(-3, 7)...)}))(t).Grant
	if r := grant.Ranges; grant.Fence <= earlier.Fence || grant.Entries != 2 || len(r) != 1 || r[0].Lo.GetInt() != -9 || r[0].Hi.GetInt() != 7 {
		t.Fatalf("after fence %d: %v", earlier.Fence, grant)
	}
	ends := keys(20, 30)
	must(locks.LockRange(ctx, &pb.LockRangeRequest{Txn: txn, Table: table + 1e6, Mode: pb.Mode_SHARED, Lo: ends[0], Hi: ends[1]}))(t)
	if !held(t, c, table, 1) || held(t, c, table, 8) || !held(t, c, table+1e6, 25) {
		t.Fatal("the Go client sees other ranges")
	}
	spread := exclusive(txn, table, 1, 2, 1)
	spread.Sharded = true
	if f := must(locks.Lock(ctx, spread))(t).Grant.Fences; len(f) != 3 || f[0] != f[2] || slices.Contains(f, 0) {
		t.Fatalf("the fences of keys 1, 2 and 1 are %v", f)
	}
	must(locks.Validate(ctx, &pb.ValidateRequest{Txn: txn}))(t)
	must(locks.Release(ctx, &pb.ReleaseRequest{Txn: txn}))(t)
	if held(t, c, table, 1) {
		t.Fatal("the range outlived its release")
	}
}

func TestAPrefixBlocksARangeThatMayNotWaitAndIsNamed(t *testing.T) {
	t.Parallel()
	locks, table, ctx := sharedLocks(t), newTable(), soon(t)
	scan := must(locks.Begin(ctx, &pb.BeginRequest{LeaseMs: minute, Label: "scan"}))(t)
	prefix := &pb.LockPrefixRequest{Txn: scan.Txn, Table: table, Mode: pb.Mode_SHARED}
	for _, prefix.Prefix = range [][]byte{nil, make([]byte, 4097)} {
		wantCode(t, second(locks.LockPrefix(ctx, prefix)), connect.CodeInvalidArgument)
	}
	prefix.Prefix = []byte("ab")
	must(locks.LockPrefix(ctx, prefix))(t)

	try := &pb.LockRangeRequest{Txn: begin(t, locks, minute), Table: table, Mode: pb.Mode_EXCLUSIVE, NoWait: true,
		Lo: &pb.Key{Bytes: []byte("abc")}, Hi: &pb.Key{Bytes: []byte("b")}}
	_, err := locks.LockRange(ctx, try)
	wantCode(t, err, connect.CodeFailedPrecondition)
	failure, _ := errors.AsType[*connect.Error](err)
	if b := must(failure.Details()[0].Value())(t).(*pb.Blocked); b.Holder != scan.Id || b.Label != "scan" || b.Table != table || string(b.Key.Bytes) != "abc" || b.Gap {
		t.Errorf("it is blocked by %v", b)
	}
	try.Lo.Bytes = []byte("ac")
	must(locks.LockRange(ctx, try))(t)
}

func TestLockAllAndLockTable(t *testing.T) {
	t.Parallel()
	locks, c, first, second, ctx := sharedLocks(t), native(t, shared), newTable(), newTable(), soon(t)
	txn := begin(t, locks, minute)
	all := &pb.LockAllRequest{Txn: txn, Requests: []*pb.TableKeys{
		{Table: first, Mode: pb.Mode_EXCLUSIVE, Keys: keys(1)},
		{Table: second, Sharded: true, Mode: pb.Mode_SHARED, Keys: keys(1, 2, 3, 4)},
	}}
	if _, err := locks.LockAll(ctx, all); connect.CodeOf(err) != connect.CodeResourceExhausted || held(t, c, first, 1) {
		t.Fatalf("a call that passes the limit in its second table: %v", err)
	}
	all.Requests[1].Keys = keys(1, 2)
	reply := must(locks.LockAll(ctx, all))(t)
	if g := reply.Grants; len(g) != 2 || g[0].Fence == 0 || len(g[1].Fences) != 2 || g[1].Entries != 2 || reply.TrustMs == 0 || !held(t, c, first, 1) {
		t.Fatalf("got %v", reply)
	}

	txn = begin(t, locks, minute)
	if reply := must(locks.LockTable(ctx, &pb.LockTableRequest{Txn: txn, Table: first, Sharded: true, Mode: pb.Mode_SHARED}))(t); reply.TrustMs == 0 {
		t.Fatalf("got %v", reply)
	}
	if _, err := c.Begin().TryLock(ctx, rowlock.Sharded(first), rowlock.Exclusive, rowlock.Int(77)); !errors.Is(err, rowlock.ErrConflict) {
		t.Fatalf("a key of the locked table: %v", err)
	}
}

func TestAShardedTableTakesRangesAndPrefixesWithAFenceForEachShard(t *testing.T) {
	t.Parallel()
	locks, c, ctx, table := sharedLocks(t), native(t, shared), soon(t), newTable()
	try := func(k rowlock.Key) error {
		rival := c.Begin()
		defer rival.Release(ctx)
		return second(rival.TryLock(ctx, rowlock.Sharded(table), rowlock.Exclusive, k))
	}
	ends := keys(10, 20)
	ofRange := must(locks.LockRange(ctx, &pb.LockRangeRequest{Txn: begin(t, locks, minute), Table: table, Sharded: true, Mode: pb.Mode_EXCLUSIVE, Lo: ends[0], Hi: ends[1]}))(t)
	ofPrefix := must(locks.LockPrefix(ctx, &pb.LockPrefixRequest{Txn: begin(t, locks, minute), Table: table, Sharded: true, Mode: pb.Mode_EXCLUSIVE, Prefix: []byte("a")}))(t)
	for _, g := range []*pb.Grant{ofRange.Grant, ofPrefix.Grant} {
		if len(g.ShardFences) != 64 || slices.Contains(g.ShardFences, 0) || len(g.Fences) > 0 || g.Entries != 2 || len(g.Ranges) != 1 {
			t.Errorf("got %v", g)
		}
	}
	for key, want := range map[rowlock.Key]error{
		rowlock.Int(15): rowlock.ErrConflict, rowlock.Bytes([]byte("ab")): rowlock.ErrConflict, rowlock.Int(21): nil, rowlock.Bytes([]byte("b")): nil,
	} {
		if err := try(key); !errors.Is(err, want) {
			t.Errorf("key %v: got %v, want %v", key, err, want)
		}
	}
}

// It is not parallel: it keeps this process busy, and on a small machine the tests beside it would run out of time.
// All callers' calls go through one client, which renews no lease while it works on one of them.
func TestAHugeLockAllCostsNobodyElseALock(t *testing.T) {
	locks := sharedLocks(t)
	bystander := begin(t, locks, 60_000)
	must(locks.Lock(soon(t), exclusive(bystander, newTable(), 1)))(t)

	txn := begin(t, locks, 60_000)
	lockAll := func(tables int, keys []*pb.Key) error {
		r := &pb.LockAllRequest{Txn: txn}
		for range tables {
			r.Requests = append(r.Requests, &pb.TableKeys{Table: newTable(), Sharded: true, Mode: pb.Mode_EXCLUSIVE, Keys: keys})
		}
		return second(locks.LockAll(soon(t), r))
	}
	scattered := make([]int64, 100)
	for i := range scattered {
		scattered[i] = int64(i)
	}
	wantCode(t, lockAll(30_000, keys(1)), connect.CodeResourceExhausted)
	wantCode(t, lockAll(1000, keys(scattered...)), connect.CodeResourceExhausted)

	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() { _ = lockAll(1000, keys(1)) }) // an overload may refuse some
	}
	calls.Wait()
	must(locks.Validate(soon(t), &pb.ValidateRequest{Txn: bystander}))(t)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: bystander}))(t)
}

func TestFailuresHaveStandardCodesAndCostNoLock(t *testing.T) {
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	txn := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, LockTimeoutMs: 1000}))(t).Txn
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	other := c.Begin()
	must(other.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	for name, test := range map[string]struct {
		change func(*pb.LockRequest)
		want   connect.Code
	}{
		"lock timeout": {func(*pb.LockRequest) {}, connect.CodeDeadlineExceeded},
		"no wait":      {func(r *pb.LockRequest) { r.NoWait = true }, connect.CodeFailedPrecondition},
		"over limit":   {func(r *pb.LockRequest) { r.Mode, r.Keys = pb.Mode_SHARED, keys(11, 12, 13, 14) }, connect.CodeResourceExhausted},
		"over 1 MiB":   {func(r *pb.LockRequest) { r.Keys = keys(make([]int64, 300_000)...) }, connect.CodeResourceExhausted},
		"no mode":      {func(r *pb.LockRequest) { r.Mode = 0 }, connect.CodeInvalidArgument},
		"empty key":    {func(r *pb.LockRequest) { r.Keys = []*pb.Key{{}} }, connect.CodeInvalidArgument},
		"long key":     {func(r *pb.LockRequest) { r.Keys = []*pb.Key{{Bytes: make([]byte, 4097)}} }, connect.CodeInvalidArgument},
		"huge table":   {func(r *pb.LockRequest) { r.Table = 1 << 63 }, connect.CodeInvalidArgument},
		"forged":       {func(r *pb.LockRequest) { r.Txn = txn[1:] + "A" }, connect.CodeAborted},
	} {
		r := exclusive(txn, table, 2)
		test.change(r)
		t.Run(name, func(t *testing.T) { wantCode(t, second(locks.Lock(soon(t), r)), test.want) })
	}
	wantCode(t, second(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: 1})), connect.CodeInvalidArgument)
	wantCode(t, second(locks.LockRange(soon(t), &pb.LockRangeRequest{Txn: txn, Mode: pb.Mode_SHARED})), connect.CodeInvalidArgument)
	// Only the node that began a transaction can say that its locks are gone.
	wantCode(t, second(locksAt(t, shared.Nodes()[1].HTTP).Release(soon(t), &pb.ReleaseRequest{Txn: txn})), connect.CodeAborted)
	must(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn}))(t)
	if !held(t, c, table, 1) {
		t.Fatal("the transaction lost its lock")
	}
}

func TestRequestsAfterAReleaseTakeNothing(t *testing.T) {
	t.Parallel()
	locks, c, table, ctx := sharedLocks(t), native(t, shared), newTable(), soon(t)
	for range 200 {
		txn := begin(t, locks, minute)
		var late sync.WaitGroup
		late.Go(func() { locks.Lock(ctx, exclusive(txn, table, 1)) })
		must(locks.Release(ctx, &pb.ReleaseRequest{Txn: txn}))(t)
		late.Wait()
		wantCode(t, second(locks.Lock(ctx, exclusive(txn, table, 1))), connect.CodeInvalidArgument)
		must(locks.Release(ctx, &pb.ReleaseRequest{Txn: txn}))(t)
		renewal := must(locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: []string{txn}}))(t).Renewals[0]
		if held(t, c, table, 1) || renewal.Ended == "" || renewal.TrustMs != 0 {
			t.Fatalf("a released transaction lives on: %v", renewal)
		}
	}
}

func TestALateRollbackFreesNothingTakenAfterIt(t *testing.T) {
	t.Parallel()
	locks, c, table, ctx := sharedLocks(t), native(t, shared), newTable(), soon(t)
	txn := begin(t, locks, minute)
	must(locks.Lock(ctx, exclusive(txn, table, 1)))(t)
	rollback := &pb.RollbackToRequest{Txn: txn, Rollbacks: 1, Savepoint: must(locks.Savepoint(ctx, &pb.SavepointRequest{Txn: txn}))(t).Savepoint}
	before, after := exclusive(txn, table, 2), exclusive(txn, table, 3)
	after.Rollbacks = 1
	must(locks.Lock(ctx, before))(t)
	wantCode(t, second(locks.Lock(ctx, after)), connect.CodeInvalidArgument) // it has overtaken the rollback
	must(locks.RollbackTo(ctx, rollback))(t)
	must(locks.Lock(ctx, after))(t)
	must(locks.RollbackTo(ctx, rollback))(t)
	wantCode(t, second(locks.Lock(ctx, before)), connect.CodeInvalidArgument)
	if !held(t, c, table, 1) || held(t, c, table, 2) || !held(t, c, table, 3) {
		t.Fatal("keys 1 and 3 should be held, and 2 free")
	}
}

func TestALateUnlockFreesNothingTakenAfterIt(t *testing.T) {
	t.Parallel()
	locks, c, table, ctx := sharedLocks(t), native(t, shared), newTable(), soon(t)
	txn := begin(t, locks, minute)
	savepoint := must(locks.Savepoint(ctx, &pb.SavepointRequest{Txn: txn}))(t).Savepoint
	lock := exclusive(txn, table, 1, 2)
	must(locks.Lock(ctx, lock))(t)
	unlock := &pb.UnlockRequest{Txn: txn, Rollbacks: 1, Savepoint: savepoint, Table: lock.Table, Keys: lock.Keys[:1]}
	must(locks.Unlock(ctx, unlock))(t)
	if held(t, c, table, 1) || !held(t, c, table, 2) {
		t.Fatal("key 1 should be free, and 2 held")
	}
	lock.Rollbacks = 1
	must(locks.Lock(ctx, lock))(t)
	must(locks.Unlock(ctx, unlock))(t)
	if !held(t, c, table, 1) {
		t.Fatal("the repeated unlock has freed a later lock")
	}
}

func TestAKeyCheckPassesAnUpdatedRange(t *testing.T) {
	t.Parallel()
	locks, table, ctx := sharedLocks(t), newTable(), soon(t)
	try := exclusive(begin(t, locks, minute), table, 1, 9)
	update := &pb.LockRangeRequest{Txn: begin(t, locks, minute), Table: try.Table, Mode: pb.Mode_NO_KEY_UPDATE, Lo: try.Keys[0], Hi: try.Keys[1]}
	if modes := must(locks.LockRange(ctx, update))(t).Grant.RangeModes; len(modes) != 1 || modes[0] != update.Mode {
		t.Errorf("the grant tells of ranges in %v", modes)
	}
	try.NoWait, try.Mode = true, pb.Mode_SHARED
	wantCode(t, second(locks.Lock(ctx, try)), connect.CodeFailedPrecondition)
	try.Mode = 6
	wantCode(t, second(locks.Lock(ctx, try)), connect.CodeInvalidArgument)
	try.Mode = pb.Mode_KEY_SHARE
	must(locks.Lock(ctx, try))(t)
}

// deadlock makes a cycle of a and b, each with one key, and returns the handle of the victim and what it was told.
func deadlock(t *testing.T, locks pb.LocksClient, a, b string) (victim string, told *pb.Deadlock) {
	table, ctx := newTable(), soon(t)
	var calls sync.WaitGroup
	for i, txn := range []string{a, b} {
		must(locks.Lock(ctx, exclusive(txn, table, int64(i))))(t)
	}
	for i, txn := range []string{a, b} {
		calls.Go(func() {
			_, err := locks.Lock(ctx, exclusive(txn, table, int64(1-i)))
			if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeAborted && len(failure.Details()) == 1 {
				detail, _ := failure.Details()[0].Value()
				victim, told = txn, detail.(*pb.Deadlock)
				_, err = locks.Release(ctx, &pb.ReleaseRequest{Txn: txn})
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	return victim, told
}

func TestTheVictimIsToldTheCycleAndItsRetryWins(t *testing.T) {
	t.Parallel()
	locks := sharedLocks(t)
	old, young := begin(t, locks, minute), must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Label: "young"}))(t)
	victim, told := deadlock(t, locks, old, young.Txn)
	if victim != young.Txn || told.Length != 2 || told.Cycle[0].Waiter != young.Id || told.Cycle[0].Label != "young" || told.Cycle[1].Holder != young.Id {
		t.Fatalf("the victim was told %v", told)
	}
	wantCode(t, second(locks.Validate(soon(t), &pb.ValidateRequest{Txn: victim})), connect.CodeAborted)
	newcomer := begin(t, locks, minute)
	retry := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, RetryOf: victim}))(t).Txn
	if victim, _ := deadlock(t, locks, newcomer, retry); victim != newcomer {
		t.Fatal("the retry lost to a newcomer")
	}
}

// It is not parallel: it keeps this process busy, and on a small machine the tests beside it would run out of time.
func TestACallerThatFillsItsShareCanStillRenewAndRelease(t *testing.T) {
	const memory = 32 << 20 // the least that a node has: room for about 400 waiting calls
	_, locks := serve(t, gateway.Config{})
	table, holder, waiter := newTable(), begin(t, locks, minute), begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(holder, table, 1)))(t)
	outcomes := make(chan error, 500)
	for range cap(outcomes) {
		go func() { outcomes <- second(locks.Lock(t.Context(), exclusive(waiter, table, 1))) }()
	}
	wantCode(t, <-outcomes, connect.CodeResourceExhausted)
	if renewal := must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{waiter}}))(t).Renewals[0]; renewal.Ended != "" {
		t.Fatal(renewal)
	}
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: holder}))(t)
	for range cap(outcomes) - 1 {
		if err := <-outcomes; err != nil {
			wantCode(t, err, connect.CodeResourceExhausted)
		}
	}
	must(locks.Lock(soon(t), exclusive(waiter, table, 2)))(t)

	var err error
	idle := begin(t, locks, minute)
	for open := 0; err == nil; open++ {
		_, err = locks.Begin(t.Context(), &pb.BeginRequest{LeaseMs: minute})
		if open > memory/4/2048 {
			t.Fatalf("%d transactions are open", open)
		}
	}
	wantCode(t, err, connect.CodeResourceExhausted)
	must(locks.Lock(soon(t), exclusive(idle, table, 3)))(t)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: idle}))(t)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: waiter}))(t)
	begin(t, locks, minute)
}

func TestWaitingCallsLeaveTheirConnectionRoomForARelease(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	holder, waiter := begin(t, locks, minute), begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(holder, table, 1)))(t)
	outcomes := make(chan error, 400)
	for range cap(outcomes) {
		go func() { outcomes <- second(locks.Lock(t.Context(), exclusive(waiter, table, 1))) }()
	}
	time.Sleep(500 * time.Millisecond)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: holder}))(t)
	for range cap(outcomes) {
		if err := <-outcomes; err != nil {
			t.Fatal(err)
		}
	}
}

func TestStockHealthChecksAndReflection(t *testing.T) {
	t.Parallel()
	addr := shared.Nodes()[0].HTTP
	conn := must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	health := healthpb.NewHealthClient(conn)
	checked := must(health.Check(soon(t), &healthpb.HealthCheckRequest{Service: pb.LocksName}))(t)
	watched := must(must(health.Watch(soon(t), &healthpb.HealthCheckRequest{}))(t).Recv())(t)
	if serving := healthpb.HealthCheckResponse_SERVING; checked.Status != serving || watched.Status != serving {
		t.Fatalf("checked %v, watched %v", checked, watched)
	}
	stream := grpcreflect.NewClient(h2c(t), "http://"+addr, connect.WithGRPC()).NewStream(soon(t))
	defer stream.Close()
	services := must(stream.ListServices())(t)
	for _, service := range services {
		must(stream.FileContainingSymbol(service))(t)
	}
	if !slices.Contains(services, pb.LocksName) {
		t.Fatalf("reflection lists %v", services)
	}
}

// BenchmarkTransaction locks three keys and releases them, from 64 callers for each CPU.
func BenchmarkTransaction(b *testing.B) {
	ctx, addr := context.Background(), shared.Nodes()[0].HTTP
	ns := []int64{1, 2, 3}
	through := func(locks pb.LocksClient) func(uint64) error {
		return func(table uint64) error {
			begun, err := locks.Begin(ctx, &pb.BeginRequest{})
			if err != nil {
				return err
			}
			return errors.Join(second(locks.Lock(ctx, exclusive(begun.Txn, table, ns...))), second(locks.Release(ctx, &pb.ReleaseRequest{Txn: begun.Txn})))
		}
	}
	c, http1 := native(b, shared), &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
	direct := func(table uint64) error {
		keys := make([]rowlock.Key, len(ns))
		for i, n := range ns {
			keys[i] = rowlock.Int(n)
		}
		txn := c.Begin()
		return errors.Join(second(txn.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, keys...)), txn.Release(ctx))
	}
	for name, transact := range map[string]func(uint64) error{
		"go": direct, "grpc": through(locksAt(b, addr)), "json": through(pb.NewLocksClient(http1, "http://"+addr, connect.WithProtoJSON())),
	} {
		b.Run(name, func(b *testing.B) {
			before := nodesCPU(b)
			defer func() { b.ReportMetric(1e6*(nodesCPU(b)-before)/float64(b.N), "node-µs/op") }()
			b.SetParallelism(64)
			b.RunParallel(func(next *testing.PB) {
				for table := newTable(); next.Next(); {
					if err := transact(table); err != nil {
						b.Error(err)
						return
					}
				}
			})
		})
	}
}

func nodesCPU(t testing.TB) (seconds float64) {
	for _, addr := range shared.Seeds() {
		seconds += must(api.Client{}.Stats(soon(t), addr))(t).CPUSeconds
	}
	return seconds
}

// locks.proto: after INVALID_ARGUMENT "the transaction lives on, with all that it held before". The TypeScript library relies on that.
func TestAnUnlockThatIsRefusedFreesNothing(t *testing.T) {
	locks, table := sharedLocks(t), newTable()
	txn := begin(t, locks, minute)
	since := must(locks.Savepoint(soon(t), &pb.SavepointRequest{Txn: txn}))(t).Savepoint
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	unlock := &pb.UnlockRequest{Txn: txn, Savepoint: since, Rollbacks: 1, Table: table}
	for key := range int64(5000) {
		unlock.Keys = append(unlock.Keys, keys(key)...)
	}
	unlock.Keys = append(unlock.Keys, &pb.Key{Bytes: make([]byte, 4097)})
	wantCode(t, second(locks.Unlock(soon(t), unlock)), connect.CodeInvalidArgument)
	if !held(t, native(t, shared), table, 1) {
		t.Fatal("the Unlock was refused as invalid, and yet another can lock key 1. Validate says:", second(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn})))
	}
}

func TestAReleaseIsDoneThoughItsDeadlineHasPassedOnArrival(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	txn := begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	url := "http://" + shared.Nodes()[0].HTTP + pb.LocksReleaseProcedure
	late := must(http.NewRequestWithContext(soon(t), http.MethodPost, url, strings.NewReader(`{"txn": "`+txn+`"}`)))(t)
	late.Header = http.Header{"Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"0"}}
	must(h2c(t).Do(late))(t).Body.Close()
	rival(t, native(t, shared).Begin(), table, 1)()
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
}
