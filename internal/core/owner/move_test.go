package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// interrupted returns an owner that calls between after each slice of a move, as a real node lets other events in.
func interrupted(between func(*Owner)) (o *Owner) {
	o = New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 24), Slice: 1, Concurrently: func(work func()) clock.Time {
		work()
		between(o)
		return at(0)
	}})
	o.SetLease(at(time.Hour), at(0))
	return o
}

func TestAShardCanBeLookedAtInEverySliceOfAMove(t *testing.T) {
	const txns = 20
	look := func(o *Owner) {
		for v := (&Survey{Holdings: true, Samples: true, Waits: true}); o.Survey(v, at(0)); {
		}
		for j := (&SweepJob{Request: &wire.SweepRequest{Gather: true}}); o.Sweep(j, at(0)); {
		}
		o.Stats(at(0))
		o.Jams(at(0))
		o.Tick(at(0))
		o.Work(at(0))
	}
	from, to := interrupted(look), interrupted(look)
	if err := from.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	l, _ := connect(from, 1, at(0))
	for id := range uint64(2 * txns) { // each takes a key, and then the older half and the younger half wait for the middle one
		r := lockKey(int64(id), 1)
		if id >= txns {
			r = lockKey(txns/2, 1)
		}
		r.Txn, r.Id = 1+id%txns, 1+id
		from.Receive(l, r, at(0))
	}
	snapshot, err := from.Freeze(0, at(0))
	if err != nil {
		t.Fatal(err)
	}
	if err := to.Stage(snapshot, at(0)); err != nil || to.Open(0, 2, true, at(0)) != nil {
		t.Fatal("the move failed", err)
	}
	v := &Survey{Holdings: true}
	for to.Survey(v, at(0)) {
	}
	if len(v.Held) != txns {
		t.Errorf("once it is open, %d of %d holders are shown", len(v.Held), txns)
	}
	from.Drop(0, at(0))
	to.Drop(0, at(0))
}

// Its lock table would call back about transactions whose records have gone, or are already someone else's.
func TestAReleaseUnderWayStopsWhenItsShardIsDropped(t *testing.T) {
	var s *shard
	var before int64
	o := interrupted(func(o *Owner) {
		if o.Work(at(0)); len(s.records) > 0 && s.locks.Memory() != before {
			t.Fatal("the lock table of a half dropped shard has changed")
		}
	})
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	l, _ := connect(o, 1, at(0))
	for id := range uint64(20) { // one takes ten tables, and another waits in each
		r := lockKey(1, 1)
		r.Txn, r.Id, r.Table = 1+id/10*id, 1+id, id%10
		o.Receive(l, r, at(0))
	}
	o.Receive(l, &wire.Request{Op: wire.Op_RELEASE, Id: 21, Txn: 1, Epoch: 1}, at(0))
	s = o.shards[0]
	before = s.locks.Memory()
	o.Drop(0, at(0))
}

func TestAShardWhoseNextEpochIsLateStopsBeforeItsFencesRunOut(t *testing.T) {
	o := serving(t, time.Hour)
	l, in := connect(o, 1, at(0))
	o.Receive(l, lockKey(1, 1), at(0))
	if len(o.Worn()) > 0 {
		t.Fatal("a new epoch is worn")
	}
	o.shards[0].fence = 2<<wire.FenceCountBits - 1
	next := lockKey(2, 1)
	next.Id = 2
	o.Receive(l, next, at(0))
	if r := in.last(); r.Kind != wire.Kind_SERVING || !r.Serving[0].Frozen || r.LeaseNs == 0 || len(o.Worn()) != 1 {
		t.Fatalf("the client is told %v, and %v are worn", r, o.Worn())
	}

	o.EndEpoch(0, at(0))
	if err := o.Open(0, 2, true, at(0)); err != nil {
		t.Fatal("the next epoch did not begin", err)
	}
	next.Epoch = 2
	o.Receive(l, next, at(0))
	if r := in.last(); r.Fence <= 2<<wire.FenceCountBits || r.Locked != 2 || len(o.Worn()) > 0 {
		t.Errorf("the call is answered with %v, and %v are worn", r, o.Worn())
	}
}

