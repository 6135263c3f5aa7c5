package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

func (r *rig) thin() (now int, inflated uint64) { return r.shards[0].locks.Store().ThinBranches() }

func (r *rig) wantThin(want int) {
	r.Helper()
	if got, _ := r.thin(); got != want {
		r.Fatalf("%d transactions are thin, want %d", got, want)
	}
}

// A twin takes the same steps as another. The calls of one may pass queues. There are none, but it keeps every grant from being thin.
type twin struct {
	*rig
	peers     []*peer
	neverThin bool
	random    *rand.Rand
	calls     [3][6]uint64 // by client and transaction
}

func newTwin(t *testing.T, seed uint64, neverThin bool) *twin {
	w := &twin{neverThin: neverThin, random: rand.New(rand.NewPCG(seed, 0))}
	w.rig = newRig(t, Config{Seed: seed, Slice: oneOf(w, 0, 1), Bounds: locktable.Bounds{Permits: oneOf(w, 2, 5, 100)}})
	limits := held.Limits{Budget: oneOf(w, 1, 4, 20, 100), ExactLimit: oneOf(w, 0, 30), KeepGaps: oneOf(w, false, true)}
	w.SetLimits(func(keyspace.Table) held.Limits { return limits })
	for number := range w.calls {
		w.peers = append(w.peers, w.connect(number))
	}
	return w
}

func oneOf[T any](w *twin, of ...T) T { return of[w.random.IntN(len(of))] }

func (w *twin) keys() (keys []keyspace.Key) {
	among, long := oneOf(w, 4, 60, 1000), w.random.IntN(4) == 0
	for range oneOf(w, 1, 1, 2, 5, 15, 40) {
		k := keyspace.Int(w.random.Int64N(int64(among)))
		if long {
			k = keyspace.Bytes(append(k.Append(nil), "and a longer tail"...)[:oneOf(w, 7, 8, 9, 20)])
		}
		keys = append(keys, k)
	}
	keyspace.Sort(keys)
	return slices.Compact(keys)
}

func (w *twin) lock(p *peer, txn uint64, calls *uint64) {
	*calls += oneOf[uint64](w, 0, 1, 1, 1, 1)
	r, keys := lockOf(txn, max(*calls, 1)), w.keys()
	r.Table, r.Mode = uint64(oneOf(w, 0, 0, 0, 1, keyspace.Sharded(2))), uint32(oneOf(w, keyspace.Modes[:]...))
	r.Manner, r.Holder, r.Floor = oneOf(w, wire.Manner_NO_WAIT, wire.Manner_TRY), oneOf(w, false, true), oneOf(w, 1, r.Call)
	r.Label, r.Priority, r.Born, r.Total = fmt.Sprint("label ", txn), int64(txn), int64(p.number), oneOf[uint32](w, 0, 0, 0, 50)
	if !r.Holder && keyspace.Table(r.Table).IsSharded() {
		r.Manner = wire.Manner_TRY
	}
	if w.random.IntN(12) == 0 && r.Table == 0 {
		r.Shape, keys = wire.Shape_RANGE, []keyspace.Key{keys[0], keys[len(keys)-1]}
	}
	r.Keys = keyspace.Pack(nil, keys)
	r.Passes = w.neverThin
	p.send(r)
}

// undo gives back a call or a part. If nothing is left it releases too, unseen, since only one twin may have kept an empty branch.
func (w *twin) undo(p *peer, txn, call uint64) {
	table := oneOf(w, 0, 0, keyspace.Sharded(2))
	reply := p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: txn, Call: call, LastCall: call, InTable: oneOf(w, false, true), Table: uint64(table)})
	if reply.Weight == 0 {
		p.send(releaseOf(txn))
		p.replies = []*wire.Reply{reply}
	}
}

// step returns all that a client or a checker can see of it.
func (w *twin) step() (seen []string) {
	number, txn := w.random.IntN(len(w.peers)), w.random.Uint64N(6)
	p, calls := w.peers[number], &w.calls[number][txn]
	p.replies, w.now = nil, w.now+1000
	switch n := w.random.IntN(100); {
	case n < 55:
		w.lock(p, txn, calls)
	case n < 88:
		p.send(releaseOf(txn))
		*calls = 0
	case n < 96:
		w.undo(p, txn, *calls)
	case n < 97:
		w.peers[number] = p.reconnect()
	default:
		w.pass(oneOf(w, ms, 30*ms), w.peers...)
	}
	for _, r := range p.all(wire.Kind_ANSWER) {
		r.Passes, r.Blocker = false, nil // any holder may be named
		seen = append(seen, r.String())
	}
	w.Txns(0, func(b *locktable.Branch) {
		line := fmt.Append(nil, b.ID, b.Label, b.Priority, b.Born, b.Held.Weight())
		for _, h := range b.Held.Holdings() {
			for l := range h.Locks {
				line = l.Keys.Hi.Append(l.Keys.Lo.Append(append(line, byte(h.Table.ID), byte(l.Mode), byte(l.Call), byte(l.Since/1e6))))
			}
		}
		seen = append(seen, string(line))
	})
	slices.Sort(seen)
	return seen
}

