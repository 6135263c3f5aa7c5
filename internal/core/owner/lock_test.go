package owner

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestABadLockIsAnsweredAndTakesNothing(t *testing.T) {
	r := newRig(t, Config{Shards: 2})
	p := r.connect(1)
	for name, spoil := range map[string]func(*wire.Request){
		"no keys":             func(q *wire.Request) { q.Keys = nil },
		"a torn key":          func(q *wire.Request) { q.Keys = q.Keys[:5] },
		"a key twice":         func(q *wire.Request) { q.Keys = packed(5, 5) },
		"keys out of order":   func(q *wire.Request) { q.Keys = packed(6, 5) },
		"a range upside down": func(q *wire.Request) { q.Shape, q.Keys = wire.Shape_RANGE, packed(6, 5) },
		"no mode":             func(q *wire.Request) { q.Mode = 0 },
		"a mode that wraps":   func(q *wire.Request) { q.Mode += 256 },
		"no such shape":       func(q *wire.Request) { q.Shape = 9 },
		"no such manner":      func(q *wire.Request) { q.Manner = 9 },
		"a long label":        func(q *wire.Request) { q.Label = strings.Repeat("x", wire.MaxLabel+1) },
		"half a character":    func(q *wire.Request) { q.Label = "caf\xc3" },
		"another's table":     func(q *wire.Request) { q.Table = 1 },
		"another's keys":      func(q *wire.Request) { q.Table, q.Keys = uint64(keyspace.Sharded(0)), packed(span(0, 64)...) },
	} {
		if reply := p.ask(with(lockOf(1, 1, 5, 6), spoil)); reply.GetStatus() != wire.Status_INVALID || reply.Text == "" || reply.Weight != 0 {
			t.Errorf("%s: got %v", name, reply)
		}
	}
	r.wantNothingLeft(p)
}

func TestAGrantSaysWhatTheTransactionHas(t *testing.T) {
	r := newRig(t, Config{})
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 4} })
	p := r.connect(1)
	if reply := p.ok(lockOf(1, 1, 1, 3, 5)); reply.Entries != 3 || reply.Weight != 3 || reply.Coarsened || len(reply.Ranges) != 0 {
		t.Errorf("got %v", reply)
	}
	p.gets(wire.Status_WOULD_COARSEN, with(lockOf(1, 2, 7, 9), func(q *wire.Request) { q.ExactOnly = true }))
	if reply := p.ok(inManner(wire.Manner_PEEK, lockOf(1, 2, 7))); reply.Entries != 4 || reply.Fence != 0 || reply.Weight != 3 {
		t.Errorf("a peek got %v", reply)
	}
	reply := p.ok(lockOf(1, 2, 7, 9))
	if reply.Entries != 2 || reply.Weight != 5 || !reply.Coarsened || !slices.Equal(reply.Ranges, packed(1, 9)) || reply.RangeModes[0] != byte(keyspace.Exclusive) {
		t.Errorf("got %v", reply)
	}
	shared := with(lockOf(2, 1, span(100, 9)...), func(q *wire.Request) { q.Mode = uint32(keyspace.Shared) })
	if limit := p.gets(wire.Status_OVER_LIMIT, shared).Entries; limit != 4 {
		t.Errorf("the limit is %d", limit)
	}
	pick := with(lockOf(3, 1, 30, 2, 20, 10), func(q *wire.Request) { q.Shape, q.Manner, q.Limit = wire.Shape_PICK, wire.Manner_NO_WAIT, 2 })
	if picked := p.ok(pick).Picked; !slices.Equal(picked, []uint32{0, 2}) {
		t.Errorf("picked %v", picked)
	}
	p.waits(lockOf(4, 1, 2))
	if got, want := r.Stats(r.now).Counts, (Counts{Calls: 7, Waits: 1, GapWaits: 1, Coarsenings: 1, Refused: 1, Coarsened: [held.NumCauses]uint64{held.OverBudget: 1}}); got != want {
		t.Errorf("the counts are %+v", got)
	}
}

