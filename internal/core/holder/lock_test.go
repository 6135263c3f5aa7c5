package holder

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

var conflict = wire.Status_CONFLICT

func TestASpanningCallGivesBackLaterPartsBeforeItWaits(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.begin(), 2, 0, 1)
	tries := r.want("try 0", "try 1", "try 2")
	r.grant(tries[0], tries[2])
	r.answer(tries[1], &wire.Reply{Status: conflict})
	r.confirm(r.want("undo 2")...)
	wait := r.want("wait 1")[0]
	if !wait.Holder || !wait.EmptyHanded {
		t.Errorf("a call that has only its own parts must pass gates, and not go first: %v", wait)
	}
	r.grant(wait)
	r.grant(r.want("wait 2")...)
	r.wantOutcome(c, nil)
}

func TestAPartThatWouldCoarsenGoesLast(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.begin(), 0, 1)
	tries := r.want("try 0", "try 1")
	r.answer(tries[0], &wire.Reply{Status: wire.Status_WOULD_COARSEN})
	r.answer(tries[1], &wire.Reply{Status: conflict})
	r.grant(r.want("wait 1")...)
	last := r.want("wait 0")[0]
	if last.ExactOnly {
		t.Error("the last part may not coarsen")
	}
	r.grant(last)
	r.wantOutcome(c, nil)
}

func TestARecalledCallGivesBackItsPartsAndCastsShadows(t *testing.T) {
	r := newRig(t)
	txn := r.holding(3)
	c := r.lock(txn, 0, 1)
	tries := r.want("try 0", "try 1")
	r.grant(tries[0])
	r.answer(tries[1], &wire.Reply{Status: conflict})
	wait := r.want("wait 1")[0]
	r.reply(&wire.Reply{Kind: wire.Kind_RECALL, Txn: txn.Seq, Call: wait.Call})
	r.confirm(r.want("undo 0")...)
	r.pass(wire.LongAfter, true)
	r.want("shadow 0")
	r.grant(wait)
	again := r.want("try 0")[0]
	if again.Retreats != 1 {
		t.Errorf("a recall has counted as %d retreats", again.Retreats)
	}
	r.grant(again)
	r.wantOutcome(c, nil)
}

func TestACallGainsWeightOnlyOnceNoOwnerHasItsEarlierWeight(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.holding(3), 0, 1, 2)
	for _, try := range r.want("try 0", "try 1", "try 2") {
		r.answer(try, &wire.Reply{Status: conflict})
	}
	wait := r.want("wait 0")[0]
	r.pass(wire.LongAfter, true)
	r.want("shadow 1", "shadow 2")
	r.answer(wait, &wire.Reply{Fence: 1, Retreats: wire.RetreatsForRanges + 1})
	undos := r.want("undo 1", "undo 2")
	r.confirm(undos[0])
	r.pass(wire.LongAfter, true)
	r.want()
	r.confirm(undos[1])
	tries := r.want("try 1", "try 2")
	for _, try := range tries {
		if try.Weight != wait.Weight+3 || try.Retreats <= wire.RetreatsForRanges {
			t.Errorf("after a wait that weighed %d, the firm call asks with %v", wait.Weight, try)
		}
	}
	r.grant(tries...)
	r.wantOutcome(c, nil)
}

func TestACallGainsNoWeightWhileAnAbsentShardHasItsShadow(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.holding(3), 0, 1)
	for _, try := range r.want("try 0", "try 1") {
		r.answer(try, &wire.Reply{Status: conflict})
	}
	wait := r.want("wait 0")[0]
	r.pass(wire.LongAfter, true)
	r.want("shadow 1")
	r.answer(wait, &wire.Reply{Fence: 1, Retreats: wire.RetreatsForRanges + 1})
	r.want("undo 1")
	r.pass(3*wire.LongAfter, false)
	if c.weight != wait.Weight {
		t.Errorf("its shadow weighs %d, and the call %d", wait.Weight, c.weight)
	}
}

