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
