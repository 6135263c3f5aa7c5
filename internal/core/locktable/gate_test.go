package locktable

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A transaction that is tried again and again, and joins a chain of waiters each time, is no jam.
func TestAConvoyThatHasGoneKeepsNobodyOut(t *testing.T) {
	r := newRig(t, 10, 1<<20, Bounds{})
	r.open(Granted, ints(0)...) // so that the table is not forgotten
	for range 100 {
		b := r.open(Granted, ints(1)...)
		r.say(b, wire.Progress_STUCK_DEEP)
		r.finish(b)
	}
}

// jam opens twice as many transactions in deep waits as it takes to jam table 1.
func (r *rig) jam() (deep []*Branch) {
	for range 16 {
		b := r.lockAs(Granted, asHolder(r.request(exclusive, ints(int64(1+r.calls))...)))
		r.say(b, wire.Progress_BLOCKED_DEEP)
		deep = append(deep, b)
	}
	return deep
}

// timeOutside lets time pass until b is let in, for at most d.
func (r *rig) timeOutside(b *Branch, d time.Duration) (lasted time.Duration) {
	for ; lasted < d && b.Held.Weight() == 0; lasted += gateTick {
		r.sleep(gateTick)
	}
	return lasted
}

// With several calls out at once, a transaction can be in one deep wait or another for as long as it likes.
func TestAJamThatNeverEndsStillLetsTheOldestIn(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	r.jam()
	for _, newcomer := range []*Branch{r.open(Waiting, ints(-1)...), r.open(Waiting, ints(-2)...)} {
		if lasted := r.timeOutside(newcomer, time.Minute); lasted != (longestRest+1)*gateTick {
			t.Errorf("it was outside for %v", lasted)
		}
	}
}

func TestAJamThatNeverEndsLetsInACallerWhoGivesUpAndTriesAgain(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	r.jam()
	for range 10 {
		newcomer := r.open(Waiting, ints(-1)...)
		if r.timeOutside(newcomer, 3*time.Second); newcomer.Held.Weight() > 0 {
			return
		}
		r.finish(newcomer)
	}
	t.Error("nobody was let in for 30 s")
}

// Long transactions only go on to their next statement, and a paused client says no more.
func TestHoldersThatOutlastAJamDoNotKeepTheGateShut(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	long, paused, newcomer := r.jam(), r.jam(), r.open(Waiting, ints(-1)...)
	r.config.Silent = func(b *Branch) bool { return slices.Contains(paused, b) }
	for lasted := time.Duration(0); newcomer.Held.Weight() == 0; lasted += gateTick {
		if lasted > wire.CycleBound+wire.LongAfter {
			t.Fatal("it is still outside")
		}
		for _, b := range long {
			r.say(b, wire.Progress_RUNNING)
			r.say(b, wire.Progress_BLOCKED_DEEP)
		}
		if r.sleep(gateTick); lasted < time.Second && newcomer.Held.Weight() > 0 {
			t.Fatal("the jam has had less than a second")
		}
	}
	r.jam()
	r.open(Waiting, ints(-2)...)
}

// A newcomer wants key 0 of a sharded table. Transactions that hold locks elsewhere take that key one after another, each for two ticks of
// the gate's clock. Other newcomers each lock a key of their own, and use up the gate's permits whenever the key is about to be free.
func TestACallThatIsSentBackToAShardedGateIsPassedAtMost64Times(t *testing.T) {
	r := newRig(t, keyspace.LeastBudget, 1<<30, Bounds{})
	lock := func(key int, holder bool) (*Branch, Outcome) {
		b, req := r.Begin(), r.request(exclusive, ints(key)...)
		req.Table, req.Holder = keyspace.Sharded(1), holder
		defer r.drain()
		return b, r.Lock(b, &req, r.clock).Outcome
	}
	rival, _ := lock(0, true)
	waiter, _ := lock(0, false)
	for passes, own := 0, 1; ; passes++ {
		var others []*Branch
		for outcome := Granted; outcome == Granted; own++ {
			var other *Branch
			other, outcome = lock(own, false)
			others = append(others, other)
		}
		r.finish(others[len(others)-1]) // it was kept outside
		if r.finish(rival); waiter.Held.Weight() > 0 {
			return
		} else if passes == maxPasses {
			t.Fatalf("%d later calls have been granted the key, and the first still waits", passes)
		}
		rival, _ = lock(0, true)
		r.sleep(gateTick)
		for _, other := range others[:len(others)-1] {
			r.finish(other)
		}
		r.sleep(gateTick)
	}
}

func TestTheOldestCallIsPassedAtMost64TimesInAJammedTableToo(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	current := r.lockAs(Granted, asHolder(r.request(exclusive, ints(0)...)))
	r.jam()
	newcomer := r.open(Waiting, ints(0)...)
	for passes := 0; !slices.Contains(r.granted, newcomer); passes++ {
		if passes > maxPasses {
			t.Fatalf("%d later calls were granted its key first", passes)
		}
		next := r.lockAs(Waiting, asHolder(r.request(exclusive, ints(0)...)))
		r.finish(current)
		current = next
	}
}

func TestOneHolderThatWasStuckMakesNoPileThatKeepsNewcomersOut(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	for range 6 {
		reader := r.lockAs(Granted, r.request(keyspace.Shared, ints(1)...))
		r.say(reader, wire.Progress_STUCK)
		r.say(reader, wire.Progress_BLOCKED_DEEP)
		r.lockAs(Granted, r.request(keyspace.Shared, ints(1)...))
		r.want(Granted, r.lock(reader, keyspace.Shared, ints(2)...))
		if holdingOf(reader.Held.Holding(1)).table.hotspot != nil {
			t.Fatal("the table has a second gate, which begins with the permits of a jam")
		}
	}
}

func TestTheHotspotThatAPileHasLeftBehindTakesInNoHandful(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	var crowd []*Branch
	for range 16 {
		crowd = append(crowd, r.lockAs(Granted, r.request(keyspace.Shared, ints(1)...)))
	}
	last, h := crowd[15], holdingOf(crowd[15].Held.Holding(1))
	r.say(crowd[0], wire.Progress_STUCK)
	r.say(crowd[0], wire.Progress_BLOCKED_DEEP)
	for _, b := range crowd[:15] {
		r.release(b, 0, false)
	}
	if h.table.hotspot == nil {
		t.Fatal("the pile has left no hotspot")
	}
	r.say(last, wire.Progress_STUCK)
	r.say(last, wire.Progress_BLOCKED_DEEP)
	if h.gate != &h.table.ownGate {
		t.Error("the table's only transaction counts as a pile")
	}
}

// Two deep waits keep a hotspot's gate from saving up permits, and transactions that deadlock on a few keys always have two.
func TestAHandfulOfTransactionsIsNotKeptOutsideAfterAJam(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	read := func() Request { return r.request(keyspace.Shared, ints(1)...) }
	var open []*Branch
	for range 8 {
		open = append(open, r.lockAs(Granted, read()))
		r.say(open[len(open)-1], wire.Progress_BLOCKED_DEEP)
	}
	for range 100 {
		for ; len(open) > 5; open = open[1:] {
			r.release(open[0], 0, false)
		}
		open = append(open, r.lockAs(Granted, read()))
		r.say(open[len(open)-1], wire.Progress_BLOCKED_DEEP)
	}
}
