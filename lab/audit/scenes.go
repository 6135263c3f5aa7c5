//go:build unix

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rowlock"
)

// A scene is a script with one right outcome. Every client plays each again and again, on tables of its own, among
// the load and the faults. Its calls go into the record like any others.
type scene struct {
	name string
	play func(*stage)
}

var scenes = []scene{
	{"coarsening", coarsening}, {"outside", outside}, {"savepoint", savepoint}, {"skip locked", skipLocked},
	{"upgrade", upgrade}, {"withdrawal", withdrawal}, {"release", release}, {"starvation", starvation},
	{"victim", victim}, {"grace", grace}, {"kill", kill}, {"lease", lease}, {"passing", passing}, {"yielding", yielding},
}

type stage struct {
	*client
	dice  *rand.Rand
	table rowlock.Table
	cast  []*txn
}

// A mishap ends a scene. One that is a matter of time can be excused by a fault or a stall, and the others never.
type mishap struct{ kind, note string }

const (
	ms     = time.Millisecond
	queued = 250 * ms // a call is taken to have reached its owner by then, which only timely expectations rely on
)

func (c *client) play(sc scene, dice *rand.Rand) {
	s, e := &stage{client: c, dice: dice, table: rowlock.Table(1<<20 + dice.Uint64N(1<<50))}, &event{Op: "scene " + sc.name, From: now()}
	defer func() {
		if p := recover(); p != nil {
			e.Err, e.Note, e.Table = p.(mishap).kind, p.(mishap).note, s.table
		}
		e.To = now()
		for _, t := range s.cast {
			// A member that lost its locks changes the right outcome. Whether it should have is judged from the record.
			if e.Err == "wrong" && t.real.Err() != nil && kindOf(t.real.Err()) != "other" || e.Err == "wrong" && t.real.Err() == nil && t.validate().Err != "" {
				e.Err = "timely"
			}
			if t.release(long).Err == "aborted" && e.Err == "wrong" {
				e.Err = "timely"
			}
		}
		c.write(e)
	}()
	sc.play(s)
}

func (s *stage) enter(options ...rowlock.TxnOption) *txn {
	s.cast = append(s.cast, s.begin(options...))
	return s.cast[len(s.cast)-1]
}

func (s *stage) expect(kind string, ok bool, format string, args ...any) {
	if !ok {
		panic(mishap{kind, fmt.Sprintf(format, args...)})
	}
}

// want expects a call's outcome.
func (s *stage) want(kind string, e *event, err string) *event {
	if e.Err == "aborted" || e.Err == "unavailable" || e.Err == "timeout" {
		kind = "timely"
	}
	s.expect(kind, e.Err == err, "wanted %q of %+v", err, *e)
	return e
}

func (s *stage) lock(t *txn, x bool, k keys) *event {
	return s.want("wrong", t.ask("lock", s.table, x, k, long), "")
}

func (s *stage) later(t *txn, op string, table rowlock.Table, x bool, k keys, timeout time.Duration) chan *event {
	outcome := make(chan *event, 1)
	go func() { outcome <- t.ask(op, table, x, k, timeout) }()
	return outcome
}

// probe expects a newcomer to find each of the keys taken, and all of those free.
func (s *stage) probe(kind string, x bool, taken, free keys) {
	for k := taken; k != 0; k &= k - 1 {
		t := s.enter()
		s.want(kind, t.ask("try", s.table, x, of(k.first()), long), "conflict")
		s.want(kind, t.release(long), "")
	}
	if free != 0 {
		t := s.enter()
		s.want(kind, t.ask("try", s.table, x, free, long), "")
		s.want(kind, t.release(long), "")
	}
}

// Rules 6, 7 and 9.
func coarsening(s *stage) {
	a := s.enter()
	s.lock(a, false, of(2))
	s.lock(a, true, of(10, 12, 14, 16))
	e := s.lock(a, true, of(16, 18, 20, 22))
	s.expect("wrong", e.Entries == budget && e.Ranges == nil, "the budget is not exact: %+v", *e)
	s.probe("wrong", true, of(2, 10), of(11, 21))
	s.want("wrong", s.enter().ask("lock", s.table, false, span(40, 40+budget), long), "limit")
	e = s.lock(a, true, of(30))
	s.expect("wrong", slices.Equal(e.Ranges, []keys{span(10, 30)}) && e.Entries == 3, "not the smallest cover: %+v", *e)
	s.expect("wrong", s.lock(a, true, of(11, 13)).Entries == 3 && s.lock(a, true, of(50)).Entries == 4, "later keys are miscounted")
	s.probe("wrong", true, of(11, 29, 50), of(3, 9, 31, 40, 49))
}

