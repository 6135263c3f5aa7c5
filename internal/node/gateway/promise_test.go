package gateway

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

// A renewal has looked at the transaction, and then a grant at an owner with less trust is told first.
func TestATrustThatAGrantHasOvertakenPromisesNoMoreThanThatGrants(t *testing.T) {
	for _, later := range []time.Duration{0, time.Millisecond} {
		now := clock.Now()
		s := &session{gateway: new(Gateway), expires: now.Add(time.Minute)}
		s.holds.Store(true)
		grant := trust{at: now.Add(later), until: now.Add(100 * time.Millisecond)}
		for _, next := range []trust{grant, {at: now, until: now.Add(time.Second)}} {
			if _, _, err := s.promiseOn(next, now, time.Minute); err != nil || s.promised != grant.until {
				t.Errorf("it has promised %v: %v", s.promised.Sub(now), err)
			}
		}
	}
}

// One worker trusts the transaction, and another is granted a lock at an owner with less of its lease left.
func TestAWorkersGrantWaitsForWhatTheOthersWerePromised(t *testing.T) {
	now, team := clock.Now(), new(team)
	member := func(lease time.Duration) *session {
		return &session{gateway: New(Config{Seeds: []string{""}}), team: team, expires: now.Add(lease)}
	}
	team.creator = member(200 * time.Millisecond)
	team.creator.holds.Store(true)
	first, second := member(time.Minute), member(time.Minute)
	if _, _, err := first.promiseOn(trust{at: now, until: now.Add(time.Second)}, now, time.Minute); err != nil || first.promised != team.creator.expires {
		t.Fatalf("a worker is promised %v under its creator's lease of 200 ms: %v", first.promised.Sub(now), err)
	}
	for i, until := range []clock.Time{first.promised - 1, first.promised} {
		if _, covered, _ := second.promiseOn(trust{at: now + 1 + clock.Time(i), until: until}, now, time.Minute); covered != (i == 1) {
			t.Errorf("a grant that is safe for %v more than the other's trust may be told: %v", until.Sub(first.promised), covered)
		}
	}
}
