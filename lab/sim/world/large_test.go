//go:build unix

package world

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/meter"
)

// These scenarios are large enough for a step that goes through all their holders, keys, calls or clients to pass the
// meter's bound. TestNoStepIsAsLargeAsItsInput, in package sim, runs them in a metered build.
//
// The keys of one frame are checked in one step. So the frames here have a few hundred at most.

// A large scenario has two nodes. Tables 0 and 1 are on different ones.
type large struct {
	*bed
	t     *testing.T
	drawn uint64
}

func runLarge(t *testing.T, shards, clients, budget int, play func(*large)) {
	if !meter.On {
		t.Skip("it needs a metered build")
	}
	l := &large{bed: new(bed), t: t}
	l.World = New(Config{
		Nodes: 2, Shards: shards, Latency: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: budget} },
	}, rand.New(rand.NewPCG(1, 0)), l.bed)
	defer func() {
		if long := recover(); long != nil {
			t.Fatalf("at %v: %v", l.Now, long)
		}
		t.Logf("the longest step did %d units of work", meter.Most)
	}()
	meter.Most = 0
	l.run(time.Second)
	for range clients {
		l.AddClient(holder.DefaultLease).Host = Etcd << 3 // there are only 64 hosts
	}
	l.run(time.Second)
	play(l)
}

// An outcome is that of a call, once it has ended.
type outcome struct {
	ended bool
	err   error
}

func (l *large) start(t *txn, c *holder.Call, invalid error) *outcome {
	o := new(outcome)
	t.start(c, invalid, func(err error) { o.ended, o.err = true, err })
	return o
}

func (l *large) lock(t *txn, table keyspace.Table, mode keyspace.Mode, keys ...keyspace.Key) *outcome {
	c := new(holder.Call)
	return l.start(t, c, c.SetLock(l.Shards, table, mode, false, keys))
}

func (l *large) release(t *txn) *outcome {
	c := new(holder.Call)
	c.SetRelease()
	return l.start(t, c, nil)
}

// await wants some calls to end within 2 s, with that error.
func (l *large) await(want error, calls ...*outcome) {
	l.t.Helper()
	for end := l.Now + 2*time.Second; len(calls) > 0; calls = calls[1:] {
		for !calls[0].ended && l.Now < end {
			l.Step()
		}
		if !calls[0].ended || !errors.Is(calls[0].err, want) {
			l.t.Fatalf("a call has the outcome %+v, want %v", *calls[0], want)
		}
	}
}

// scattered returns n keys from 0 to 1<<40 that have not been drawn before.
func (l *large) scattered(n int) (keys []keyspace.Key) {
	for range n {
		l.drawn++
		keys = append(keys, keyspace.Int(int64(l.drawn*0x9e3779b97f4a7c15%(1<<40))))
	}
	return keys
}

// holders returns n transactions of the first client, each of which has locked some keys of table 0.
func (l *large) holders(n int, mode keyspace.Mode, keys func() []keyspace.Key) (all []*txn) {
	for len(all) < n {
		var calls []*outcome
		for range min(1000, n-len(all)) {
			all = append(all, l.begin(l.Clients[0]))
			calls = append(calls, l.lock(all[len(all)-1], 0, mode, keys()...))
		}
		l.await(nil, calls...)
	}
	return all
}

func (l *large) manyHolders() []*txn {
	return l.holders(100_000, keyspace.Exclusive, func() []keyspace.Key { return l.scattered(15) })
}

// waiter returns a transaction of the last client that holds a key of table 1, and is never the victim.
func (l *large) waiter() (t *txn, holds keyspace.Key) {
	t, holds = l.begin(l.Clients[len(l.Clients)-1]), l.scattered(1)[0]
	t.Priority = 1
	l.await(nil, l.lock(t, 1, keyspace.Exclusive, holds))
	return t, holds
}

// wantCyclesBroken has some of the blockers, one after another, ask for a key that their waiter holds.
func (l *large) wantCyclesBroken(blockers []*txn, held keyspace.Key) {
	l.t.Helper()
	for range 8 {
		l.run(l.Between(0, time.Second))
		t, closed := blockers[l.Rand.IntN(len(blockers))], l.Now
		l.await(deadlock.Err, l.lock(t, 1, keyspace.Exclusive, held))
		l.t.Logf("a cycle was broken in %v", (l.Now - closed).Round(time.Millisecond))
		l.await(nil, l.release(t))
	}
}