func TestARecallThatComesBetweenTwoWaitsIsHeededAtOnce(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	r.lock(txn, 0, 1)
	tries := r.want("try 0", "try 1")
	r.grant(tries[0])
	r.reply(&wire.Reply{Kind: wire.Kind_RECALL, Txn: txn.Seq, Call: tries[0].Call})
	r.confirm(r.want("undo 0")...)
	r.answer(tries[1], &wire.Reply{Status: conflict})
	r.want("wait 0")
}

// Its rival is about to be granted the first part, and needs the second too.
func TestACallThatIsRecalledWhileItTriesKeepsNoLaterPart(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	r.lock(txn, 0, 1)
	tries := r.want("try 0", "try 1")
	r.grant(tries[0])
	r.reply(&wire.Reply{Kind: wire.Kind_RECALL, Txn: txn.Seq, Call: tries[0].Call})
	r.grant(tries[1])
	r.confirm(r.want("undo 0")...)
	r.confirm(r.want("undo 1")...)
	r.want("wait 0")
}

func TestACallIsNotRefusedForKeysThatWereFreedWhileItWasCounted(t *testing.T) {
	const limit = 2
	r := newRig(t)
	txn, table := r.begin(), keyspace.Sharded(1)
	var in [shards][]keyspace.Key
	for n := range int64(64) {
		shard := table.ShardOf(keyspace.Int(n), shards)
		in[shard] = append(in[shard], keyspace.Int(n))
	}
	lock := func(keys ...keyspace.Key) *Call {
		return r.start(txn, func(c *Call) { _ = c.SetLock(shards, table, keyspace.Exclusive, false, keys) })
	}
	lock(in[0][0], in[1][0])
	tries := r.want("try 0", "try 1")
	r.answer(tries[0], &wire.Reply{Fence: 1, Weight: 1, Entries: 1})
	r.answer(tries[1], &wire.Reply{Status: wire.Status_OVER_MEMORY})
	undo := r.want("undo 0")

	c := lock(in[2][:limit]...)
	r.answer(r.want("wait 2")[0], &wire.Reply{Status: wire.Status_OVER_LIMIT, Entries: limit})
	count := r.want("peek 2")[0]
	r.answer(undo[0], &wire.Reply{Retained: []*wire.Retained{{Table: uint64(table)}}})
	r.answer(count, &wire.Reply{Entries: limit})
	r.wantOpen(c)
}

func TestACallFailsIfItsShadowIsRefused(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.holding(3), 0, 1)
	for _, try := range r.want("try 0", "try 1") {
		r.answer(try, &wire.Reply{Status: conflict})
	}
	r.want("wait 0")
	r.pass(wire.LongAfter, true)
	r.answer(r.want("shadow 1")[0], &wire.Reply{Status: wire.Status_OVER_MEMORY})
	r.confirm(r.want("undo 0")[0])
	r.wantOutcome(c, ErrLimit)
}

func TestALockTableIsNotRefusedForTheKeysOfACallThatWillBe(t *testing.T) {
	r := newRig(t)
	txn, table := r.begin(), keyspace.Sharded(1)
	lockTable := func(mode keyspace.Mode) *Call {
		return r.start(txn, func(c *Call) { _ = c.SetTable(shards, table, mode) })
	}
	tries := func() []*wire.Request { return r.want("try 0", "try 1", "try 2", "try 3") }
	lockTable(keyspace.Shared)
	r.grant(tries()...)

	const limit = 2
	key := keyspace.Int(1)
	wait := fmt.Sprint("wait ", table.ShardOf(key, shards))
	tooMany := r.start(txn, func(c *Call) { _ = c.SetLock(shards, table, keyspace.Exclusive, false, []keyspace.Key{key}) })
	refused := r.want(wait)[0]
	upgrade := lockTable(keyspace.Exclusive)
	r.conn.unread = slices.DeleteFunc(r.conn.unread, func(q *wire.Request) bool { return q.Op == wire.Op_PROGRESS })
	guesses := tries()
	r.answer(refused, &wire.Reply{Status: wire.Status_OVER_MEMORY})
	r.wantOutcome(tooMany, ErrLimit)
	for _, q := range guesses {
		r.answer(q, &wire.Reply{Status: wire.Status_OVER_LIMIT, Entries: limit, Weight: 1})
	}
	again := tries()
	if r.grant(again...); guesses[0].Total <= limit || again[0].Total != limit {
		t.Errorf("it has asked with totals of %d and %d", guesses[0].Total, again[0].Total)
	}
	r.wantOutcome(upgrade, nil)
}