// Rules 8 and 10: a replacement waits for a gap while its transaction gains a key, and blocks nobody outside.
// Behind an idle holder, both calls leave their other keys alone anyway. Only once three more have followed
// does the replacement reserve its whole range, and then nothing but rule 10 keeps key 40 free.
func outside(s *stage) {
	a, gap, third := s.enter(), s.enter(), s.enter()
	s.lock(a, true, span(10, 16))
	s.lock(gap, true, of(20))
	cover := s.later(a, "lock", s.table, true, of(29, 30), long)
	time.Sleep(queued)
	behind := s.later(third, "lock", s.table, true, span(20, 23)|of(40), long)
	time.Sleep(queued)
	for key := 21; key <= 23; key++ {
		s.probe("timely", true, 0, of(9, 25, 31, 40))
		next := s.enter()
		s.lock(next, true, of(key))
		s.want("wrong", gap.release(long), "")
		gap = next
		time.Sleep(queued)
	}
	s.probe("timely", true, of(25), of(9, 31, 40))
	s.lock(a, true, of(5))
	s.want("wrong", gap.release(long), "")
	s.want("timely", <-cover, "")
	s.probe("timely", true, of(5, 20, 30), of(4, 31, 40))
	s.want("wrong", a.release(long), "")
	s.want("wrong", <-behind, "")
}

func savepoint(s *stage) {
	a := s.enter()
	s.lock(a, false, of(1))
	s.lock(a, true, of(10))
	rollBack := a.savepoint()
	s.lock(a, true, of(1, 10, 12))
	s.want("wrong", a.ask("range", s.table, true, span(8, 15), long), "")
	s.want("wrong", rollBack(), "")
	s.probe("wrong", false, of(10), of(1, 8, 12))
	s.probe("wrong", true, of(1), 0)
	s.lock(a, true, span(20, 20+budget))
	s.want("wrong", rollBack(), "")
	s.probe("wrong", true, of(1, 10, 15, 28), of(9, 29))
}

func skipLocked(s *stage) {
	if s.dice.IntN(2) == 0 {
		s.table = rowlock.Sharded(uint64(s.table))
	}
	s.lock(s.enter(), true, of(1, 3))
	e := s.want("wrong", s.enter().ask("available", s.table, true, span(0, 7), long), "")
	s.expect("wrong", e.Got == of(0, 2, 4), "not the first three that are free: %+v", *e)
	s.probe("wrong", true, of(0, 4), span(5, 7))
}

// Rules 1 and 2.
func upgrade(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, false, of(1))
	s.lock(b, false, of(1))
	s.want("wrong", a.ask("try", s.table, true, of(0, 1, 2), long), "conflict")
	s.probe("wrong", true, 0, of(0, 2))
	s.want("wrong", b.release(long), "")
	s.lock(a, true, of(1))
	s.lock(a, false, of(1))
	s.probe("wrong", false, of(1), 0)
}

// Rules 5 and 8.
func withdrawal(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, true, span(10, 17))
	s.lock(b, true, of(20))
	e := s.want("wrong", a.ask("lock", s.table, true, of(30), 100*ms), "timeout")
	s.expect("timely", e.To-e.From < 600*ms, "not prompt: %+v", *e)
	s.want("wrong", b.release(long), "")
	s.probe("timely", true, of(10, 17), of(18, 20, 30))
	s.want("wrong", a.validate(), "")
}

// Rule 16: with calls still under way, and after a Release that timed out.
func release(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, true, of(1))
	s.lock(b, true, of(2))
	s.probe("wrong", true, of(1), 0)
	waiting, racing := s.later(a, "lock", s.table, true, of(2), long), s.later(a, "lock", s.table, true, of(3), long)
	time.Sleep(time.Duration(s.dice.IntN(300)) * time.Microsecond)
	a.release(time.Microsecond)
	s.want("wrong", a.release(long), "")
	b.release(time.Microsecond)
	s.probe("wrong", true, 0, of(1, 3))
	s.lock(s.enter(), true, of(2))
	s.expect("wrong", (<-waiting).Err != "", "granted after its release")
	<-racing
}