func TestLargeRangesAwaitManyHolders(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		holders := l.manyHolders()
		var held keyspace.Key
		for range 5 {
			var w *txn
			w, held = l.waiter()
			c := new(holder.Call)
			l.start(w, c, c.SetRange(l.Shards, 0, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1<<40)))
		}
		l.wantCyclesBroken(holders, held)
	})
}

func TestLargeReplacementAwaitsManyHolders(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		holders := l.manyHolders()
		settlement, held := l.waiter()
		for range 100 {
			l.await(nil, l.lock(settlement, 0, keyspace.Exclusive, l.scattered(100)...))
		}
		l.lock(settlement, 0, keyspace.Exclusive, l.scattered(100)...)
		l.wantCyclesBroken(holders, held)
	})
}

func TestLargeCallAwaitsTheHoldersOfSomeOfItsKeys(t *testing.T) {
	runLarge(t, 2, 2, 1_000_000, func(l *large) {
		var keys []keyspace.Key
		for i := range 50_000 { // a frame has some 250 of these
			keys = append(keys, keyspace.Bytes(fmt.Appendf(nil, "%064d", i)))
		}
		taken := keys
		holders := l.holders(100, keyspace.Exclusive, func() []keyspace.Key { taken = taken[99:]; return taken[:1] })
		holders = append(holders, l.begin(l.Clients[0]))
		for some := range slices.Chunk(taken[1:], 100) { // and one has all the rest
			l.await(nil, l.lock(holders[100], 0, keyspace.Exclusive, some...))
		}
		settlement, held := l.waiter()
		var call *outcome
		meter.Exempt(func() { call = l.lock(settlement, 0, keyspace.Exclusive, keys...) }) // its caller sorts and packs them
		l.run(time.Second)
		var releases []*outcome
		for _, t := range holders[:50] {
			releases = append(releases, l.release(t))
		}
		l.await(nil, releases...)
		for _, t := range holders[50:] {
			l.await(deadlock.Err, l.lock(t, 1, keyspace.Exclusive, held))
			l.await(nil, l.release(t))
		}
		l.await(nil, call)
	})
}

// Each candidate lies under all the readers' ranges, which are held, or else awaited behind a writer.
func TestLargeLockAvailableUnderManyReadersRanges(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		runLarge(t, 2, 2, 10_000, func(l *large) {
			candidates := l.scattered(1500)
			if awaited {
				l.await(nil, l.lock(l.begin(l.Clients[0]), 0, keyspace.Exclusive, l.scattered(1)...))
			}
			for range 1000 {
				c := new(holder.Call)
				l.start(l.begin(l.Clients[0]), c, c.SetTable(l.Shards, 0, keyspace.Shared))
			}
			l.run(time.Second)
			c := new(holder.Call)
			l.await(nil, l.start(l.begin(l.Clients[1]), c, c.SetAvailable(l.Shards, 0, keyspace.Exclusive, 10, candidates)))
			if !awaited { // and a caller with too many keys for them to be searched one by one
				reader := l.begin(l.Clients[1])
				l.await(nil, l.lock(reader, 0, keyspace.Shared, l.scattered(100)...))
				l.await(nil, l.start(reader, c, c.SetAvailable(l.Shards, 0, keyspace.Exclusive, 10, candidates[:300])))
			}
		})
	}
}

func TestLargeLockAvailableLooksAtNoMoreCandidatesThanItNeeds(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		candidates, caller, c := l.scattered(100), l.begin(l.Clients[1]), new(holder.Call)
		l.holders(2000, keyspace.Shared, func() []keyspace.Key { return candidates })
		l.await(nil, l.lock(caller, 0, keyspace.Shared, l.scattered(100)...))
		l.await(nil, l.start(caller, c, c.SetAvailable(l.Shards, 0, keyspace.Shared, 1, candidates)))
	})
}

func TestLargeCallerThatDoesNotWaitMeetsFewReadersOfTakenKeys(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		taken, caller := l.scattered(100), l.begin(l.Clients[1])
		l.holders(2000, keyspace.Shared, func() []keyspace.Key { return taken })
		l.await(nil, l.lock(caller, 0, keyspace.Shared, l.scattered(100)...))
		available, try := new(holder.Call), new(holder.Call)
		l.await(nil, l.start(caller, available, available.SetAvailable(l.Shards, 0, keyspace.Exclusive, 1, taken)))
		l.await(holder.ErrConflict, l.start(caller, try, try.SetLock(l.Shards, 0, keyspace.Exclusive, true, taken)))
		for range 2 { // and it still finds its own among them
			c := new(holder.Call)
			l.await(nil, l.start(caller, c, c.SetLock(l.Shards, 0, keyspace.Shared, true, taken)))
			wantReport(t, "a call for the readers' keys", c.Grant(0), 200)
		}
	})
}

