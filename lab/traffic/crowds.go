package traffic

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// crowdScenes are played only if asked for, because they more than double the load.
var crowdScenes = []scene{
	{"backlog", backlog}, {"upgraders", upgraders}, {"retry", retry}, {"outgrow", outgrow}, {"sharded limit", shardedLimit}, {"sharded range", shardedRange},
	{"given back", givenBack}, {"recall", recall}, {"impatient run", impatientRun},
}

// Rules 5 and 16 for calls that their client holds back: a burst, then arrivals that go on through any outage.
// Some give up or are released before they are sent. The others are granted, and nothing is left.
func backlog(s *stage) {
	const burst, arrivals = 600, 600
	var all sync.WaitGroup
	failed := make(chan result, 2*(burst+arrivals))
	for i := range burst + arrivals {
		if i >= burst {
			time.Sleep(5 * ms)
		}
		fate, c := s.dice.IntN(8), lock(s.table, []keyspace.Mode{writer, reader}[s.dice.IntN(2)], of(s.dice.IntN(64)))
		soon := time.Duration(s.dice.IntN(20_000)) * time.Microsecond
		all.Go(func() {
			t := s.begin()
			switch fate {
			case 0:
				if r := ask(t, c.within(soon)); r.took() > time.Second {
					failed <- r
				}
			case 1:
				outcome := later(t, c)
				time.Sleep(soon)
				release(t)
				<-outcome
			default:
				if r := ask(t, c); r.err != nil {
					failed <- r
				}
			}
			if r := release(t); r.err != nil {
				failed <- r
			}
		})
	}
	all.Wait()
	close(failed)
	for r := range failed {
		s.expect(timely, false, "failed or slow: %v", r)
	}
	for k := 0; k < 64; k += budget {
		s.probe(always, writer, 0, span(k, k+budget-1))
	}
}

func (s *stage) run(mayYield bool, attempt func(*history.Txn) error) error {
	return timed(2*long, func(ctx context.Context) error { return s.RunWith(ctx, attempt, mayYield) }).err
}

// Run gets a crowd through in which any two deadlock, and releases for each.
func upgraders(s *stage) {
	failures := make([]error, 24)
	var all sync.WaitGroup
	for i := range failures {
		all.Go(func() {
			failures[i] = s.run(true, func(t *history.Txn) error {
				if r := ask(t, shared(s.table, of(1))); r.err != nil {
					return r.err
				}
				return ask(t, exclusive(s.table, of(1))).err
			})
		})
	}
	all.Wait()
	s.expect(timely, cmp.Or(failures...) == nil, "%v", cmp.Or(failures...))
	s.probe(always, writer, 0, of(1))
}

// Rule 14: two keys lose to four. The retry ties with the next four, and wins because it is older.
// It may not yield, or a rival that has idled for a moment would end the cycle without a victim.
func retry(s *stage) {
	rivals, attempts := []*history.Txn{s.enter()}, 0
	s.lock(rivals[0], span(1, 4))
	err := s.run(false, func(t *history.Txn) error {
		s.cast = append(s.cast, t)
		s.expect(always, attempts < 2, "the retry lost")
		rival, theirs := rivals[attempts], s.table+keyspace.Table(2*attempts)
		attempts++
		if attempts == 1 {
			time.Sleep(2 * ms)
			rivals = append(rivals, s.enter())
			s.must(ask(rivals[1], exclusive(s.table+2, span(1, 4))))
		}
		s.must(ask(t, exclusive(theirs+1, of(1, 2))))
		outcome := make(chan result, 1)
		go func() {
			r := ask(rival, exclusive(theirs+1, of(1)))
			release(rival)
			outcome <- r
		}()
		r := ask(t, exclusive(theirs, of(1)))
		if r.Outcome != history.Deadlock {
			s.want(timely, r, history.OK)
			s.want(timely, <-outcome, history.Deadlock)
		}
		return r.err
	})
	s.expect(timely, err == nil && attempts == 2, "%d attempts: %v", attempts, err)
}

