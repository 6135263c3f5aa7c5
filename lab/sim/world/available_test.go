//go:build unix && !race

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A's LockAvailable wants two of three keys of a sharded table. It takes the first, finds the second held, and asks for the third.
// That answer is 300 ms late, and the call's context ends meanwhile. It returns nil and the first key.
// B then wants the third key, and A wants one of B's. By all that either has been told, there is no cycle.
func TestLockAvailableHoldsNoKeyThatItDidNotReturn(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	shards := d.apart(3)
	keys := []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[2], 0)}
	a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	b.lockSpread(keyspace.Exclusive, ignore, keys[1])
	d.run(10 * time.Millisecond)

	d.Deafen(d.etcd.shards[shards[2]].owner.node.Host, a.client.Host, 300*time.Millisecond)
	available, returned := new(holder.Call), false
	a.start(available, available.SetAvailable(64, spread, keyspace.Exclusive, 2, keys), func(error) { returned = true })
	a.timeOut(available, 20*time.Millisecond)
	d.run(3 * time.Second)
	if !returned {
		t.Fatal("it has not returned")
	}
	if available.Err == nil && slices.Contains(available.Picked, keys[2]) {
		return // the caller has been told of the key
	}

	granted := false
	b.lockSpread(keyspace.Exclusive, func(err error) { granted = err == nil }, keys[2])
	d.run(time.Second)
	if !granted {
		t.Errorf("LockAvailable returned %v and %v, and 4 s later its transaction still holds %v", available.Picked, available.Err, keys[2])
	}
	a.lockSpread(keyspace.Exclusive, ignore, keys[1])
	d.run(time.Second)
	if a.lost() || b.lost() {
		t.Errorf("a cycle through that key has cost a victim: A %t, B %t", a.lost(), b.lost())
	}
}

// LockAvailable returns the first keys that are free, up to its limit, or fails. Here nobody holds or awaits any but the first,
// the call has no deadline, and its transaction has made no other. So it must wait for the shard, as any first call does.
func TestLockAvailableSkipsNoFreeKeyInSilence(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers() // so that the pause is no failover; a failover that takes over 1.25 s has the same effect
	shards := d.apart(3)
	jobs := []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[2], 0)}
	d.begin(d.Clients[1]).lockSpread(keyspace.Exclusive, func(err error) { must(0, err) }, jobs[0])
	d.run(50 * time.Millisecond)

	d.Pause(&d.etcd.shards[shards[2]].owner.node.Process, 2*time.Second)
	worker, call, outcome := d.begin(d.Clients[0]), new(holder.Call), errors.New("it has not returned")
	worker.start(call, call.SetAvailable(64, spread, keyspace.Exclusive, 2, jobs), func(err error) { outcome = err })
	d.run(10 * time.Second)
	if outcome == nil && len(call.Picked) != 2 {
		t.Errorf("of %v, only the first is held. With a limit of 2, the call returned %v and no error", jobs, call.Picked)
	}
	if outcome != nil && !errors.Is(outcome, holder.ErrUnavailable) {
		t.Errorf("the call: %v", outcome)
	}
}

// A LockAvailable takes one key in its first round, and its next round waits for a paused shard. By rules 2 and 4 it holds up nobody meanwhile.
func TestALockAvailableThatWaitsForAShardHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	shards := d.apart(3)
	jobs := []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[2], 0)}
	d.begin(d.Clients[1]).lockSpread(keyspace.Exclusive, ignore, jobs[0])
	d.run(50 * time.Millisecond)

	d.Pause(&d.etcd.shards[shards[2]].owner.node.Process, 2*time.Second)
	call, granted := new(holder.Call), false
	d.begin(d.Clients[0]).start(call, call.SetAvailable(64, spread, keyspace.Exclusive, 2, jobs), ignore)
	d.run(20 * time.Millisecond)
	d.begin(d.Clients[1]).lockSpread(keyspace.Exclusive, func(err error) { granted = err == nil }, jobs[1])
	d.run(time.Second)
	if !granted {
		t.Error("after a second, a rival still waits for a key of a call that waits for another shard")
	}
}