func TestLargeCallerThatGivesKeysBackMeetsFewOfTheirReaders(t *testing.T) {
	for _, unlocks := range []bool{false, true} {
		runLarge(t, 2, 2, 10_000, func(l *large) {
			read, own, caller := l.scattered(100), l.scattered(100), l.begin(l.Clients[1])
			l.holders(2000, keyspace.Shared, func() []keyspace.Key { return read })
			l.await(nil, l.lock(caller, 0, keyspace.Shared, own...))
			l.await(nil, l.lock(caller, 0, keyspace.Exclusive, own[0])) // with a key in two records, a rollback must look keys up
			level, giveBack, after := caller.Savepoint(), new(holder.Call), new(holder.Call)
			l.await(nil, l.lock(caller, 0, keyspace.Shared, read...))
			if giveBack.SetRollback(level); unlocks {
				must(0, giveBack.SetUnlock(l.Shards, 0, level, read))
			}
			l.await(nil, l.start(caller, giveBack, nil))
			l.await(nil, l.start(caller, after, after.SetLock(l.Shards, 0, keyspace.Shared, false, own[:1])))
			wantReport(t, "the next call", after.Grant(0), 100)
		})
	}
}

// Both have read a row, and one waits to write it together with a batch. The other passes it, at every key of that batch.
// These calls are larger than the others here, so that a step which grows with the square of one passes the bound.
func TestLargeBatchPassesAWaiterForTheSameKeys(t *testing.T) {
	for _, skipLocked := range []bool{false, true} {
		runLarge(t, 2, 2, 10_000, func(l *large) {
			first, second, batch := l.begin(l.Clients[0]), l.begin(l.Clients[1]), l.scattered(250)
			read := []keyspace.Key{keyspace.Int(-1)}
			for i := range int64(100) {
				read = append(read, keyspace.Int(1<<41+i))
			}
			l.await(nil, l.lock(first, 0, keyspace.Shared, read...), l.lock(second, 0, keyspace.Shared, read[1]))
			upgrade := l.lock(second, 0, keyspace.Exclusive, append(slices.Clone(batch), read[1])...)
			l.run(5 * time.Millisecond)
			if c := new(holder.Call); skipLocked {
				l.await(nil, l.start(first, c, c.SetAvailable(l.Shards, 0, keyspace.Exclusive, len(batch), batch)))
			} else {
				l.await(nil, l.lock(first, 0, keyspace.Exclusive, batch...))
			}
			l.await(nil, l.release(first), upgrade)
		})
	}
}

func TestLargeCrowdWaitsBehindARange(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		settlement, _ := l.waiter()
		c := new(holder.Call)
		l.await(nil, l.start(settlement, c, c.SetRange(l.Shards, 0, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1<<40))))
		var waiters []*outcome
		for range 50_000 {
			waiters = append(waiters, l.lock(l.begin(l.Clients[0]), 0, keyspace.Exclusive, l.scattered(1)...))
		}
		l.run(2 * time.Second)
		l.await(nil, l.release(settlement))
		l.await(nil, waiters...)
	})
}

// TestABreakUnderManyTransactionsIsAShortStep, in package sim, runs this.
func TestAClientOfManyHoldersLosesItsConnection(t *testing.T) {
	runLarge(t, 2, 1, 10_000, func(l *large) {
		holders := l.holders(50_000, keyspace.Exclusive, func() []keyspace.Key { return l.scattered(1) })
		for range 10 { // each picks a connection at random
			l.Cut(0)
		}
		l.await(nil, l.release(holders[0]))
	})
}

func TestLargeManyCallsAwaitManyReaders(t *testing.T) {
	for _, alike := range []bool{true, false} {
		runLarge(t, 2, 2, 10_000, func(l *large) {
			row := l.scattered(1)
			readers := l.holders(2000, keyspace.Shared, func() []keyspace.Key { return row })
			w, held := l.waiter()
			for range 2000 {
				if alike {
					l.lock(w, 0, keyspace.Exclusive, row...)
				} else {
					l.lock(w, 0, keyspace.Exclusive, row[0], l.scattered(1)[0])
				}
			}
			l.wantCyclesBroken(readers, held)
		})
	}
}