func TestThinGrantsChangeNoAnswerAndNoLock(t *testing.T) {
	var wereThin, wereInflated int
	for seed := range uint64(150) {
		thin, full := newTwin(t, seed, false), newTwin(t, seed, true)
		for step := range 200 {
			if got, want := thin.step(), full.step(); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d:\n%q, want\n%q", seed, step, got, want)
			}
		}
		now, inflated := thin.thin()
		wereThin, wereInflated = wereThin+now, wereInflated+int(inflated)
		full.wantThin(0)
		thin.wantNothingLeft(thin.peers...)
	}
	if wereThin < 100 || wereInflated < 1000 {
		t.Errorf("only %d were thin at the end, and %d inflated", wereThin, wereInflated)
	}
}

func TestShortTransactionsStayThinBesideASettlementAndItsWaiters(t *testing.T) {
	r := withBudget(newRig(t, Config{}), 10)
	p := r.connect(1)
	p.ok(lockOf(1, 1, span(100, 50)...))
	p.ok(lockOf(2, 1, 1))
	inside := p.waits(lockOf(2, 2, 120))
	r.pass(10 * ms)
	p.ok(lockOf(3, 1, 2, 200))
	p.ok(lockOf(3, 2, 3))
	r.wantThin(1)
	p.ok(releaseOf(1))
	p.wantGranted(inside, true)
}

func TestThinGrantsPassNoReservation(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 1))
	p.waits(lockOf(2, 1, 1, 2))
	p.waits(lockOf(3, 1, 2))
}

func TestAWriterWaitsForEachOfManyThinSharers(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	const sharers = 100
	for txn := range uint64(sharers) {
		p.ok(with(lockOf(txn, 1, 7), func(q *wire.Request) { q.Mode = uint32(keyspace.KeyShare) }))
	}
	r.wantThin(sharers)
	writer := p.waits(lockOf(sharers, 1, 7))
	for _, txn := range rand.New(rand.NewPCG(1, 1)).Perm(sharers) {
		p.wantGranted(writer, false)
		p.ok(releaseOf(uint64(txn)))
	}
	p.wantGranted(writer, true)
}

func TestEveryKeyIsHeldWhileThinGrantsGrowPastTheirBounds(t *testing.T) {
	for keys, txns := range map[int64]int64{1: 34_000, 30: 2500} {
		r := newRig(t, Config{})
		p := r.connect(1)
		for txn := range txns {
			p.ok(lockOf(uint64(txn), 1, span(txn*keys, keys)...))
		}
		if thin, _ := r.thin(); thin < 500 || thin == int(txns) {
			t.Fatalf("%d are thin", thin)
		}
		charged := r.Stats(r.now).Memory
		for txn := range txns {
			p.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(uint64(txns), 1, txn*keys+txn%keys)))
		}
		p.ok(releaseOf(uint64(txns)))
		r.wantThin(0)
		if inflated := r.Stats(r.now).Memory; inflated < charged || inflated > charged+charged/100 {
			t.Errorf("%d bytes were charged, and inflation has made it %d", charged, inflated)
		}
		r.wantNothingLeft(p)
	}
}

func TestThinGrantsLastAsLongAsTheLeaseOfAClosedSession(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 1))
	r.Disconnect(p.session)
	r.wantThin(1)
	if r.pass(wire.DefaultLease); r.Stats(r.now).Txns != 1 || r.Stats(r.now).Clients != 1 {
		t.Fatalf("within the lease: %+v", r.Stats(r.now))
	}
	if r.pass(reapGrace); r.Stats(r.now).Reaped != 1 {
		t.Fatalf("after it: %+v", r.Stats(r.now))
	}
	r.wantNothingLeft()
}

func TestAHugeCallWaitsForAThinGrantOfOneOfItsKeys(t *testing.T) {
	const frames, size = 3, 2000
	r := newRig(t, Config{})
	p := withBudget(r, 10_000).connect(1)
	p.ok(lockOf(1, 1, -1, 3000))
	p.ok(lockOf(2, 1, -2, frames*size))
	r.wantThin(2)
	for n := range frames {
		p.waits(with(lockOf(3, 1, span(size*int64(n), size)...), func(q *wire.Request) { q.Id, q.Frame, q.More = 77, uint32(n), n < frames-1 }))
	}
	p.ok(releaseOf(1))
	p.wantGranted(77, true)
}