func TestARecountWaitsForKeysThatAreBeingWithdrawn(t *testing.T) {
	r := newRig(t)
	txn, table, keys := r.begin(), keyspace.Sharded(1), []keyspace.Key{keyspace.Int(1)}
	lock := func() *Call {
		return r.start(txn, func(c *Call) { _ = c.SetLock(shards, table, keyspace.Exclusive, false, keys) })
	}
	sent := func(what string) *wire.Request {
		return r.want(fmt.Sprint(what, " ", table.ShardOf(keys[0], shards)))[0]
	}
	first := lock()
	sent("wait")
	r.Abandon(first, r.clock)
	undo := sent("undo")
	second := lock()
	r.answer(sent("wait"), &wire.Reply{Status: wire.Status_OVER_LIMIT, Entries: 1})
	tooEarly := sent("peek")
	r.confirm(undo)
	r.answer(tooEarly, &wire.Reply{Entries: 1, ExactLimit: 1})
	r.answer(sent("peek"), &wire.Reply{Entries: 1, ExactLimit: 1})
	r.grant(sent("wait"))
	r.wantOutcome(second, nil)
}

func TestACancelledCallEndsAsItsOwnerDecides(t *testing.T) {
	for name, test := range map[string]struct {
		decide func(r *rig, lock, withdrawal *wire.Request)
		want   error
	}{
		"the grant wins":      {func(r *rig, lock, _ *wire.Request) { r.grant(lock) }, nil},
		"the withdrawal wins": {func(r *rig, _, withdrawal *wire.Request) { r.confirm(withdrawal) }, ErrWithdrawn},
		"the session ends, and the LOCK is not repeated": {func(r *rig, _, _ *wire.Request) {
			r.connect()
			r.confirm(r.want("resume 1")...)
			r.confirm(r.want("withdraw 1", "undo 1")...)
		}, ErrWithdrawn},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c := r.lock(r.begin(), 1)
			r.Withdraw(c, r.clock)
			sent := r.want("wait 1", "withdraw 1")
			r.wantOpen(c)
			test.decide(r, sent[0], sent[1])
			r.want()
			r.wantOutcome(c, test.want)
		})
	}
}

func TestACancelledLockAvailableSucceedsIfTheRoundThatIsOutCompletesIt(t *testing.T) {
	for name, test := range map[string]struct {
		limit int
		then  []string
		want  error
	}{
		"it has its keys":        {1, nil, nil},
		"it needs another round": {2, []string{"undo 0"}, ErrWithdrawn},
	} {
		t.Run(name, func(t *testing.T) {
			r, keys := newRig(t), intKeys(0, 2*keysPerFrame)
			c := r.start(r.begin(), func(c *Call) { _ = c.SetAvailable(shards, 0, keyspace.Exclusive, test.limit, keys) })
			round := r.want("no_wait 0")[0]
			r.Withdraw(c, r.clock)
			r.answer(round, &wire.Reply{Fence: 1, Weight: 1, Picked: []uint32{3}})
			r.confirm(r.want(test.then...)...)
			if r.wantOutcome(c, test.want); test.want == nil && (len(c.Picked) != 1 || c.Picked[0] != keys[3]) {
				t.Errorf("it has picked %v", c.Picked)
			}
		})
	}
}

func TestAnUndoIsRepeatedAheadOfTheFloorThatPassesIt(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	first, _ := r.lock(txn, 1), r.lock(txn, 5)
	r.Abandon(first, r.clock)
	r.want("wait 1", "running 1", "wait 1", "undo 1")
	r.connect()
	r.confirm(r.want("resume 1")...)
	if lock := r.want("undo 1", "wait 1")[1]; lock.Floor != lock.Call {
		t.Errorf("call %d has the floor %d", lock.Call, lock.Floor)
	}
}

