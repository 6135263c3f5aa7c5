package traffic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A scene is a script with one right outcome. Every client plays each again and again, on tables of its own, among
// the load and the faults. Its calls go into the history like any others, and so does its outcome.
type scene struct {
	name string
	play func(*stage)
}

// A stage is one playing of a scene.
type stage struct {
	*auditor
	dice  *rand.Rand
	table keyspace.Table // the first of its tables
	cast  []*history.Txn
}

// An expectation holds always, or only while messages arrive in time. A fault excuses only the second kind.
type expectation bool

const (
	always expectation = false
	timely expectation = true
)

// queued is when a call is taken to have reached its owner. Only timely expectations rely on that.
const queued = 250 * ms

// A mishap ends a scene, as a panic.
type mishap struct {
	expectation
	what string
}

func (a *auditor) play(sc scene, dice *rand.Rand) {
	s, began := &stage{auditor: a, dice: dice, table: keyspace.Table(1<<20 + dice.Uint64N(1<<50))}, clock.Now()
	defer func() {
		e := history.Event{Kind: history.Played, Note: sc.name}
		if p := recover(); p != nil {
			m := p.(mishap)
			// A member that lost its locks changes the right outcome. Whether it should have is judged from the history.
			e.Details = &history.Details{Error: fmt.Sprintf("at table %v: %s", s.table, m.what), Slow: m.expectation == timely || s.lostMember()}
		}
		a.out.AddSince(&e, began)
		for _, t := range s.cast {
			release(t)
		}
	}()
	sc.play(s)
}

func (s *stage) lostMember() (lost bool) {
	for _, t := range s.cast {
		err := t.Err()
		if err == nil {
			err = validate(t).err
		}
		released := history.OutcomeOf(err) == history.Invalid
		lost = lost || err != nil && !released || release(t).Outcome == history.Aborted
	}
	return lost
}

func (s *stage) enter() *history.Txn { return s.enterWith(history.Options{}) }

func (s *stage) enterWith(o history.Options) *history.Txn {
	s.cast = append(s.cast, s.BeginWith(o))
	return s.cast[len(s.cast)-1]
}

func (s *stage) expect(e expectation, ok bool, format string, args ...any) {
	if !ok {
		panic(mishap{e, fmt.Sprintf(format, args...)})
	}
}

// want expects a call's outcome. Any call may be aborted, refused or time out under a fault.
func (s *stage) want(e expectation, r result, outcome history.Outcome) result {
	if r.Outcome == history.Aborted || r.Outcome == history.Unavailable || r.Outcome == history.Timeout {
		e = timely
	}
	s.expect(e, r.Outcome == outcome, "wanted %v, and got %v", outcome, r)
	return r
}

// must expects that a call succeeded.
func (s *stage) must(r result) result { return s.want(always, r, history.OK) }

// lock has t take keys of the scene's first table, exclusive.
func (s *stage) lock(t *history.Txn, keys keySet) result {
	return s.must(ask(t, exclusive(s.table, keys)))
}

// probe expects a newcomer that wants the first table's keys in that mode to find each of some taken, and all of others free.
func (s *stage) probe(e expectation, mode keyspace.Mode, taken, free keySet) {
	try := func(keys keySet, outcome history.Outcome) {
		t := s.enter()
		s.want(e, ask(t, lock(s.table, mode, keys).noWait()), outcome)
		s.want(e, release(t), history.OK)
	}
	for ; taken != 0; taken &= taken - 1 {
		try(taken&-taken, history.Conflict)
	}
	if free != 0 {
		try(free, history.OK)
	}
}

// stillWaiting expects that a call has not returned after a while.
func (s *stage) stillWaiting(call chan result, what string) {
	select {
	case r := <-call:
		s.expect(timely, false, "%s: %v", what, r)
	case <-time.After(2 * queued):
	}
}

// keysOrRange returns c, or the same as a range.
func (s *stage) keysOrRange(c call) call {
	if s.dice.IntN(2) == 0 {
		return c
	}
	return c.asRange()
}
