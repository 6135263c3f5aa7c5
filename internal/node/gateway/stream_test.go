package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A streamer is a caller that speaks only when the test says so.
type streamer struct {
	t      testing.TB
	name   string
	rpc    *connect.BidiStreamForClientSimple[pb.Commands, pb.Answers]
	hangUp func()

	lastID, received uint64
	answers          map[uint64]*pb.Answer // by id, so 0 has the latest verdict
}

func openStream(t testing.TB, locks pb.LocksClient) *streamer {
	s := &streamer{t: t, answers: map[uint64]*pb.Answer{}}
	must(0, s.connect(locks))(t)
	return s
}

// connect resumes the stream, if it has a name. Headers come as names and values in turn.
func (s *streamer) connect(locks pb.LocksClient, headers ...string) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	ctx, info := connect.NewClientContext(ctx)
	for pair := range slices.Chunk(append(headers, "Rowlock-Stream", s.name), 2) {
		info.RequestHeader().Set(pair[0], pair[1])
	}
	rpc := must(locks.Stream(ctx))(s.t)
	hangUp := func() {
		cancel()
		rpc.CloseRequest()
	}
	s.t.Cleanup(hangUp)
	greeting, err := rpc.Receive()
	if err == nil {
		s.rpc, s.hangUp, s.name = rpc, hangUp, greeting.Stream
	}
	return err
}

// send numbers the commands that are new, and returns the id of the last.
func (s *streamer) send(commands ...*pb.Command) uint64 {
	s.t.Helper()
	for _, c := range commands {
		if c.Id == 0 {
			s.lastID++
			c.Id = s.lastID
		}
	}
	must(0, s.rpc.Send(&pb.Commands{Commands: commands, Received: s.received}))(s.t)
	return s.lastID
}

func (s *streamer) await(id uint64) *pb.Answer {
	s.t.Helper()
	for s.answers[id] == nil {
		for _, a := range must(s.rpc.Receive())(s.t).Answers {
			if a.Id != 0 && s.answers[a.Id] != nil {
				s.t.Fatalf("command %d was answered twice", a.Id)
			}
			s.answers[a.Id], s.received = a, s.received+1
		}
	}
	return s.answers[id]
}

// ignoreAnswer waits for a message that is more than a sign of life, and never acknowledges it.
func (s *streamer) ignoreAnswer() error {
	for {
		if message, err := s.rpc.Receive(); err != nil || len(message.Answers) > 0 {
			return err
		}
	}
}

// do sends one batch, which must all succeed, and returns the last answer.
func (s *streamer) do(commands ...*pb.Command) (last *pb.Answer) {
	s.t.Helper()
	s.send(commands...)
	for _, c := range commands {
		last = s.want(c.Id, 0)
	}
	return last
}

func (s *streamer) want(id uint64, code connect.Code) *pb.Answer {
	s.t.Helper()
	a := s.await(id)
	if connect.Code(a.Failure.GetCode()) != code {
		s.t.Fatalf("command %d got %v, and not code %d", id, a, code)
	}
	return a
}

// lockIn gives a transaction that it begins a long lease.
func lockIn(txn, table uint64, ns ...int64) *pb.Command {
	return &pb.Command{Txn: txn, Begin: &pb.BeginRequest{LeaseMs: minute}, Request: &pb.Command_Lock{Lock: exclusive("", table, ns...)}}
}

func releaseOf(txn uint64) *pb.Command { return &pb.Command{Txn: txn, Request: &pb.Command_Release{}} }
func validateOf(txn uint64) *pb.Command {
	return &pb.Command{Txn: txn, Request: &pb.Command_Validate{}}
}
func renewal() *pb.Command { return &pb.Command{Request: &pb.Command_Renew{}} }