// A client cannot say that its last retry has given up while the shard is frozen. Afterwards it names only the watches that are left.
func TestAWatchFromTheLastEpochMakesNoIdleHolderABlocker(t *testing.T) {
	o := serving(t, time.Hour)
	o.config.IdleLimit = time.Second
	idle, in := connect(o, 1, at(0))
	watcher, _ := connect(o, 2, at(0))
	o.Receive(idle, lockKey(1, 1), at(0))
	obstacle := &wire.Obstacle{Wait: &wire.Wait{Holder: o.shards[0].records[0].id().Wire()}, ByPlace: true}
	o.Receive(watcher, &wire.Request{Op: wire.Op_WATCH, Epoch: 1, Limit: 1, Total: 1, Obstacle: obstacle}, at(0))
	if _, err := o.Freeze(0, at(0)); err != nil || o.Open(0, 2, true, at(0)) != nil {
		t.Fatal("the next epoch did not begin", err)
	}
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += wire.Tick {
		for o.Tick(at(elapsed)); o.Busy(); {
			o.Work(at(elapsed))
		}
	}
	for _, r := range in.replies {
		if r.Kind == wire.Kind_BLOCKING {
			t.Fatal("it is told that it blocks someone")
		}
	}
}

// A call that is far behind its obstacle is told no lock, only how often that holder had let go of something.
func TestAMoveDoesNotForgetWhetherAnObstacleHasLetGo(t *testing.T) {
	from, to := serving(t, time.Hour), interrupted(func(*Owner) {})
	holder, _ := connect(from, 1, at(0))
	for i, op := range []wire.Op{wire.Op_LOCK, wire.Op_LOCK, wire.Op_UNLOCK} {
		r := lockKey(int64(min(i, 1)), 1)
		if r.Op, r.Id = op, uint64(1+i); op == wire.Op_LOCK {
			r.Level = 1
		}
		from.Receive(holder, r, at(0))
	}
	snapshot, err := from.Freeze(0, at(0))
	if err != nil || to.Stage(snapshot, at(0)) != nil || to.Open(0, 2, true, at(0)) != nil {
		t.Fatal("the move failed", err)
	}
	for letGo, want := range []bool{true, false} {
		watcher, in := connect(to, byte(2+letGo), at(0))
		place, _ := (&wire.Place{LetGo: uint32(letGo)}).MarshalVT()
		obstacle := &wire.Obstacle{Wait: &wire.Wait{Holder: to.shards[0].records[0].id().Wire()}, ByPlace: true, Place: place}
		for _, op := range []wire.Op{wire.Op_WATCH, wire.Op_WATCHERS} {
			to.Receive(watcher, &wire.Request{Op: op, Epoch: 2, Limit: 1, Total: 1, Obstacle: obstacle}, at(0))
		}
		if back := slices.ContainsFunc(in.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_GONE }); back != want {
			t.Errorf("one that yielded after %d of its 1 unlocks comes back: %t", letGo, back)
		}
	}
}

// Rule 13: only a silent client's call is taken to wait unasked. The shard is frozen after a second without a word from the client,
// which then speaks to the next owner, and goes. Thousands of others may have done so too.
func TestAClientIsNotSilentWhereItWasHeardJustBeforeItsShardCame(t *testing.T) {
	for _, others := range []int{0, 2 * mostDepartures} {
		from := serving(t, time.Hour)
		l, _ := connect(from, 1, at(0))
		from.Receive(l, lockKey(1, 1), at(0))
		snapshot, err := from.Freeze(0, at(time.Second))
		if err != nil {
			t.Fatal(err)
		}
		const spoke, opened = 2 * time.Second, 2*time.Second + 2*wire.Round
		to := New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 24)})
		to.SetLease(at(time.Hour), at(0))
		for id := range uint64(others) {
			to.departures.add(id, at(spoke-time.Millisecond), at(spoke))
		}
		l, _ = connect(to, 1, at(spoke))
		to.Disconnect(l)
		to.Tick(at(spoke + wire.Round))
		if err := to.Stage(snapshot, at(opened)); err != nil || to.Open(0, 2, true, at(opened)) != nil {
			t.Fatal("the move failed", err)
		}
		if silence := to.silence(to.clientList[0]); silence != opened-spoke {
			t.Errorf("after %d others, a client that was heard %v ago has been silent for %v", others, opened-spoke, silence)
		}
	}
}
