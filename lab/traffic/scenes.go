package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
)

var scenes = []scene{
	{"coarsening", coarsening}, {"outside", outside}, {"savepoint", savepoint}, {"skip locked", skipLocked},
	{"upgrade", upgrade}, {"withdrawal", withdrawal}, {"release", releasing}, {"starvation", starvation},
	{"victim", victim}, {"grace", grace}, {"kill", kill}, {"lease", lease}, {"passing", passing}, {"yielding", yielding},
	{"skip locked at the budget", skipLockedAtTheBudget},
}

const (
	budget         = AuditBudget
	reader, writer = keyspace.Shared, keyspace.Exclusive

	// longestGrace is the 0.8 s of rule 15.2, and time for the next in line to hear of its grant.
	longestGrace = 900 * ms
)

// Rules 6, 7 and 9.
func coarsening(s *stage) {
	a := s.enter()
	s.must(ask(a, shared(s.table, of(2))))
	s.lock(a, of(10, 12, 14, 16))
	r := s.lock(a, of(16, 18, 20, 22))
	s.expect(always, r.Entries == budget && r.Ranges == nil, "the budget is not exact: %v", r)
	s.probe(always, writer, of(2, 10), of(11, 21))
	s.want(always, ask(s.enter(), shared(s.table, span(40, 40+budget))), history.Limit)
	r = s.lock(a, of(30))
	s.expect(always, slices.Equal(r.Ranges, []keyspace.Range{*hull(of(10, 30).list())}) && r.Entries == 3, "not the smallest cover: %v", r)
	s.expect(always, s.lock(a, of(11, 13)).Entries == 3 && s.lock(a, of(50)).Entries == 4, "later keys are miscounted")
	s.probe(always, writer, of(11, 29, 50), of(3, 9, 31, 40, 49))
}

// Rules 8 and 10: a replacement waits for a gap while its transaction gains a key, and blocks nobody outside.
// Behind an idle holder, both calls leave their other keys alone anyway. Only once three more have followed
// does the replacement reserve its whole range, and then nothing but rule 10 keeps key 40 free.
func outside(s *stage) {
	a, gap, third := s.enter(), s.enter(), s.enter()
	s.lock(a, span(10, 16))
	s.lock(gap, of(20))
	cover := later(a, exclusive(s.table, of(29, 30)))
	time.Sleep(queued)
	behind := later(third, exclusive(s.table, span(20, 23)|of(40)))
	time.Sleep(queued)
	for key := 21; key <= 23; key++ {
		s.probe(timely, writer, 0, of(9, 25, 31, 40))
		next := s.enter()
		s.lock(next, of(key))
		s.must(release(gap))
		gap = next
		time.Sleep(queued)
	}
	s.probe(timely, writer, of(25), of(9, 31, 40))
	s.lock(a, of(5))
	s.must(release(gap))
	s.want(timely, <-cover, history.OK)
	s.probe(timely, writer, of(5, 20, 30), of(4, 31, 40))
	s.must(release(a))
	s.must(<-behind)
}

// RollbackTo frees later keys, ranges and upgrades, but not a coarsened range.
func savepoint(s *stage) {
	a := s.enter()
	s.must(ask(a, shared(s.table, of(1))))
	s.lock(a, of(10))
	sp := a.Savepoint()
	s.lock(a, of(1, 10, 12))
	s.must(ask(a, exclusive(s.table, of(8, 15)).asRange()))
	s.must(rollBack(a, sp))
	s.probe(always, reader, of(10), of(1, 8, 12))
	s.probe(always, writer, of(1), 0)
	s.lock(a, span(20, 20+budget))
	s.must(rollBack(a, sp))
	s.probe(always, writer, of(1, 10, 15, 28), of(9, 29))
}

// LockAvailable takes the first keys that are free, and no others.
func skipLocked(s *stage) {
	if s.dice.IntN(2) == 0 {
		s.table = keyspace.Sharded(uint64(s.table))
	}
	s.lock(s.enter(), of(1, 3))
	r := s.must(ask(s.enter(), exclusive(s.table, span(0, 7)).available()))
	slices.SortFunc(r.Picked, keyspace.Key.Compare)
	s.expect(always, slices.Equal(r.Picked, of(0, 2, 4).list()), "not the first three that are free: %v", r)
	s.expect(always, !r.Truncated, "it has met no limit, and says that it has: %v", r)
	s.probe(always, writer, of(0, 4), span(5, 7))
}

// A LockAvailable that cannot coarsen takes the keys that fit the budget, and says that it has left others out.
func skipLockedAtTheBudget(s *stage) {
	a := s.enter()
	s.lock(s.enter(), of(20))
	s.lock(a, span(0, budget-2))
	r := s.must(ask(a, exclusive(s.table, span(21, 25)).available()))
	s.expect(always, slices.Equal(r.Picked, of(21).list()) && r.Truncated, "not the one key that fits, or not truncated: %v", r)
	s.probe(always, writer, of(0, 21), span(22, 25))
}