// The batch has far more first calls than a window, so most of them go to a lobby.
func TestNoCommandPassesItsTransactionsCallInALobby(t *testing.T) {
	t.Parallel()
	const txns = 2000
	s, c, table := openStream(t, sharedLocks(t)), native(t, shared), newTable()
	var commands []*pb.Command
	for txn := uint64(1); txn <= txns; txn++ {
		commands = append(commands, &pb.Command{Txn: txn, Begin: &pb.BeginRequest{LeaseMs: minute}, Request: &pb.Command_Savepoint{}})
	}
	for txn := uint64(1); txn <= txns; txn++ {
		if commands = append(commands, lockIn(txn, table, int64(txn))); txn%10 == 0 {
			commands = append(commands, &pb.Command{Txn: txn, Request: &pb.Command_RollbackTo{RollbackTo: &pb.RollbackToRequest{Savepoint: 1}}})
		}
	}
	s.send(append(commands, &pb.Command{Request: &pb.Command_Cancel{}})...)
	for _, command := range commands {
		s.await(command.Id)
	}
	s.want(s.lastID, 0)
	for txn := int64(1); txn <= txns; txn += 3 {
		if wasRolledBack := txn%10 == 0; held(t, c, table, txn) == wasRolledBack {
			t.Fatalf("transaction %d: rolled back %t, and held %[2]t", txn, wasRolledBack)
		}
	}
}

// The cancel finds the call on its way to the owner, which grants it with a coarsened range. That cannot be given back.
func TestACancelledCommandSucceedsIfItsGrantWonTheRace(t *testing.T) {
	t.Parallel()
	s, c := openStream(t, sharedLocks(t)), native(t, shared)
	for txn := uint64(1); txn <= 20; txn++ {
		table := newTable()
		s.do(lockIn(txn, table, 0))
		lock, began := lockIn(txn, table, 2, 4, 6), time.Now()
		s.send(lock, &pb.Command{Request: &pb.Command_Cancel{Cancel: s.lastID + 1}})
		failed := s.await(lock.Id).Failure != nil
		ownerWasSlow := time.Since(began) >= wire.LongAfter
		if gapHeld := held(t, c, table, 1); gapHeld == failed && !ownerWasSlow {
			t.Fatalf("the call has failed: %v; its range is held: %v", failed, gapHeld)
		}
		s.do(releaseOf(txn))
	}
}

func TestACancelledCommandKeepsItsGrantThoughAnUnlockOrAPrepareFollows(t *testing.T) {
	t.Parallel()
	s, c := openStream(t, sharedLocks(t)), native(t, shared)
	for txn := uint64(1); txn <= 21; txn++ {
		table := newTable()
		s.do(lockIn(txn, table, 0), &pb.Command{Txn: txn, Request: &pb.Command_Savepoint{}})
		next := []*pb.Command{
			{Txn: txn, Request: &pb.Command_Unlock{Unlock: &pb.UnlockRequest{Savepoint: 1, Table: table, Keys: keys(9)}}},
			{Txn: txn, Request: &pb.Command_Unlock{Unlock: &pb.UnlockRequest{Savepoint: 1, Table: newTable(), Keys: keys(9)}}},
			{Txn: txn, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: fmt.Sprint(t.Name(), table)}}},
		}[txn%3]
		lock, began := lockIn(txn, table, 2, 4, 6), time.Now()
		s.send(lock, &pb.Command{Request: &pb.Command_Cancel{Cancel: s.lastID + 1}}, next)
		failed := s.await(lock.Id).Failure != nil
		ownerWasSlow := time.Since(began) >= wire.LongAfter
		if gapHeld := held(t, c, table, 1); gapHeld == failed && !ownerWasSlow {
			t.Errorf("before %v, the call has failed: %v; its range is held: %v", next, failed, gapHeld)
		}
		if failure := s.await(next.Id).Failure; failure != nil {
			t.Errorf("%v: %v", next, failure)
		}
		s.do(releaseOf(txn))
	}
}

func TestAPrepareNeedNotWaitForTheAnswerToACancelledCommand(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	s.do(lockIn(1, table, 1), lockIn(2, table, 2))
	waiting := s.send(lockIn(2, table, 1))
	s.do(&pb.Command{Request: &pb.Command_Cancel{Cancel: waiting}},
		&pb.Command{Txn: 2, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: t.Name()}}})
	s.want(waiting, connect.CodeCanceled)
	s.do(releaseOf(1), releaseOf(2))
}

func TestNoLaterCommandMakesAPrepareFail(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	for txn := uint64(1); txn <= 20; txn++ {
		s.do(lockIn(txn, table, 1))
		prepare := &pb.Command{Txn: txn, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: fmt.Sprint("xid ", table, txn)}}}
		later := s.send(prepare, []*pb.Command{validateOf(txn), lockIn(txn, table, 2)}[txn%2])
		s.want(prepare.Id, 0)
		s.await(later)
		s.do(lockIn(txn, table, 2))
		s.do(releaseOf(txn))
	}
}