// Rule 4: readers overlap so that the keys are never all free.
func starvation(s *stage) {
	done := make(chan struct{})
	defer close(done)
	for i := range 6 {
		go func() {
			for {
				t := s.begin()
				t.ask("lock", s.table, false, of(i%3), long)
				time.Sleep(time.Duration(40+7*i) * ms)
				t.release(long)
				select {
				case <-done:
					return
				default:
				}
			}
		}()
	}
	time.Sleep(100 * ms)
	e := <-s.later(s.enter(), []string{"lock", "range"}[s.dice.IntN(2)], s.table, true, span(0, 2), 2*time.Second)
	s.expect("timely", e.Err == "" && e.To-e.From < time.Second, "starved: %+v", *e)
}

// Rules 12 to 14: a ring over several shards loses just its weakest member.
func victim(s *stage) {
	n, weakest, least := 2+s.dice.IntN(6), 0, 1<<30
	for i := range n {
		priority, count := s.dice.IntN(2), []int{2, 4, 12, 13}[s.dice.IntN(4)]
		if weight := 100*priority + count; weight <= least {
			weakest, least = i, weight
		}
		if s.recorder.lie == "no-priority" {
			priority = 0
		}
		t := s.enter(rowlock.WithPriority(priority))
		s.want("wrong", t.ask("lock", s.table+rowlock.Table(i), true, span(1, count), long), "")
		time.Sleep(2 * ms)
	}
	outcomes := make([]*event, n)
	done, closed := make(chan bool), now()
	for i, t := range s.cast {
		go func() {
			outcomes[i] = t.ask("lock", s.table+rowlock.Table((i+1)%n), true, of(1), long)
			done <- t.release(long).Err == ""
		}()
	}
	kind := "wrong"
	for range n {
		if !<-done {
			kind = "timely"
		}
	}
	for i, e := range outcomes {
		if e.Err != "" && e.Err != "deadlock" {
			s.want("timely", outcomes[i], "")
		}
	}
	for i, e := range outcomes {
		s.want(kind, e, map[bool]string{true: "deadlock"}[i == weakest])
	}
	s.expect("timely", outcomes[weakest].To-closed < 2*time.Second, "a ring stood %v", outcomes[weakest].To-closed)
}

// Rule 15: a victim that does not release.
func grace(s *stage) {
	a, b := s.enter(rowlock.WithPriority(1)), s.enter()
	s.lock(a, true, of(1))
	s.want("wrong", b.ask("lock", s.table+1, true, of(1), long), "")
	survivor := s.later(a, "lock", s.table+1, true, of(1), long)
	told := s.want("timely", b.ask("lock", s.table, true, of(1), long), "deadlock").To
	kept := s.want("timely", <-survivor, "").To - told
	s.expect("timely", kept > 500*ms && kept <= time.Second, "the victim kept its locks for %v", kept)
}

// An operator's kill: the client is told first and has time to undo, and the locks are gone when the command ends.
func kill(s *stage) {
	a, b := s.enter(), s.enter()
	s.lock(a, true, of(1))
	next, killed := s.later(b, "lock", s.table, true, of(1), long), make(chan error, 1)
	s.write(a.start("kill"))
	go func() { killed <- s.command(nil, "kill", a.real.ID().String(), "--reason", "audited") }()
	last := a.validate()
	for start := now(); last.Err == "" && now()-start < long; last = a.validate() {
		time.Sleep(20 * ms)
	}
	told := now()
	err := <-killed
	s.expect("timely", err == nil, "the command failed: %v", err)
	s.expect("timely", strings.Contains(last.Note, "audited"), "it was not told the reason: %s", last.Note)
	kept := s.want("timely", <-next, "").To - told
	s.expect("timely", kept > 400*ms && kept <= time.Second, "it kept its locks for %v", kept)
	time.Sleep(2 * time.Second)
}

// Rule 17: an idle holder keeps its locks. It is also what most faults find to abort.
func lease(s *stage) {
	a := s.enter()
	s.lock(a, true, of(1))
	for range 30 {
		time.Sleep(100 * ms)
		a.finish(a.start("idle"), nil)
	}
	s.want("wrong", a.validate(), "")
	s.probe("wrong", false, of(1), 0)
}
