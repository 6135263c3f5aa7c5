package lease

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestManyOwnersAskLessOftenAndRideOutTheSameDelay(t *testing.T) {
	const now = clock.Time(time.Hour)
	for owners, every := range map[int]time.Duration{1: Default / 5, 333: Default / 5, 500: 150 * time.Millisecond, 1000: Slowest, 4096: Slowest} {
		var g Grantee
		g.Follow(List{"g", 1}, []string{"a"}, Default)
		g.SetOwners(owners)
		g.Claim(0, 1, false)
		length := time.Duration(g.Ask(false, now).LengthNs)
		if next := g.Due().Sub(now); next != every || length-next != Default*4/5 {
			t.Errorf("one of %d owners asks for %v every %v, want every %v", owners, length, next, every)
		}
	}
}

func TestASettingOfLongOutlastsThePauseThatAStarvedOwnersLeaseDoes(t *testing.T) {
	outlasts := func(setting time.Duration) time.Duration {
		var g Grantee
		g.Follow(List{"g", 1}, []string{"a"}, setting)
		g.Claim(0, 1, false)
		return time.Duration(g.Ask(true, clock.Time(time.Hour)).PatienceNs) - g.Interval()
	}
	if set, taken := outlasts(Long), outlasts(Default); set != taken {
		t.Errorf("it outlasts %v, and the other %v", set, taken)
	}
}