// Rules 1 and 2.
func upgrade(s *stage) {
	a, b := s.enter(), s.enter()
	s.must(ask(a, shared(s.table, of(1))))
	s.must(ask(b, shared(s.table, of(1))))
	s.want(always, ask(a, exclusive(s.table, of(0, 1, 2)).noWait()), history.Conflict)
	s.probe(always, writer, 0, of(0, 2))
	s.must(release(b))
	s.lock(a, of(1))
	s.must(ask(a, shared(s.table, of(1))))
	s.probe(always, reader, of(1), 0)
}

// Rules 5 and 8.
func withdrawal(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, span(10, 17))
	s.lock(b, of(20))
	r := s.want(always, ask(a, exclusive(s.table, of(30)).within(100*ms)), history.Timeout)
	s.expect(timely, r.took() < 600*ms, "not prompt: %v", r)
	s.must(release(b))
	s.probe(timely, writer, of(10, 17), of(18, 20, 30))
	s.must(validate(a))
}

// Rule 16: with calls still under way, and after a Release that timed out.
func releasing(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, of(1))
	s.lock(b, of(2))
	s.probe(always, writer, of(1), 0)
	waiting, racing := later(a, exclusive(s.table, of(2))), later(a, exclusive(s.table, of(3)))
	time.Sleep(time.Duration(s.dice.IntN(300)) * time.Microsecond)
	abandon(a)
	s.must(release(a))
	abandon(b)
	s.probe(always, writer, 0, of(1, 3))
	s.lock(s.enter(), of(2))
	s.expect(always, (<-waiting).err != nil, "granted after its release")
	<-racing
}

// Rule 4: readers overlap so that the keys are never all free.
func starvation(s *stage) {
	var done atomic.Bool
	var readers sync.WaitGroup
	for i := range 6 {
		readers.Go(func() {
			for !done.Load() {
				t := s.begin()
				ask(t, shared(s.table, of(i%3)))
				time.Sleep(time.Duration(40+7*i) * ms)
				release(t)
			}
		})
	}
	time.Sleep(100 * ms)
	t := s.enter()
	r := ask(t, s.keysOrRange(exclusive(s.table, span(0, 2)).within(2*time.Second)))
	done.Store(true)
	release(t)
	readers.Wait()
	s.expect(timely, r.err == nil && r.took() < time.Second, "starved: %v", r)
}

// Rules 12 to 14: a ring over several shards loses just its weakest member.
func victim(s *stage) {
	n, weakest, least := 2+s.dice.IntN(6), 0, 1<<30
	for i := range n {
		priority, count := s.dice.IntN(2), []int{2, 4, 12, 13}[s.dice.IntN(4)]
		if weight := 100*priority + count; weight <= least {
			weakest, least = i, weight
		}
		s.must(ask(s.enterWith(history.Options{Priority: priority}), exclusive(s.table+keyspace.Table(i), span(1, count))))
		time.Sleep(2 * ms)
	}
	results, released, closed := make([]result, n), make(chan bool), time.Now()
	for i, t := range s.cast {
		go func() {
			results[i] = ask(t, exclusive(s.table+keyspace.Table((i+1)%n), of(1)))
			released <- release(t).err == nil
		}()
	}
	choice := always
	for range n {
		if !<-released {
			choice = timely // a member has lost its locks
		}
	}
	for _, r := range results {
		s.expect(timely, r.err == nil || r.Outcome == history.Deadlock, "a member failed with %v", r)
	}
	for i, r := range results {
		s.want(choice, r, map[bool]history.Outcome{true: history.Deadlock, false: history.OK}[i == weakest])
	}
	stood := results[weakest].ended.Sub(closed)
	s.expect(timely, stood < 2*time.Second, "a ring stood %v", stood)
}

// Rule 15: a victim that does not release.
func grace(s *stage) {
	a, b := s.enterWith(history.Options{Priority: 1}), s.enter()
	s.lock(a, of(1))
	s.must(ask(b, exclusive(s.table+1, of(1))))
	survivor := later(a, exclusive(s.table+1, of(1)))
	told := s.want(timely, ask(b, exclusive(s.table, of(1))), history.Deadlock).ended
	kept := s.want(timely, <-survivor, history.OK).ended.Sub(told)
	s.expect(timely, kept > 500*ms && kept <= longestGrace, "the victim kept its locks for %v", kept)
}