// All but the oldest are victims, and it is granted.
func TestLargeCrowdOfReadersUpgrades(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		row, victims := l.scattered(1), []*outcome{}
		readers := l.holders(2000, keyspace.Shared, func() []keyspace.Key { return row })
		oldest := l.lock(readers[0], 0, keyspace.Exclusive, row...)
		for _, r := range readers[1:] {
			victims = append(victims, l.lock(r, 0, keyspace.Exclusive, row...))
		}
		l.await(deadlock.Err, victims...)
		l.await(nil, oldest)
	})
}

// Each reserves the range, and each later one searches among those reservations.
func TestLargeTransactionAwaitsOneRangeInManyCalls(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		row := l.scattered(1)
		l.holders(1, keyspace.Exclusive, func() []keyspace.Key { return row })
		w, _ := l.waiter()
		for range 60 {
			for range 1000 {
				c := new(holder.Call)
				l.start(w, c, c.SetRange(l.Shards, 0, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1<<40)))
			}
			l.run(20 * time.Millisecond)
		}
		l.await(nil, l.release(w))
	})
}

func TestLargeTransactionInManyTablesWithdraws(t *testing.T) {
	runLarge(t, 25, 2, 10_000, func(l *large) {
		row := l.scattered(1)
		l.holders(1, keyspace.Exclusive, func() []keyspace.Key { return row })
		w, _ := l.waiter()
		for first := 0; first < 100_000; first += 1000 {
			var calls []*outcome
			for table := range 1000 {
				calls = append(calls, l.lock(w, keyspace.Table(2+first+table), keyspace.Exclusive, row...))
			}
			l.await(nil, calls...)
		}
		var calls []*outcome
		for range 64 {
			c := new(holder.Call)
			calls = append(calls, l.start(w, c, c.SetLock(l.Shards, 0, keyspace.Exclusive, false, row)))
			w.client.After(100*time.Millisecond, func() { w.client.Holder.Withdraw(c, w.client.Clock()) })
		}
		l.await(holder.ErrWithdrawn, calls...)
		l.await(nil, l.release(w))
	})
}

// manyCalls has w wait in table 0 with 50,000 calls, each for a key of one other transaction.
func (l *large) manyCalls(w *txn) (blocker *txn, calls []*outcome) {
	blocker = l.begin(l.Clients[0])
	for range 500 {
		keys := l.scattered(100)
		l.await(nil, l.lock(blocker, 0, keyspace.Exclusive, keys...))
		for _, k := range keys {
			calls = append(calls, l.lock(w, 0, keyspace.Exclusive, k))
		}
	}
	l.run(time.Second)
	return blocker, calls
}

func TestLargeReleaseOfManyCalls(t *testing.T) {
	runLarge(t, 2, 2, 100_000, func(l *large) {
		w, _ := l.waiter()
		l.await(nil, l.lock(w, 0, keyspace.Exclusive, keyspace.Int(-1)))
		_, calls := l.manyCalls(w)
		l.await(nil, l.release(w))
		c := new(holder.Call)
		l.await(nil, l.start(l.begin(l.Clients[0]), c, c.SetLock(l.Shards, 0, keyspace.Exclusive, true, []keyspace.Key{keyspace.Int(-1)})))
		l.await(holder.ErrInvalid, calls...)
	})
}

func TestLargeClientDiesWithManyCalls(t *testing.T) {
	runLarge(t, 2, 2, 100_000, func(l *large) {
		w, _ := l.waiter()
		l.await(nil, l.lock(w, 0, keyspace.Exclusive, keyspace.Int(-1)))
		l.manyCalls(w)
		w.client.Dead = true
		l.await(nil, l.lock(l.begin(l.Clients[0]), 0, keyspace.Exclusive, keyspace.Int(-1)))
	})
}

func TestLargeVictimHasManyCalls(t *testing.T) {
	runLarge(t, 2, 2, 100_000, func(l *large) {
		w, held := l.waiter()
		w.Priority = -1
		blocker, calls := l.manyCalls(w)
		closing := l.lock(blocker, 1, keyspace.Exclusive, held)
		l.await(deadlock.Err, calls...)
		l.await(nil, closing)
	})
}

