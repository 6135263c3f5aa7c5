//go:build unix

package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rowlock"
)

// crowdScenes are played only with --crowds, because they more than double the load.
var crowdScenes = []scene{{"backlog", backlog}, {"upgraders", upgraders}, {"retry", retry}, {"outgrow", outgrow}, {"census", census}}

// Rules 5 and 16 for calls that their client holds back: a burst, then arrivals that go on through any outage.
// Some give up or are released before they are sent. The others are granted, and nothing is left.
func backlog(s *stage) {
	const burst, arrivals = 600, 600
	var all sync.WaitGroup
	failed := make(chan *event, 2*(burst+arrivals))
	for i := range burst + arrivals {
		if i >= burst {
			time.Sleep(5 * ms)
		}
		fate, x, key, soon := s.dice.IntN(8), s.dice.IntN(2) == 0, of(s.dice.IntN(64)), time.Duration(s.dice.IntN(20_000))*time.Microsecond
		all.Go(func() {
			t := s.begin()
			switch fate {
			case 0:
				if e := t.ask("lock", s.table, x, key, soon); e.To-e.From > time.Second {
					failed <- e
				}
			case 1:
				outcome := s.later(t, "lock", s.table, x, key, long)
				time.Sleep(soon)
				t.release(long)
				<-outcome
			default:
				if e := t.ask("lock", s.table, x, key, long); e.Err != "" {
					failed <- e
				}
			}
			if e := t.release(long); e.Err != "" {
				failed <- e
			}
		})
	}
	all.Wait()
	close(failed)
	for e := range failed {
		s.expect("timely", false, "failed or slow: %+v", *e)
	}
	for k := 0; k < 64; k += budget {
		s.probe("wrong", true, 0, span(k, k+budget-1))
	}
}

// run records the attempts of a Run. f returns an attempt's last call.
func (s *stage) run(mayYield bool, f func(*txn) *event) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*long)
	defer cancel()
	var t *txn
	var ending *event
	err := s.conn.Run(ctx, func(_ context.Context, real *rowlock.Txn) error {
		o := terms{MayYield: mayYield}
		if t != nil {
			t.release(long)
			o.RetryOf = t.real.ID().String()
		}
		t = &txn{recorder: s.recorder, real: real, terms: o}
		defer func() { // Run releases next, also if a mishap ends the scene
			ending = t.start("release")
			t.write(ending)
		}()
		e := f(t)
		switch e.Err {
		case "":
			return nil
		case "deadlock":
			return real.Err()
		case "yield":
			return t.yield.Load()
		}
		return fmt.Errorf("%+v", *e)
	}, rowlock.WithYield(mayYield))
	if err == nil {
		t.finish(ending, nil)
	} else if t != nil {
		t.release(long)
	}
	return err
}

// Run gets a crowd through in which any two deadlock, and releases for each.
func upgraders(s *stage) {
	outcomes := make(chan error, 24)
	for range cap(outcomes) {
		go func() {
			outcomes <- s.run(true, func(t *txn) *event {
				if e := t.ask("lock", s.table, false, of(1), long); e.Err != "" {
					return e
				}
				return t.ask("lock", s.table, true, of(1), long)
			})
		}()
	}
	var failure error
	for range cap(outcomes) {
		if err := <-outcomes; err != nil {
			failure = err
		}
	}
	s.expect("timely", failure == nil, "%v", failure)
	s.probe("wrong", true, 0, of(1))
}

// Rule 14: two keys lose to four. The retry ties with the next four, and wins because it is older.
// It may not yield, or a rival that has idled for a moment would end the cycle without a victim.
func retry(s *stage) {
	rivals, attempts := []*txn{s.enter()}, 0
	s.lock(rivals[0], true, span(1, 4))
	err := s.run(false, func(t *txn) *event {
		s.cast = append(s.cast, t)
		s.expect("wrong", attempts < 2, "the retry lost")
		rival, theirs := rivals[attempts], s.table+rowlock.Table(2*attempts)
		if attempts++; attempts == 1 {
			time.Sleep(2 * ms)
			rivals = append(rivals, s.enter())
			s.want("wrong", rivals[1].ask("lock", s.table+2, true, span(1, 4), long), "")
		}
		s.want("wrong", t.ask("lock", theirs+1, true, of(1, 2), long), "")
		outcome := make(chan *event, 1)
		go func() {
			e := rival.ask("lock", theirs+1, true, of(1), long)
			rival.release(long)
			outcome <- e
		}()
		e := t.ask("lock", theirs, true, of(1), long)
		if e.Err != "deadlock" {
			s.want("timely", e, "")
			s.want("timely", <-outcome, "deadlock")
		}
		return e
	})
	s.expect("timely", err == nil && attempts == 2, "%d attempts: %v", attempts, err)
}

// Rule 12: a ring has one victim, although all its members keep gaining keys while that is chosen.
func outgrow(s *stage) {
	n := 2 + s.dice.IntN(3)
	for i := range n {
		s.want("wrong", s.enter().ask("lock", s.table+rowlock.Table(i), true, of(1), long), "")
	}
	outcomes, closed := make(chan *event, n), now()
	for i, t := range s.cast {
		go func() {
			waiting := s.later(t, "lock", s.table+rowlock.Table((i+1)%n), true, of(1), long)
			for k := 0; k < 64 && len(waiting) == 0; k++ {
				t.ask("try", s.table+rowlock.Table(n+i), true, of(k), long)
			}
			e := <-waiting
			if released := t.release(long); released.Err != "" {
				e = released
			}
			outcomes <- e
		}()
	}
	count := map[string]int{}
	for range n {
		count[(<-outcomes).Err]++
	}
	s.expect("timely", count[""]+count["deadlock"] == n, "outcomes: %v", count)
	s.expect("wrong", count["deadlock"] == 1, "outcomes: %v", count)
	s.expect("timely", now()-closed < 2*time.Second, "a ring stood %v", now()-closed)
}

// Rules 6 and 9 on a sharded table: concurrent calls that overlap fit, and one more key changes nothing.
func census(s *stage) {
	s.table = rowlock.Sharded(uint64(s.table))
	a := s.enter()
	var outcomes []chan *event
	for _, k := range []keys{span(0, 5), span(2, 7), span(0, 7)} {
		outcomes = append(outcomes, s.later(a, "lock", s.table, true, k, long))
	}
	for _, outcome := range outcomes {
		s.want("wrong", <-outcome, "")
	}
	s.want("wrong", a.ask("lock", s.table, true, span(7, 8), long), "limit")
	s.lock(a, true, span(0, 7))
	s.probe("wrong", true, of(0, 7), of(8))
}