func TestATransactionBeginsWithItsOptionsThoughItsFirstCallHasNoRoom(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	large := lockIn(1, table)
	large.Ints, large.Begin.Label = make([]int64, 130_000), "rent"
	s.want(s.send(large), connect.CodeResourceExhausted)
	s.do(lockIn(1, table, 1))
	try := lockIn(2, table, 1)
	try.GetLock().NoWait = true
	if blocked := s.want(s.send(try), connect.CodeFailedPrecondition).Failure.Blocked; blocked.Label != "rent" {
		t.Errorf("the holder's label is %q", blocked.Label)
	}
}

func TestAStreamsCommandsTakeEffectInOrder(t *testing.T) {
	t.Parallel()
	s, c, table, other := openStream(t, sharedLocks(t)), native(t, shared), newTable(), newTable()
	s.do(lockIn(1, other, 9), lockIn(2, table, 1), &pb.Command{Txn: 2, Request: &pb.Command_Savepoint{}}, lockIn(2, table, 2))
	s.do(&pb.Command{Txn: 2, Request: &pb.Command_RollbackTo{RollbackTo: &pb.RollbackToRequest{Savepoint: 1}}}, lockIn(2, table, 3), lockIn(2, other, 4))
	waiting := s.send(lockIn(2, other, 9))
	s.do(&pb.Command{Request: &pb.Command_Cancel{Cancel: waiting}},
		&pb.Command{Txn: 2, Request: &pb.Command_Unlock{Unlock: &pb.UnlockRequest{Savepoint: 1, Table: other, Keys: keys(4)}}})
	s.want(waiting, connect.CodeCanceled)
	if got := fmt.Sprint(held(t, c, table, 1), held(t, c, table, 2), held(t, c, table, 3), held(t, c, other, 4)); got != "true false true false" {
		t.Errorf("whether each of the four keys is held: %s", got)
	}
	if s.do(releaseOf(2)); held(t, c, table, 1) {
		t.Error("a key is held after the release")
	}
	s.want(s.send(lockIn(2, table, 1)), connect.CodeAborted)
}

func TestAStreamsFailuresHaveTheirDetails(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	winner, hasty, refused := lockIn(1, table, 1), lockIn(3, table, 1), lockIn(2, table, 1)
	winner.Begin.Label, winner.Begin.Priority, hasty.Begin.LockTimeoutMs, refused.GetLock().NoWait = "winner", 1, 1000, true
	s.do(winner, lockIn(2, table, 2))
	for id, code := range map[uint64]connect.Code{s.send(hasty): connect.CodeDeadlineExceeded, s.send(refused): connect.CodeFailedPrecondition} {
		if failure := s.want(id, code).Failure; failure.Blocked.GetLabel() != "winner" {
			t.Errorf("the failure does not name the holder: %v", failure)
		}
	}
	won := s.send(lockIn(1, table, 2))
	if failure := s.want(s.send(lockIn(2, table, 1)), connect.CodeAborted).Failure; failure.Deadlock.GetLength() != 2 {
		t.Errorf("the failure has no cycle: %v", failure)
	}
	if s.do(renewal()); s.want(0, connect.CodeAborted).Ended != 2 {
		t.Errorf("the verdict is %v", s.answers[0])
	}
	s.send(releaseOf(2))
	s.want(won, 0)
}

func TestAStreamRefusesABadCommandAndCarriesOn(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	s.do(lockIn(1, table, 1))
	later := &pb.Command{Txn: 1}
	later.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil))
	for _, bad := range []*pb.Command{
		later,
		{Txn: 1, Request: &pb.Command_Lock{}},
		{Txn: 1, Request: &pb.Command_LockRange{LockRange: &pb.LockRangeRequest{Mode: pb.Mode_SHARED}}},
		{Txn: 1, Request: &pb.Command_LockAll{}, Ints: []int64{1}},
		{Txn: 1, Request: &pb.Command_Validate{}, Ints: []int64{1}},
		{Txn: 1, Ints: []int64{1}},
		{Txn: 1, Request: &pb.Command_RollbackTo{}},
		{Txn: 1, Request: &pb.Command_Prepare{}},
		{Txn: 1, Request: &pb.Command_Attach{Attach: &pb.AttachRequest{Name: "not first", Revision: new("")}}},
		{Txn: 2, Begin: &pb.BeginRequest{LeaseMs: 1}},
	} {
		s.want(s.send(bad), connect.CodeInvalidArgument)
	}
	s.want(s.send(lockIn(0, table, 2)), connect.CodeAborted)
	s.want(s.send(lockIn(2, table, 2)), connect.CodeAborted)
	s.want(s.send(lockIn(1, table, make([]int64, 200_000)...)), connect.CodeResourceExhausted)
	s.do(validateOf(1))
}