func TestTransactionsThatHaveBegunGetCreditFirstAndTheRestAreRefusedOnceTheirLineGrows(t *testing.T) {
	r := newRig(t)
	begun := r.holding(0)
	r.credit = r.link.spent
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	newcomer, _ := r.lock(r.begin(), 1), r.lock(begun, 2)
	r.want()
	r.credit++
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	r.grant(r.want("wait 2")...)
	r.overloaded = true
	r.pass(creditPatience, true)
	r.wantOpen(newcomer)
	r.lock(r.begin(), 1)
	r.pass(TickEvery, true)
	r.wantOutcome(newcomer, ErrUnavailable)
	r.want()
}

func TestANewcomerThatIsGrantedOneCallGetsCreditFirstForItsOthers(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	r.lock(txn, 1)
	first := r.want("wait 1")
	r.credit = r.link.spent
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	r.lock(r.begin(), 2)
	r.lock(txn, 5)
	r.want("running 1")
	r.grant(first...)
	r.credit++
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	r.want("wait 1")
}

func TestAStuckHolderYieldsAndItsRetryAwaitsTheKey(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	txn.MayYield = true
	c := r.lock(txn, 1)
	key := keyspace.Range{Lo: keyspace.Int(1), Hi: keyspace.Int(1)}
	wait := deadlock.Wait{Holder: deadlock.TxnID{Client: 7, Seq: 7}, Table: 1, Mode: keyspace.Exclusive, Keys: key}
	r.answer(r.want("wait 1")[0], &wire.Reply{Kind: wire.Kind_QUEUED, Long: true, Blocker: &wire.Blocker{Wait: wait.Wire()}})
	said := r.want("yielding 0")[0]
	r.reply(&wire.Reply{Kind: wire.Kind_WANTED, Txn: txn.Seq, Call: said.Call - 1})
	r.want() // that was about another call
	r.reply(&wire.Reply{Kind: wire.Kind_WANTED, Txn: txn.Seq, Call: said.Call})
	r.confirm(r.want("undo 1", "running 0", "yielded 0")[0])
	r.wantOutcome(c, ErrYield)
	if why, _ := errors.AsType[*YieldError](c.Err); why.Stuck != wait || why.Shard != 1 {
		t.Errorf("it yielded to %v", why)
	}

	retry := r.begin()
	retry.Retry(txn)
	r.lock(retry, 0)
	r.confirm(r.want("await 1")...)
	r.want("wait 0")
}

func TestOnlyAHolderThatMayNotYieldGivesUpOnAnAbsentShard(t *testing.T) {
	r := newRig(t)
	stubborn, yielding := r.holding(0), r.holding(0)
	yielding.MayYield = true
	r.reply(&wire.Reply{Kind: wire.Kind_LEFT, Shard: 1, Epoch: r.epoch})
	calls := []*Call{r.lock(stubborn, 1), r.lock(yielding, 1), r.lock(r.begin(), 1)}
	r.pass(time.Second, true)
	r.want("stuck 0", "yielding 0")
	r.wantOpen(calls[0])
	r.pass(time.Second, true)
	r.wantOutcome(calls[0], ErrUnavailable)
	r.wantOpen(calls[1])
	r.wantOpen(calls[2])
}

func TestTheCallsOfATransactionThatEndsAreHandedBackInSlices(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	for range 20 {
		r.lock(txn, 1)
	}
	r.start(txn, (*Call).SetRelease)
	for before := 0; len(r.finished) < 20; r.Work(r.clock) {
		if n := len(r.finished) - before; n == 0 || n > r.slice() {
			t.Fatalf("a step handed back %d calls", n)
		}
		before = len(r.finished)
	}
}

func TestAShadowWaitsForCreditNoLongerThanAHoldersCall(t *testing.T) {
	r := newRig(t)
	r.lock(r.holding(3), 0, 1)
	for _, try := range r.want("try 0", "try 1") {
		r.answer(try, &wire.Reply{Status: conflict})
	}
	r.want("wait 0")
	r.credit = r.link.spent
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	r.pass(creditPatience, true)
	r.want()
	r.pass(wire.LongAfter+TickEvery, true)
	r.want("shadow 1")
}
