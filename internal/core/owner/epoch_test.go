package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func TestEverySessionHearsThatAShardHasLeft(t *testing.T) {
	for name, leave := range map[string]func(*rig){
		"Drop":   func(r *rig) { r.Seal(1, r.now) },
		"Freeze": func(r *rig) { r.must(r.Freeze(1, r.now)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{Shards: 2})
			early := r.connect(1)
			leave(r)
			if left := early.only(wire.Kind_LEFT); left.Shard != 1 || left.Epoch != 1 {
				t.Errorf("got %v", left)
			}
			late := r.connect(2)
			if routes := late.only(wire.Kind_WELCOME).Routes; len(routes) != 1 || routes[0].Shard != 0 {
				t.Errorf("a later session is told %v", routes)
			}
			misdirected := with(lockOf(1, 1, 5), func(q *wire.Request) { q.Shard, q.Table = 1, 1 })
			late.waits(misdirected)
			r.open(1, false)
			late.waits(misdirected) // it still names the first epoch
			if route := late.only(wire.Kind_ROUTES).Routes[0]; route.Shard != 1 || route.Epoch != 2 || !route.ServedHere {
				t.Errorf("got %v", route)
			}
			r.wantNothingLeft(early, late)
		})
	}
}

func TestTheNextEpochInheritsLocksButNoWaits(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	before := a.ok(lockOf(1, 1, 5))
	call := b.waits(lockOf(1, 1, 5, 6))
	behind := b.waits(lockOf(2, 1, 6))
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	b.wantGranted(behind, false)
	if lost := a.ok(resumeOf(1)).Lost; len(lost) != 0 || r.Stats(r.now).Waiters != 0 {
		t.Fatalf("lost %v; %+v", lost, r.Stats(r.now))
	}
	b.ok(resumeOf(1, 2))
	b.ok(releaseOf(2))
	again := b.waits(lockOf(1, 1, 5, 6))
	r.pass(time.Minute, a, b)
	a.ok(releaseOf(1))
	b.wantGranted(call, false)
	if b.wantGranted(again, true); b.answer(again).Fence>>wire.FenceCountBits != 2 || before.Fence>>wire.FenceCountBits != 1 {
		t.Errorf("the fences are %x and %x", before.Fence, b.answer(again).Fence)
	}
	r.wantNothingLeft(a, b)
}

func TestAnInheritedBranchKeepsWhatWasLeftOfItsLease(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	a.ok(lockOf(1, 1, 5))
	for range 2 {
		r.pass(500*ms, b)
		r.must(r.Freeze(0, r.now))
		r.pass(time.Minute, a, b) // the session's renewals no longer count for the branch, and nor does the time
		r.open(0, true)
	}
	call := b.waits(lockOf(1, 1, 5))
	r.pass(wire.DefaultLease-time.Second, a, b)
	b.wantGranted(call, false)
	r.pass(reapGrace, a, b)
	b.wantGranted(call, true)
	if lost := a.ok(resumeOf(1)).Lost; len(lost) != 1 {
		t.Errorf("lost %v", lost)
	}
}

func TestOpenRefusesWhatCouldRepeatAFence(t *testing.T) {
	r := newRig(t, Config{})
	r.open(0, false)
	for name, err := range map[string]error{
		"the same epoch":         r.Open(0, 2, false, r.now),
		"an epoch too high":      r.Open(0, wire.MaxEpoch+1, false, r.now),
		"no such shard":          r.Open(1, 3, false, r.now),
		"inheriting live locks":  r.Open(0, 3, true, r.now),
		"inheriting after a gap": func() error { r.must(r.Freeze(0, r.now)); return r.Open(0, 4, true, r.now) }(),
	} {
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// Between any two slices another shard is used, the node is looked at, and a little time passes, in which one client's lease ends.
func TestANodeCarriesOnInEverySliceOfAMove(t *testing.T) {
	var r *rig
	var live *peer
	slices := 0
	r = newRig(t, Config{Shards: 2, Slice: 3, Between: func() clock.Time {
		slices++
		r.pass(100*ms, live)
		live.ok(with(lockOf(uint64(slices), 1, int64(slices)), func(q *wire.Request) { q.Shard, q.Table = 1, 1 }))
		for v := (&Survey{Holdings: true, Waits: true}); r.Survey(v, r.now); {
		}
		r.Stats(r.now)
		return r.now
	}})
	live = r.connect(1)
	dead := r.connect(2)
	var txns []uint64
	for txn := range uint64(60) {
		live.ok(lockOf(txn, 1, int64(txn)))
		dead.ok(lockOf(txn, 1, 100+int64(txn)))
		txns = append(txns, txn)
	}
	for _, txn := range txns {
		dead.waits(lockOf(txn, 2, int64(txn)))
	}
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	if lost := live.ok(resumeOf(txns...)).Lost; len(lost) != 0 || slices < 40 {
		t.Errorf("lost %v, in %d slices", lost, slices)
	}
	r.Seal(0, r.now)
}

func TestAShardWhoseNextEpochIsLateStopsBeforeItsFencesRunOut(t *testing.T) {
	r := newRig(t, Config{EpochFences: 64})
	p := r.connect(1)
	granted := uint64(0)
	for ; p.ask(lockOf(granted, 1, int64(granted))) != nil; granted++ {
		if worn := len(r.Worn()) > 0; worn != (granted+1 >= 32) {
			t.Fatalf("after %d grants, worn is %v", granted+1, worn)
		}
	}
	if p.ok(releaseOf(0)); granted != 56 || len(p.all(wire.Kind_LEFT)) != 0 {
		t.Fatalf("%d were granted", granted)
	}
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	if lost := p.ok(resumeOf(0, 1)).Lost; !slices.Equal(lost, []uint64{0}) || p.ok(lockOf(granted, 1, 0)) == nil || len(r.Worn()) != 0 {
		t.Errorf("lost %v; worn: %v", lost, r.Worn())
	}
}

func TestClientsAreToldOnlyNewerRoutes(t *testing.T) {
	r := newRig(t, Config{Shards: 2})
	r.Seal(1, r.now)
	p := r.connect(1)
	r.SetRoutes([]*wire.Route{{Shard: 0, Epoch: 1, Addr: "here"}, {Shard: 1, Epoch: 3, Addr: "there"}, {Shard: 2, Epoch: 1, Addr: "nowhere"}})
	r.SetRoutes([]*wire.Route{{Shard: 1, Epoch: 2, Addr: "before"}})
	if routes := p.only(wire.Kind_ROUTES).Routes; len(routes) != 2 || !routes[0].ServedHere || routes[0].Addr != "here" || routes[1].ServedHere {
		t.Errorf("got %v", routes)
	}
	p.send(&wire.Request{Op: wire.Op_LOOKUP, Shards: []uint32{1, 9}})
	if routes := p.last().Routes; len(routes) != 1 || routes[0].Addr != "there" || r.UnreachableReports()["there"] != 1 {
		t.Errorf("got %v, and the reports are %v", routes, r.UnreachableReports())
	}
}