// A rollback that frees little must not look at all the rest, since a client can ask for it again and again.
func TestLargeTransactionRollsBackLittle(t *testing.T) {
	runLarge(t, 2, 1, 10_000, func(l *large) {
		w := l.begin(l.Clients[0])
		for range 1000 {
			w.Savepoint()
			var calls []*outcome
			for table := range keyspace.Table(50) {
				calls = append(calls, l.lock(w, 2*table, keyspace.Shared, l.scattered(1)...))
			}
			l.await(nil, calls...)
		}
		rollback := new(holder.Call)
		rollback.SetRollback(w.Savepoint())
		l.await(nil, l.lock(w, 0, keyspace.Shared, l.scattered(1)...))
		l.await(nil, l.start(w, rollback, nil))
	})
}

// manyLocks has w take 200,000 locks in shard 0, each under a savepoint of its own. Every other one upgrades the one before.
func (l *large) manyLocks(w *txn) (some keyspace.Key) {
	for range 1000 {
		var calls []*outcome
		for table := range keyspace.Table(100) {
			some = l.scattered(1)[0]
			for _, mode := range []keyspace.Mode{keyspace.Shared, keyspace.Exclusive} {
				w.client.After(0, func() { w.Savepoint() })
				calls = append(calls, l.lock(w, 2*(table%2), mode, some))
			}
		}
		l.await(nil, calls...)
	}
	return some
}

// A call that follows the rollback at once must keep its lock, although it asks for a key that is about to be freed.
func TestLargeRollback(t *testing.T) {
	runLarge(t, 2, 2, 100_000, func(l *large) {
		w, rollback := l.begin(l.Clients[0]), new(holder.Call)
		rollback.SetRollback(w.Savepoint())
		l.await(nil, l.lock(w, 0, keyspace.Exclusive, keyspace.Int(-1)))
		last := l.manyLocks(w)
		waiter := l.lock(l.begin(l.Clients[1]), 0, keyspace.Exclusive, keyspace.Int(-1))
		rolledBack := l.start(w, rollback, nil)
		l.run(10 * time.Microsecond)
		l.await(nil, rolledBack, l.lock(w, 2, keyspace.Exclusive, last), waiter)
		c := new(holder.Call)
		l.await(holder.ErrConflict, l.start(l.begin(l.Clients[1]), c, c.SetLock(l.Shards, 2, keyspace.Shared, true, []keyspace.Key{last})))
	})
}

// Its holder turns long, runs again and is released, and each time those who wait for it are woken.
func TestLargeHolderIsAwaited(t *testing.T) {
	runLarge(t, 2, 2, 100_000, func(l *large) {
		w := l.begin(l.Clients[0])
		last := l.manyLocks(w)
		waiters := []*outcome{l.lock(l.begin(l.Clients[1]), 2, keyspace.Shared, last), l.lock(l.begin(l.Clients[1]), 2, keyspace.Shared, last)}
		blocker, held := l.waiter()
		l.run(time.Second)
		blocked := l.lock(w, 1, keyspace.Exclusive, held)
		l.run(10 * time.Millisecond)
		l.await(nil, l.release(blocker), blocked)
		l.run(time.Second)
		l.await(nil, l.release(w))
		l.await(nil, waiters...)
	})
}

// A scan under READ COMMITTED locks every row that it reads, and then gives back those that did not match.
// A call's own keys are freed in one step, as they are granted, so no step may grow with what the transaction holds.
func TestLargeUnlock(t *testing.T) {
	const rows, matched = 500_000, 100
	runLarge(t, 2, 2, rows, func(l *large) {
		w, keys := l.begin(l.Clients[0]), l.scattered(rows)
		level := w.Savepoint()
		for batch := range slices.Chunk(keys, 100) {
			l.await(nil, l.lock(w, 0, keyspace.Exclusive, batch...))
		}
		var freed []*outcome
		for i := matched; i < rows; i += 50 {
			freed = append(freed, l.lock(l.begin(l.Clients[1]), 0, keyspace.Exclusive, keys[i]))
		}
		kept := l.lock(l.begin(l.Clients[1]), 0, keyspace.Exclusive, keys[0])
		l.run(time.Second)
		for batch := range slices.Chunk(keys[matched:], 100) {
			c := new(holder.Call)
			l.await(nil, l.start(w, c, c.SetUnlock(l.Shards, 0, level, batch)))
		}
		l.await(nil, freed...)
		if kept.ended {
			t.Errorf("a key that was not unlocked was granted, or refused: %v", kept.err)
		}
	})
}

func TestLargeClientDies(t *testing.T) {
	runLarge(t, 2, 2, 10_000, func(l *large) {
		first := l.scattered(1)
		l.holders(1, keyspace.Exclusive, func() []keyspace.Key { return first })
		l.manyHolders()
		w, _ := l.waiter()
		l.Clients[0].Dead = true
		l.await(nil, l.lock(w, 0, keyspace.Exclusive, first...))
	})
}

