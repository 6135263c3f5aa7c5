package gateway_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestAStreamedCallWithNoPatienceLeftLosesItsTurn(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	s.do(lockIn(1, table, 0))
	calls := map[uint64]uint64{}
	for txn := uint64(2); txn <= 6; txn++ {
		call := lockIn(txn, table, 0)
		if txn == 4 {
			call.PatienceMs = 1
		}
		calls[txn] = s.send(call)
		s.do(validateOf(1)) // its owner now has that call
	}
	s.do(releaseOf(1))
	for _, txn := range []uint64{2, 3, 5, 4, 6} {
		if failure := s.await(calls[txn]).GetFailure(); failure != nil {
			t.Fatalf("transaction %d: %v", txn, failure)
		}
		s.do(releaseOf(txn))
	}
}

func TestATypeScriptDeadlineIsSentAsPatience(t *testing.T) {
	t.Parallel()
	nextLine := script(t, echoPatience(t), 1, `
		const { deadline } = await import('../index.js'), client = new Client([address]);
		for (const [run, call] of [[60_000, 600_000], [600_000, 60_000]]) {
		  const { fence } = await client.run((txn) => txn.lock(table, 'SHARED', [1], { signal: deadline(call) }), { signal: deadline(run) });
		  console.log(String(fence));
		}`)
	wantPatienceOfAMinute(t, nextLine())
	wantPatienceOfAMinute(t, nextLine())
}

func wantPatienceOfAMinute(t *testing.T, fence string) {
	t.Helper()
	if ms := must(strconv.Atoi(fence))(t); ms < 2 || ms > minute {
		t.Errorf("the call's patience_ms was %d", ms)
	}
}

// echoPatience returns the address of a node that grants everything, with the command's patience_ms as the fence.
// It trusts for a minute, and so fails a release that does not say `trusted`.
func echoPatience(t *testing.T) (addr string) {
	_, handler := pb.NewLocksHandler(patienceEcho{})
	return serveH2C(t, handler)
}

type patienceEcho struct{ pb.UnimplementedLocksHandler }

func (patienceEcho) Stream(_ context.Context, rpc *connect.BidiStream[pb.Commands, pb.Answers]) error {
	for answers := (&pb.Answers{Stream: "echo/"}); ; {
		_ = rpc.Send(answers) // Receive fails too
		batch, err := rpc.Receive()
		if err != nil {
			return err
		}
		answers = new(pb.Answers)
		for _, c := range batch.Commands {
			answer := &pb.Answer{Id: c.Id, TrustMs: minute, Grants: []*pb.Grant{{Fence: int64(c.PatienceMs)}}}
			if r := c.GetRelease(); r != nil && !r.Trusted {
				answer.Failure = &pb.Failure{Code: uint32(connect.CodeAborted), Message: "the release does not say trusted"}
			}
			answers.Answers = append(answers.Answers, answer)
		}
	}
}

// 6,000 calls are cancelled together, which uses up their node's room for retries for the next 2.5 s.
func TestAStreamedCrowdThatGivesUpIsAnsweredLate(t *testing.T) {
	t.Parallel()
	const crowd, batch = 6000, 500
	s, table := openStream(t, locksAt(t, localtest.Start(t, local.Config{Nodes: 1}).Nodes()[0].HTTP)), newTable()
	s.do(lockIn(1, table, 0))
	var cancels, releases []*pb.Command
	for txn := uint64(2); txn < 2+crowd; txn++ {
		cancels = append(cancels, &pb.Command{Request: &pb.Command_Cancel{Cancel: s.send(lockIn(txn, table, 0))}})
		if releases = append(releases, releaseOf(txn)); txn%batch == 1 {
			s.do(validateOf(1))
		}
	}
	time.Sleep(100 * time.Millisecond) // the queue has now stopped
	gaveUp := time.Now()
	s.do(cancels...)
	if s.do(releases...); time.Since(gaveUp) < time.Second {
		t.Errorf("the last release was answered after %v", time.Since(gaveUp))
	}
}