func TestASingleRequestThatNamesAStreamsFailedTransactionIsRefused(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	s := openStream(t, locks)
	s.do(lockIn(1, table, 1))
	s.want(s.send(&pb.Command{Txn: 1, Request: &pb.Command_Abandon{}}), connect.CodeAborted)
	wantCode(t, second(locks.Lock(soon(t), exclusive(s.name+"/1", table, 1))), connect.CodeAborted)
}

func TestAStreamsLeasesLastForAsLongAsItsCallerSpeaks(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	first := lockIn(1, table, 1)
	first.Begin.LeaseMs = 3000
	s.do(first)
	var trusted time.Time
	for end := time.Now().Add(4 * time.Second); trusted.Before(end) && s.answers[0] == nil; time.Sleep(50 * time.Millisecond) {
		if sent, a := time.Now(), s.do(renewal()); slices.Equal(a.Renewed, []uint64{1}) {
			trusted = sent.Add(time.Duration(a.RenewedMs[0]) * time.Millisecond)
		}
	}
	s.do(validateOf(1))
	wantAfterTrust(t, rival(t, native(t, shared).Begin(), table, 1)(), trusted)
	if verdict := s.want(0, connect.CodeAborted); verdict.Ended != 1 || !strings.Contains(verdict.Failure.Message, "silent") {
		t.Errorf("the verdict is %v", verdict)
	}
	s.want(s.send(releaseOf(1)), connect.CodeAborted)
}

// If the rollback were done again, it would free the key that was locked after it.
func TestAResumedStreamLosesNothingAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	for node, name := range []string{"at its node", "through another"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, c, table := openStream(t, sharedLocks(t)), native(t, shared), newTable()
			s.do(lockIn(1, table, 1), lockIn(2, table, 2), &pb.Command{Txn: 2, Request: &pb.Command_Savepoint{}})
			unanswered := []*pb.Command{
				{Txn: 2, Request: &pb.Command_RollbackTo{RollbackTo: &pb.RollbackToRequest{Savepoint: 1}}}, lockIn(2, table, 3), lockIn(2, table, 1),
			}
			s.send(unanswered...)
			awaitWaiter(t, table)
			s.hangUp()
			must(0, s.connect(locksAt(t, shared.Nodes()[node].HTTP)))(t)
			s.do(append(unanswered, releaseOf(1))...)
			if s.do(unanswered[0], validateOf(2)); !held(t, c, table, 3) || !held(t, c, table, 1) {
				t.Error("a key is free")
			}
		})
	}
}

func TestStreamsThatHaveNothingToSayKeepNoTurn(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	for range runtime.GOMAXPROCS(0) + 1 {
		openStream(t, locks).do(renewal())
	}
}

func TestOnlyItsOwnCallerResumesAStream(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 2, TLS: true})
	as := func(role string, node int) pb.LocksClient {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: certstest.Presenting(t, cluster.Certs(role)), ForceAttemptHTTP2: true}}
		return pb.NewLocksClient(web, "https://"+cluster.Nodes()[node].HTTP, connect.WithGRPC())
	}
	s := openStream(t, as("client", 0))
	s.do(lockIn(1, 1, 1))
	owner := url.QueryEscape(certs.IdentityOf(certstest.Load(t, cluster.Certs("client")).Leaf()).String())
	for node := range 2 {
		wantCode(t, s.connect(as("admin", node)), connect.CodeAborted)
		wantCode(t, s.connect(as("admin", node), "Rowlock-Caller", owner), connect.CodeAborted)
		wantCode(t, (&streamer{t: t, name: s.name + "X"}).connect(as("client", node)), connect.CodeAborted)
		wantCode(t, (&streamer{t: t, name: "nobody/X"}).connect(as("client", node)), connect.CodeUnavailable)
		must(0, s.connect(as("client", node)))(t)
		s.do(validateOf(1))
	}
}

