package owner

import (
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"rowlock/internal/net/wire"
)

func inShard(shard uint32, r *wire.Request) *wire.Request {
	r.Shard, r.Table, r.Epoch = shard, uint64(shard), 1
	return r
}

// run numbers the requests from 1.
func (p *peer) run(requests ...*wire.Request) {
	p.replies = nil
	run := p.BeginRun(p.session, p.now)
	for i, r := range requests {
		r.Id = uint64(1 + i)
		run.Receive(r)
	}
	run.End()
}

func TestARunAnswersThinAndOtherRequestsInOrder(t *testing.T) {
	r := newRig(t, Config{Shards: 2, MaxTxns: 2 * mostInARun})
	p := r.connect(1)
	var requests []*wire.Request
	var want []wire.Status
	add := func(status wire.Status, q *wire.Request) {
		requests, want = append(requests, inShard(uint32(q.Txn/3%2), q)), append(want, status)
	}
	for txn := range uint64(2 * mostInARun) {
		add(wire.Status_OK, lockOf(txn, 1, int64(txn)))
	}
	add(wire.Status_OVER_MEMORY, lockOf(100, 1, 100))
	add(wire.Status_OK, releaseOf(2))
	add(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(0, 2, 1)))
	add(wire.Status_OK, releaseOf(3))
	add(wire.Status_LOST, releaseOf(3))
	p.run(requests...)
	var got []wire.Status
	for i, reply := range p.replies {
		if got = append(got, reply.Status); reply.Id != uint64(1+i) {
			t.Fatalf("reply %d is %v", 1+i, reply)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAThinGrantIsStampedLikeAnyReply(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.session.credit.overloadedUntil = r.now.Add(wire.DefaultLease)
	r.pacer.pace.Store(5)
	p.run(inShard(0, lockOf(1, 1, 1)), inShard(0, releaseOf(1))) // they seem late, since they do not say when they were sent
	want := &wire.Reply{Kind: wire.Kind_ANSWER, Id: 2}
	if r.stamp(p.session, want); !proto.Equal(p.last(), want) || want.LateNs == 0 || !want.Overloaded {
		t.Errorf("got %v, want %v", p.last(), want)
	}
}

// A kill takes a shard's mutex and then the session's, while a run has the session's and goes from shard to shard.
func TestRunsOnManyThreadsAreAnsweredBesideKills(t *testing.T) {
	r := newRig(t, Config{Shards: 2})
	peers := []*peer{r.connect(0), r.connect(1)}
	var threads sync.WaitGroup
	const rounds = 2000
	for i, p := range peers {
		threads.Go(func() {
			for txn := range uint64(rounds) {
				run := r.BeginRun(p.session, r.now)
				for _, q := range []*wire.Request{lockOf(txn, 1, int64(i)), releaseOf(txn)} {
					q.Id = uint64(q.Op)
					run.Receive(inShard(uint32(i), q))
					run.Receive(inShard(uint32(1-i), q))
				}
				run.End()
			}
		})
		threads.Go(func() {
			for txn := range uint64(10 * rounds) {
				r.Kill(p.id(txn/10), "why", r.now)
			}
		})
	}
	threads.Wait()
	for _, p := range peers {
		released := slices.DeleteFunc(p.all(wire.Kind_ANSWER), func(a *wire.Reply) bool { return a.Id != uint64(wire.Op_RELEASE) || a.Status != wire.Status_OK })
		if len(released) != 2*rounds {
			t.Errorf("%d releases were acknowledged, want %d", len(released), 2*rounds)
		}
	}
	r.wantNothingLeft(peers...)
}