// It has given back its first key meanwhile. It takes that again if it is still free, and otherwise the next that is.
func TestALockAvailableStartsOverWhenItsShardIsBack(t *testing.T) {
	t.Parallel()
	for _, rivalStays := range []bool{false, true} {
		for _, awayFor := range []time.Duration{0, 500 * time.Millisecond} { // before the call begins
			d := newBed(1, time.Millisecond)
			d.slowFailovers()
			shards := d.apart(4)
			jobs := []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[2], 0), keyIn(shards[3], 0)}
			d.begin(d.Clients[1]).lockSpread(keyspace.Exclusive, ignore, jobs[0])
			d.run(50 * time.Millisecond)
			d.Pause(&d.etcd.shards[shards[2]].owner.node.Process, 1200*time.Millisecond)
			if awayFor > 0 {
				d.begin(d.Clients[0]).lock(shards[2], keyspace.Shared, 0, ignore)
				d.run(awayFor)
			}

			call, rival, granted, outcome := new(holder.Call), d.begin(d.Clients[1]), false, errors.New("it has not returned")
			d.begin(d.Clients[0]).start(call, call.SetAvailable(64, spread, keyspace.Exclusive, 2, jobs), func(err error) { outcome = err })
			d.run(20 * time.Millisecond)
			rival.lockSpread(keyspace.Exclusive, func(err error) { granted = err == nil }, jobs[1])
			if d.run(500 * time.Millisecond); !granted {
				t.Fatal("the rival still waits")
			}
			want := jobs[2:]
			if !rivalStays {
				want = jobs[1:3]
				rival.release()
			}
			if d.run(2 * time.Second); outcome != nil || !slices.Equal(call.Picked, want) {
				t.Fatalf("the call returned %v and %v, and not %v", call.Picked, outcome, want)
			}
			rival.release()
			for _, key := range jobs[1:] {
				if free := d.canTake(spread, key); free == slices.Contains(want, key) {
					t.Errorf("the call returned %v, and %v is free: %t", want, key, free)
				}
			}
		}
	}
}

// Each worker takes the oldest free job of 500, and keeps it for 5 ms. Only one wins each race, and the others must lose it cheaply.
func TestWorkersThatRaceForJobsDoNotEachAskEveryShardAgain(t *testing.T) {
	t.Parallel()
	const workers = 32
	d, jobs, done := newBed(1, 400*time.Microsecond), consecutive(0, 2000), 0
	var work func()
	work = func() {
		worker, call := d.begin(d.anyClient()), new(holder.Call)
		worker.start(call, call.SetAvailable(64, spread, keyspace.Exclusive, 1, jobs[:500]), func(err error) {
			d.After(must(5*time.Millisecond, err), func() {
				if i := slices.Index(jobs, call.Picked[0]); i >= 0 {
					jobs, done = slices.Delete(jobs, i, i+1), done+1
				}
				worker.release()
				work()
			})
		})
	}
	for range workers {
		work()
	}
	d.locks = 0
	if d.run(200 * time.Millisecond); done < 300 || d.locks > 3*workers*done {
		t.Errorf("%d jobs took %d requests", done, d.locks)
	}
}

// Two calls of one client race for the same keys. The second passes over the key that the first has asked for.
func TestLockAvailablePassesOverAKeyOnlyIfAnotherCallHasHadItsAnswerForIt(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		d := newBed(1, time.Millisecond)
		client, shards := d.Clients[0], d.apart(4)
		jobs := []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[2], 0), keyIn(shards[3], 0)}
		pick := func() (*txn, *holder.Call) {
			worker, call := d.begin(client), new(holder.Call)
			worker.start(call, call.SetAvailable(64, spread, keyspace.Exclusive, 1, jobs), ignore)
			return worker, call
		}
		for range jobs { // so that the client knows of a race
			worker, _ := pick()
			d.After(20*time.Millisecond, worker.release)
		}
		d.run(30 * time.Millisecond)
		pick()
		d.run(10 * time.Millisecond)

		_, first := pick()
		_, second := pick()
		want := jobs[2:3]
		if d.locks = 0; withdrawn {
			want = jobs[1:2]
			client.After(2200*time.Microsecond, func() { client.Holder.Withdraw(first, client.Clock()) })
		}
		if d.run(50 * time.Millisecond); second.Err != nil || !slices.Equal(second.Picked, want) {
			t.Errorf("with the first withdrawn: %t, the second returned %v and %v, and not %v", withdrawn, second.Picked, second.Err, want)
		}
		if least := 2 * (1 + 3 + 1); !withdrawn && d.locks != least {
			t.Errorf("they made %d requests, and each needs only a try, a peek at three shards, and a try", d.locks)
		}
		if withdrawn && !d.canTake(spread, jobs[2]) {
			t.Error("the second still holds the key that it had taken at first")
		}
	}
}

// Rule 9.8. Its first round leaves out free keys at the budget, and its owner then pauses. The gap is free when the call starts over.
func TestALockAvailableThatStartsOverIsStillTruncated(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	d.setLimits(held.Limits{Budget: 3})
	x, inGap, candidates := d.begin(d.Clients[0]), d.begin(d.Clients[1]), consecutive(0, 10_000) // too many for one round
	d.take(inGap, 3, 1)
	call, outcome := x.launch(func(c *holder.Call) error {
		return c.SetAvailable(64, 3, keyspace.Exclusive, len(candidates), candidates)
	})
	d.runUntil(func() bool { return d.entries(x, 3) > 0 })
	inGap.release()
	d.Pause(&d.etcd.shards[3].owner.node.Process, time.Second)
	if d.run(3 * time.Second); *outcome != nil || slices.Contains(call.Picked, candidates[10]) == call.Grant(0).Truncated {
		t.Errorf("it has picked %d keys, and says that it is truncated: %t: %v", len(call.Picked), call.Grant(0).Truncated, *outcome)
	}
}