// Rule 12: a ring has one victim, although all its members keep gaining keys while that is chosen.
func outgrow(s *stage) {
	n := 2 + s.dice.IntN(3)
	for i := range n {
		s.must(ask(s.enter(), exclusive(s.table+keyspace.Table(i), of(1))))
	}
	outcomes, closed := make(chan history.Outcome, n), time.Now()
	for i, t := range s.cast {
		go func() {
			waiting := later(t, exclusive(s.table+keyspace.Table((i+1)%n), of(1)))
			for k := 0; k < 64 && len(waiting) == 0; k++ {
				ask(t, exclusive(s.table+keyspace.Table(n+i), of(k)).noWait())
			}
			r := <-waiting
			outcomes <- cmp.Or(release(t).Outcome, r.Outcome)
		}()
	}
	count := map[history.Outcome]int{}
	for range n {
		count[<-outcomes]++
	}
	s.expect(timely, count[history.OK]+count[history.Deadlock] == n, "outcomes: %v", count)
	s.expect(always, count[history.Deadlock] == 1, "outcomes: %v", count)
	s.expect(timely, time.Since(closed) < 2*time.Second, "a ring stood %v", time.Since(closed))
}

// Rules 6 and 9 on a sharded table: concurrent calls that overlap fit, and one more key changes nothing.
func shardedLimit(s *stage) {
	s.table = keyspace.Sharded(uint64(s.table))
	a := s.enter()
	var calls []chan result
	for _, keys := range []keySet{span(0, 5), span(2, 7), span(0, 7)} {
		calls = append(calls, later(a, exclusive(s.table, keys)))
	}
	for _, call := range calls {
		s.must(<-call)
	}
	s.want(always, ask(a, exclusive(s.table, span(7, 8))), history.Limit)
	s.lock(a, span(0, 7))
	s.probe(always, writer, of(0, 7), of(8))
}

// Rules 6.3 and 10.1 on a sharded table: a range blocks just its own keys, counts as two, and goes with a rollback.
func shardedRange(s *stage) {
	s.table = keyspace.Sharded(uint64(s.table))
	a := s.enter()
	s.lock(a, span(0, budget-3))
	sp := a.Savepoint()
	s.must(ask(a, exclusive(s.table, of(20, 40)).asRange()))
	s.probe(always, reader, of(20, 27, 33, 40), of(19, 41))
	s.want(always, ask(a, exclusive(s.table, of(50))), history.Limit)
	s.must(rollBack(a, sp))
	s.probe(always, writer, of(0), of(20, 27, 33, 40))
	s.lock(a, of(50, 51))
}

// Rule 14.2: the older one has locked more keys, but has given most of them back.
func givenBack(s *stage) {
	older := s.enter()
	s.lock(older, of(1))
	sp := older.Savepoint()
	s.lock(older, span(2, 6))
	s.must(rollBack(older, sp))
	younger := s.enter()
	s.must(ask(younger, exclusive(s.table+1, of(1, 2))))
	survivor := later(younger, exclusive(s.table, of(1)))
	s.want(always, ask(older, exclusive(s.table+1, of(1))), history.Deadlock)
	release(older)
	s.must(<-survivor)
}

// Rules 2.3 and 2.4: a cycle through a part of a waiting call has no victim while its client runs.
func recall(s *stage) {
	spanning, other := s.enter(), s.enter()
	s.must(ask(other, exclusive(s.table+1, of(1))))
	both := make(chan result, 1)
	go func() {
		both <- timed(long, func(ctx context.Context) error {
			request := func(table keyspace.Table) rowlock.Request {
				return rowlock.Request{Table: table, Mode: writer, Keys: of(1).list()}
			}
			_, err := spanning.LockAll(ctx, []rowlock.Request{request(s.table), request(s.table + 1)})
			return err
		})
	}()
	time.Sleep(time.Duration(s.dice.IntN(20)) * ms)
	s.want(timely, ask(other, exclusive(s.table, of(1))), history.OK)
	s.must(release(other))
	s.want(timely, <-both, history.OK)
}

// Rule 23: a Run yields, and its deadline passes while it awaits the obstacle. The end of the audit shows whether it has left anything.
func impatientRun(s *stage) {
	s.lock(s.enter(), of(1))
	ran := make(chan result, 1)
	go func() {
		ran <- timed(4*queued, func(ctx context.Context) error {
			return s.RunWith(ctx, func(t *history.Txn) error {
				if r := ask(t, exclusive(s.table+1, of(1))); r.err != nil {
					return r.err
				}
				return ask(t, exclusive(s.table, of(1)).within(4*queued)).err
			}, true)
		})
	}()
	time.Sleep(queued)
	wanted := ask(s.enter(), exclusive(s.table+1, of(1)))
	r := <-ran
	s.want(timely, wanted, history.OK)
	s.expect(timely, errors.Is(r.err, context.DeadlineExceeded), "Run returned %v", r.err)
}