// Rule 11.3.
func TestACallOfTooManyExactKeysIsRefusedAsSoonAsItHasThem(t *testing.T) {
	const size, most = 2000, wire.MaxExactKeys / 2000
	for name, c := range map[string]struct {
		budget, frames int
		manner         wire.Manner
		refused        bool
	}{
		"at the limit":       {budget: 1 << 20, frames: most},
		"past it":            {budget: 1 << 20, frames: most + 1, refused: true},
		"one that coarsens":  {budget: 200_000, frames: 2 * most},
		"the count of calls": {budget: 1 << 20, frames: most + 1, manner: wire.Manner_PEEK},
	} {
		r := newRig(t, Config{})
		r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: c.budget} })
		p, last := r.connect(1), c.frames-1
		frame := func(n int) *wire.Request {
			return with(lockOf(1, 1, span(size*int64(n), size)...), func(q *wire.Request) {
				q.Id, q.Manner, q.Frame, q.More = 77, c.manner, uint32(n), n < last || c.refused
			})
		}
		for n := range last {
			p.waits(frame(n))
		}
		if !c.refused {
			p.ok(frame(last))
			continue
		}
		p.send(frame(last))
		if got := p.all(wire.Kind_ANSWER); len(got) != 1 || got[0].Status != wire.Status_OVER_MEMORY || r.config.Memory.Used() > 1<<20 {
			t.Errorf("%s: got %v, and %d bytes are in use", name, got, r.config.Memory.Used())
		}
		r.connect(2).ok(lockOf(1, 1, 0))
	}
}

func TestOnlyTheLastFrameIsAnswered(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	frame := func(n uint32, more bool) *wire.Request {
		return with(lockOf(1, 1, span(100*int64(n), 100)...), func(q *wire.Request) { q.Id, q.Frame, q.More = 77, n, more })
	}
	p.waits(frame(0, true))
	p.waits(frame(1, true))
	if reply := p.ok(frame(2, false)); reply.Entries != 300 {
		t.Errorf("got %v", reply)
	}
}

func TestACallIsToldWhoIsInItsWay(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	a.ok(with(lockOf(1, 1, 5), func(q *wire.Request) { q.Label = "payroll" }))
	wantBlocker := func(what string, got *wire.Blocker) {
		t.Helper()
		if wait := deadlock.WaitOf(got.GetWait()); wait.Holder != a.id(1) || wait.Keys.Lo != keyspace.Int(5) || got.HolderLabel != "payroll" {
			t.Errorf("%s names %v", what, got)
		}
	}
	wantBlocker("a conflict", b.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 5))).Blocker)

	b.waits(lockOf(2, 1, 5))
	wantBlocker("a withdrawal", b.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 2, Call: 1, LastCall: 1, OnlyWaits: true}).Blocker)
	if queued := b.all(wire.Kind_QUEUED); len(queued) != 0 {
		t.Errorf("a newcomer got %v", queued)
	}

	b.waits(with(lockOf(3, 1, 5), func(q *wire.Request) { q.Traced = true }))
	wantBlocker("a traced wait", b.only(wire.Kind_BLOCKER).Blocker)

	b.ok(lockOf(4, 1, 6))
	b.replies = nil
	call := b.waits(lockOf(4, 2, 5))
	if queued := b.only(wire.Kind_QUEUED); queued.Id != call || queued.Long {
		t.Errorf("a holder got %v", queued)
	}
	r.pass(2 * wire.LongAfter)
	if queued := b.last(); queued.Id != call || !queued.Long {
		t.Fatalf("behind a long holder it got %v", b.replies)
	}
	wantBlocker("a long wait", b.last().Blocker)
}