func TestAStreamThatFillsTheRoomForCallsCanStillFinish(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, bystander, table := openStream(t, locks), openStream(t, locks), newTable()
	s.do(lockIn(1, table, 0))
	for refused := false; !refused; {
		if s.lastID > 1000 {
			t.Fatal("the calls are not bounded")
		}
		waiting := s.send(lockIn(2, table, make([]int64, 200)...))
		s.do(renewal())
		refused = connect.Code(s.answers[waiting].GetFailure().GetCode()) == connect.CodeResourceExhausted
	}
	bystander.do(lockIn(1, newTable(), 1))
	s.want(s.send(lockIn(2, table, make([]int64, 260_000)...)), connect.CodeResourceExhausted) // the longest message must not block the way
	s.do(validateOf(1))
	s.do(releaseOf(2), releaseOf(1))
	s.do(lockIn(3, table, 0))
}

func TestAStreamWhoseCallerNeverAcknowledgesIsEnded(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	long := func(b byte) *pb.Key { return &pb.Key{Bytes: slices.Repeat([]byte{b}, 1024)} }
	s.do(lockIn(1, newTable(), 1), &pb.Command{Txn: 1, Request: &pb.Command_LockRange{LockRange: &pb.LockRangeRequest{Table: table, Mode: pb.Mode_EXCLUSIVE, Lo: long(1), Hi: long(3)}}})
	all := &pb.LockAllRequest{Requests: slices.Repeat([]*pb.TableKeys{{Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{{Bytes: []byte{}}}}}, 250)} // its answer has 0.5 MiB
	for err := error(nil); err == nil; err = s.ignoreAnswer() {
		if s.send(&pb.Command{Txn: 1, Request: &pb.Command_LockAll{LockAll: all}}) > 80 {
			t.Fatal("the node keeps more answers than it has memory")
		}
	}
	// The caller can see its connection close before the node has tried to keep the answers without it.
	localtest.Eventually(t, "the stream ends", func() bool { return connect.CodeOf(s.connect(locks)) == connect.CodeAborted })
	openStream(t, locks).do(lockIn(1, newTable(), 1))
}

func TestASettlementOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	const gateway, table, rows = 3, 7, 20_000
	cluster := localtest.Start(t, local.Config{Nodes: 4, Shards: 8})
	s, c := openStream(t, locksAt(t, cluster.Nodes()[gateway].HTTP)), native(t, cluster)
	settle := func(from int64) (last *pb.Grant) {
		for batch := make([]int64, 1000); from < rows || last == nil; from += 1000 {
			for i := range batch {
				batch[i] = from + int64(i)
			}
			last = s.do(lockIn(1, table, batch...)).Grants[0]
		}
		return last
	}
	before, id := settle(0), s.do(&pb.Command{Txn: 1}).TxnId
	s.do(&pb.Command{Txn: 1, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: "night"}}})

	witness := lockIn(2, table+1, 1) // it is not prepared, so its key is free once the gateway's lease has ended
	s.do(witness)
	cluster.Kill(gateway)
	must(0, c.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
		return second(txn.Lock(ctx, table+1, rowlock.Exclusive, rowlock.Int(1)))
	}))(t)

	s = openStream(t, locksAt(t, cluster.Nodes()[0].HTTP))
	if attached := s.do(&pb.Command{Txn: 1, Request: &pb.Command_Attach{Attach: &pb.AttachRequest{Name: "night", LeaseMs: minute, Revision: &id}}}); attached.TxnId != id || !held(t, c, table, 5) {
		t.Fatalf("it was %s and is %s, or its key is free", id, attached.TxnId)
	}
	if after := settle(rows); len(before.Ranges) != 1 || len(after.Ranges) != 1 || after.Ranges[0].Lo.GetInt() != 0 {
		t.Errorf("its grants were %v, and then %v", before, after)
	}
	s.do(validateOf(1))
	if s.do(releaseOf(1)); held(t, c, table, 5) {
		t.Error("its key is held after the release")
	}
}