// The move of a large shard outlasts any lease. Nobody is aborted, in that shard or in the others of either node.
func TestLargeShardMoves(t *testing.T) {
	runLarge(t, 4, 50, 10_000, func(l *large) {
		var all []*txn
		for _, c := range l.Clients {
			var calls []*outcome
			for i := range 2000 {
				all = append(all, l.begin(c))
				table := keyspace.Table(0)
				if i < 4 {
					table = keyspace.Table(i)
				}
				calls = append(calls, l.lock(all[len(all)-1], table, keyspace.Exclusive, l.scattered(5)...))
			}
			l.await(nil, calls...)
		}
		from := l.etcd.shards[0].owner.node
		to := l.Nodes[1-slices.Index(l.Nodes, from)]
		began, last := l.Now, l.Now
		l.MoveSlowly(4*time.Second, 0, to, func(_, _ *Node) { last = l.Now })
		l.run(6 * time.Second)
		if l.etcd.shards[0].owner.node != to || from.epochs[0] != 0 || last-began < 3*time.Second {
			t.Fatalf("the shard has not moved, or not slowly: the last step came after %v", last-began)
		}
		for _, txn := range all {
			if !txn.Trusted(txn.client.Clock()) {
				t.Fatalf("a transaction has lost its locks: %v", txn.Cause())
			}
		}
	})
}

func TestLargeFailoverBeforeManyClients(t *testing.T) {
	runLarge(t, keyspace.MaxShards, 400, 10_000, func(l *large) {
		lockInBoth := func() (calls []*outcome) {
			for _, c := range l.Clients {
				for table := range keyspace.Table(2) {
					calls = append(calls, l.lock(l.begin(c), table, keyspace.Shared, keyspace.Int(0)))
				}
			}
			return calls
		}
		l.await(nil, lockInBoth()...)
		l.Nodes[0].Dead = true
		l.run(4 * time.Second)
		l.await(nil, lockInBoth()...)
	})
}

func TestLargeSettlementStaysExact(t *testing.T) {
	runLarge(t, 2, 2, 1_000_000, func(l *large) {
		settlement, _ := l.waiter()
		var waiters []*outcome
		for range 5000 {
			keys := l.scattered(100)
			l.await(nil, l.lock(settlement, 0, keyspace.Exclusive, keys...))
			for _, k := range keys[:1] {
				waiters = append(waiters, l.lock(l.begin(l.Clients[0]), 0, keyspace.Exclusive, append(l.scattered(7), k)...))
			}
		}
		l.run(time.Second)
		l.await(nil, l.release(settlement))
		l.await(nil, waiters...)
	})
}

// It takes one round trip: counting the keys would take thousands.
func TestLargeCallIsRefused(t *testing.T) {
	runLarge(t, 64, 1, 10_000, func(l *large) {
		keys := make([]keyspace.Key, 100_000)
		for i := range keys {
			keys[i] = keyspace.Bytes(fmt.Appendf(nil, "%-1024d", i))
		}
		began := l.Now
		l.await(holder.ErrLimit, l.lock(l.begin(l.Clients[0]), keyspace.Sharded(1), keyspace.Shared, keys...))
		if l.Now-began > 50*time.Millisecond {
			t.Errorf("it took %v", l.Now-began)
		}
	})
}

// The client must find a transaction's branch in a shard, and the request that an answer is for, without going through them all.
func TestLargeTableLockSpansManyShards(t *testing.T) {
	runLarge(t, 512, 1, 10_000, func(l *large) {
		w, c := l.begin(l.Clients[0]), new(holder.Call)
		l.await(nil, l.start(w, c, c.SetTable(l.Shards, keyspace.Sharded(1), keyspace.Exclusive)))
	})
}

// Half of the shards go away in one tick, and come back in another. One transaction is in doubt in them all, and one has a call out.
func TestLargeStallUnderTableLocksOfManyShards(t *testing.T) {
	runLarge(t, 384, 1, 10_000, func(l *large) {
		lockTable := func(table uint64) *outcome {
			c := new(holder.Call)
			return l.start(l.begin(l.Clients[0]), c, c.SetTable(l.Shards, keyspace.Sharded(table), keyspace.Exclusive))
		}
		l.await(nil, lockTable(1))
		l.Partition(l.Clients[0].Host, l.Nodes[1].Host, 600*time.Millisecond)
		l.await(nil, lockTable(2))
	})
}