// An operator's kill: the client is told first and has time to undo, and the locks are gone when the command ends.
func kill(s *stage) {
	const reason = "audited"
	a, b := s.enter(), s.enter()
	s.lock(a, of(1))
	next, killed := later(b, exclusive(s.table, of(1))), make(chan result, 1)
	a.ExpectKill()
	go func() {
		killed <- timed(30*time.Second, func(ctx context.Context) error {
			k, err := s.admin.Kill(ctx, s.Seeds[rand.IntN(len(s.Seeds))], api.Kill{Txn: a.ID().String(), Reason: reason})
			if err == nil && (len(k.Found) == 0 || len(k.Remaining)+len(k.Unanswered) > 0) {
				return errors.New("it was not found, or may still have locks")
			}
			return err
		})
	}()
	last := validate(a)
	for start := time.Now(); last.err == nil && time.Since(start) < long; last = validate(a) {
		time.Sleep(20 * ms)
	}
	s.want(timely, <-killed, history.OK)
	s.expect(timely, last.err != nil && strings.Contains(last.err.Error(), reason), "it was not told the reason: %v", last)
	kept := s.want(timely, <-next, history.OK).ended.Sub(last.ended)
	s.expect(timely, kept > 400*ms && kept <= longestGrace, "it kept its locks for %v", kept)
	time.Sleep(2 * time.Second)
}

// Rule 17: an idle holder keeps its locks. It is also what most faults find to abort.
func lease(s *stage) {
	a := s.enter()
	s.lock(a, of(1))
	for range 30 {
		time.Sleep(100 * ms)
		a.NoteHeldUntil()
	}
	s.must(validate(a))
	s.probe(always, reader, of(1), 0)
}

// Rule 4: holders go before a newcomer, but only so often.
func passing(s *stage) {
	const holders, rounds, maxPasses = 3, 200, 64
	first, last := s.enter(), s.enter()
	s.lock(first, of(1))
	newcomer := later(last, exclusive(s.table, of(1)))
	time.Sleep(queued)
	var passes atomic.Int64
	var served atomic.Bool
	var all sync.WaitGroup
	for i := range holders {
		all.Go(func() {
			for n := 0; n < rounds && !served.Load(); n++ {
				t := s.begin()
				if granted(t, exclusive(s.table+1, of(i))) && granted(t, exclusive(s.table, of(1))) {
					passes.Add(1)
					time.Sleep(2 * ms)
				}
				release(t)
			}
		})
	}
	time.Sleep(queued)
	release(first)
	r, passed := <-newcomer, passes.Load()
	served.Store(true)
	release(last)
	all.Wait()
	s.want(timely, r, history.OK)
	s.expect(timely, 0 < passed && passed <= maxPasses, "it was passed %d times", passed)
}

// Rules 4 and 22 to 24: a call behind an idle holder leaves its other keys alone, and yields once someone waits for its
// transaction, three times at most. Each retry waits for its obstacle. Some transactions never yield.
func yielding(s *stage) {
	const maxYields, manyKeys = 3, 1000
	o, large := history.Options{Yield: true}, false
	switch s.dice.IntN(6) {
	case 0:
		o.Yield = false
	case 1:
		o.Priority = 1
	case 2:
		large = true
	}
	var idle *history.Txn
	for attempt := 0; ; attempt, s.table = attempt+1, s.table+2 {
		t := s.enterWith(o)
		first := later(t, exclusive(s.table+1, of(1)))
		if idle != nil {
			s.stillWaiting(first, "a retry did not wait for its obstacle")
			s.must(release(idle))
		}
		s.want(timely, <-first, history.OK)
		for i := 0; large && i*64 < manyKeys; i++ {
			s.want(timely, ask(t, exclusive(s.table+keyspace.Table(2+i), span(0, 63))), history.OK)
		}
		idle = s.enter()
		s.lock(idle, of(1))
		stuck := later(t, s.keysOrRange(exclusive(s.table, span(1, 3))))
		s.stillWaiting(stuck, "it held nobody up")
		s.probe(timely, writer, 0, of(2, 3))
		waiter, asked := s.enter(), time.Now()
		heldUp := later(waiter, exclusive(s.table+1, of(1)))
		if !o.Yield || o.Priority > 0 || large || attempt == maxYields {
			s.stillWaiting(stuck, "it may not yield")
			s.must(release(idle))
			s.want(timely, <-stuck, history.OK)
			return
		}
		r := s.want(timely, <-stuck, history.Yield)
		y, _ := errors.AsType[*rowlock.YieldError](r.err)
		s.expect(timely, r.ended.Sub(asked) < time.Second && y.Stuck.Holder == idle.ID() && y.HeldUp.Waiter == waiter.ID(), "late, or to another: %v", r)
		s.probe(timely, writer, 0, of(2, 3))
		s.must(validate(t)) // it has kept its lock
		s.must(release(t))
		s.want(timely, <-heldUp, history.OK)
		o.RetryOf = t
	}
}