func TestUndoFreesJustWhatItNames(t *testing.T) {
	sharded := uint64(keyspace.Sharded(1))
	for name, c := range map[string]struct {
		undo     *wire.Request
		weight   int64
		retained []uint64
	}{
		"one call":        {&wire.Request{Call: 2, LastCall: 2}, 4, []uint64{2}},
		"a rollback":      {&wire.Request{Call: 2, LastCall: math.MaxUint64}, 2, []uint64{0}},
		"one table":       {&wire.Request{Call: 1, LastCall: 3, InTable: true}, 2, nil},
		"an unused table": {&wire.Request{Call: 1, LastCall: 3, InTable: true, Table: 9}, 6, nil},
		"some keys":       {&wire.Request{Call: 2, LastCall: 3, InTable: true, Keys: packed(1, 3)}, 5, nil},
		"only waits":      {&wire.Request{Call: 1, LastCall: 3, OnlyWaits: true}, 6, []uint64{2}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newRig(t, Config{}).connect(1)
			p.ok(lockOf(1, 1, 1, 2))
			p.ok(lockOf(1, 2, 3, 4))
			p.ok(with(lockOf(1, 3, 5, 6), func(q *wire.Request) { q.Table = sharded }))
			for range 2 { // a repeat has the same answer
				c.undo.Op, c.undo.Txn, c.undo.Id = wire.Op_UNDO, 1, 0
				reply := p.ok(c.undo)
				var retained []uint64
				for _, r := range reply.Retained {
					retained = append(retained, r.Entries)
				}
				if reply.Weight != c.weight || !slices.Equal(retained, c.retained) {
					t.Errorf("got %v", reply)
				}
			}
		})
	}
}

func TestAnUndoWithMalformedKeysIsRefusedAndChangesNothing(t *testing.T) {
	p := newRig(t, Config{}).connect(1)
	p.ok(lockOf(1, 1, 5, 6))
	reply := p.gets(wire.Status_INVALID, &wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: 1, InTable: true, Keys: packed(6, 5)})
	if reply.Weight != 2 || p.closed {
		t.Errorf("got %v", reply)
	}
}

func TestMaxTxnsCountsAllOfAClientsShardsAndSessions(t *testing.T) {
	r := newRig(t, Config{Shards: 2, MaxTxns: 2})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 5))
	p.ok(with(lockOf(1, 2, 5), func(q *wire.Request) { q.Shard, q.Table = 1, 1 }))
	p = p.reconnect()
	if text := p.gets(wire.Status_OVER_MEMORY, lockOf(2, 1, 6)).Text; !strings.Contains(text, "--max-txns") {
		t.Errorf("the refusal says %q", text)
	}
	r.connect(2).ok(lockOf(1, 1, 6))
	p.ok(releaseOf(1))
	p.ok(lockOf(2, 1, 7))
}

func TestAStuckHolderIsToldWhenItIsWantedAndItsYieldIsNoted(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	a.ok(lockOf(1, 1, 5))
	yielded := &wire.Request{Op: wire.Op_PROGRESS, Txn: 1, Progress: wire.Progress_YIELDED, Blocker: &wire.Blocker{
		Shard: 7, Wait: &wire.Wait{Waiter: b.id(9).Wire(), Holder: b.id(8).Wire(), Label: "forged", Lo: make([]byte, 10_000)},
	}}
	a.send(yielded) // nobody has wanted it
	a.send(&wire.Request{Op: wire.Op_PROGRESS, Txn: 1, Call: 2, Progress: wire.Progress_YIELDING})
	b.waits(lockOf(1, 1, 5))
	if wanted := a.only(wire.Kind_WANTED); wanted.Txn != 1 || wanted.Call != 2 || deadlock.IDOf(wanted.Blocker.Wait.Waiter) != b.id(1) {
		t.Errorf("got %v", wanted)
	}
	a.send(yielded)
	a.send(yielded)
	yields := r.Yields()
	if len(yields) != 1 || r.Stats(r.now).Yields != 1 {
		t.Fatalf("the yields are %v", yields)
	}
	if y := yields[0]; y.HeldUp.Waiter != b.id(1) || y.Shard != 7 || y.Stuck.Waiter != a.id(1) || y.Stuck.Holder != b.id(8) || y.Stuck.Label != "" || y.Stuck.Keys.Lo.Len() > 64 {
		t.Errorf("the yield is %+v", y)
	}
}

func TestUnderAnIdleLimitAHolderIsToldHowLongItHasBlockedOthers(t *testing.T) {
	for _, manner := range []wire.Manner{wire.Manner_WAIT, wire.Manner_AWAIT} {
		t.Run(manner.String(), func(t *testing.T) {
			r := newRig(t, Config{IdleLimit: time.Second, Slice: 2})
			a, b := r.connect(1), r.connect(2)
			for txn := range uint64(9) {
				a.ok(lockOf(txn, 1, int64(txn)))
			}
			for txn := range uint64(2) { // the count begins anew for a waiter that comes later
				r.pass(5*time.Second, a, b)
				a.replies = nil
				b.waits(a.awaited(5, inManner(manner, lockOf(txn, 1, 5))))
				r.pass(2*time.Second, a, b)
				b.ok(releaseOf(txn))
				notices := a.all(wire.Kind_WANTED)
				last := notices[len(notices)-1]
				if last.Txn != 5 || last.IdleLimitNs != int64(time.Second) || last.BlockingNs != int64(2*time.Second-roundEvery) || len(notices) != 10 {
					t.Errorf("got %v", notices)
				}
			}
			if r.pass(time.Second, a); r.shards[0].due() != 0 {
				t.Error("the rounds go on though nobody waits")
			}
		})
	}
}

// Otherwise each would cost many times what it usually does, for seconds, and an owner that was half full would be overloaded.
func TestBystandersDoNotTidyUpAfterAHugeTransaction(t *testing.T) {
	r := newRig(t, Config{PackAbove: 1 << 20}) // packed keys leave nothing to tidy up
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1 << 20} })
	large, bystander := r.connect(1), r.connect(2)
	for call := range int64(5000) {
		large.ok(lockOf(1, uint64(1+call), span(10*call, 10)...))
	}
	before := r.config.Memory.Used()
	r.noWork = true
	large.ok(releaseOf(1))
	left := r.config.Memory.Used()
	for txn := range uint64(200) {
		bystander.ok(lockOf(txn, 1, 5))
		next := bystander.waits(lockOf(1000+txn, 1, 5))
		bystander.ok(releaseOf(txn))
		bystander.wantGranted(next, true)
		bystander.ok(releaseOf(1000 + txn))
	}
	if now := r.config.Memory.Used(); left < before/2 || now < left-before/100 {
		t.Errorf("of %d bytes the release has left %d, and the bystanders %d", before, left, now)
	}
	if r.pass(0); r.config.Memory.Used() > before/20 {
		t.Errorf("%d of %d bytes are never freed", r.config.Memory.Used(), before)
	}
}

func TestATransactionThatHoldsLocksIsNoNewcomerWhateverItsClientBelieves(t *testing.T) {
	r := newRig(t, Config{})
	r.connect(1).ok(lockOf(1, 1, 5))
	p := r.connect(2)
	p.ok(lockOf(1, 1, 6))
	wait := lockOf(1, 2, 5)
	wait.Holder = false
	if p.send(wait); len(p.all(wire.Kind_QUEUED)) != 1 {
		t.Error("its wait is not treated as a holder's")
	}
}

func TestAnUnlockLeavesAnAwaitInItsTable(t *testing.T) {
	r := newRig(t, Config{})
	obstacle, retry := r.connect(1), r.connect(2)
	obstacle.ok(lockOf(1, 1, 5))
	r.pass(2*wire.LongAfter, obstacle, retry)
	call := retry.waits(obstacle.awaited(1, inManner(wire.Manner_AWAIT, lockOf(1, 1, 5))))
	retry.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: 1, InTable: true, Keys: packed(6)})
	obstacle.ok(releaseOf(1))
	r.pass(wire.LongAfter, retry)
	retry.wantGranted(call, true)
}

func TestAShadowThatIsRefusedIsAnswered(t *testing.T) {
	p := newRig(t, Config{MaxTxns: 1}).connect(1)
	p.ok(lockOf(1, 1, 5))
	p.gets(wire.Status_OVER_MEMORY, inManner(wire.Manner_SHADOW, lockOf(2, 1, 6)))
}

func TestAPeekSeesMoreFreeKeysThanTheLimitWouldLetItTake(t *testing.T) {
	r := newRig(t, Config{})
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1} })
	peek := with(inManner(wire.Manner_PEEK, lockOf(1, 1, 5, 6, 7)), func(q *wire.Request) {
		q.Shape, q.Mode, q.Limit = wire.Shape_PICK, uint32(keyspace.Shared), 3
	})
	if free := r.connect(1).ok(peek).Picked; len(free) != 3 {
		t.Errorf("it has found %v", free)
	}
}
