package holder

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

// exchange sends as many first calls as fit, up to most, and has them read, once a millisecond.
func exchange(w *window, now *clock.Time, length time.Duration, most int, behind bool) {
	for end := now.Add(length); *now < end; {
		for n := 0; n < most && !w.full(); n++ {
			w.sent(*now)
		}
		sent := *now
		*now = now.Add(time.Millisecond)
		w.echoed(sent, behind, *now)
		w.sent(*now) // so that the next round trip has a mark
		w.echoed(sent, behind, *now)
	}
}

func TestTheWindowIgnoresAHiccupAndFollowsAStrain(t *testing.T) {
	w, now := new(window), clock.Time(time.Hour)
	exchange(w, &now, time.Second, 10, false)
	if exchange(w, &now, strainAfter/2, 10, true); w.limit() != usualWindow {
		t.Fatalf("after a hiccup the window is %d", w.limit())
	}
	if exchange(w, &now, 2*strainAfter, usualWindow, true); w.limit() != leastGentle {
		t.Fatalf("under strain the window is %d", w.limit())
	}
	if exchange(w, &now, 5*time.Millisecond, usualWindow, false); w.limit() == leastGentle || w.limit() > 4*leastGentle {
		t.Fatalf("just after the strain the window is %d, and it should grow with care", w.limit())
	}
	if exchange(w, &now, 2*strainLasts, 10, false); w.limit() < usualWindow {
		t.Fatalf("long after the strain the window is %d", w.limit())
	}
}

func TestTheWindowShrinksToOneCallWhenTheOwnerIsFarBehind(t *testing.T) {
	w, now := new(window), clock.Time(time.Hour)
	for range 20 {
		for !w.full() {
			w.sent(now)
		}
		sent := now
		now = now.Add(2 * farBehind)
		w.echoed(sent, true, now)
	}
	if w.limit() != 1 {
		t.Fatalf("the window is %d", w.limit())
	}
}

func TestOnlyAnOverloadIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		start, come, gone int // come and gone are for each period
		refused           bool
	}{
		"twice the load":       {0, 2000, 1000, true},
		"a fifth too much":     {0, 1200, 1000, true},
		"a burst":              {50_000, 0, 1000, false},
		"an outage":            {0, 1000, 0, false},
		"the replay after it":  {100_000, 1000, 3000, false},
		"a steady, long queue": {10_000, 1000, 1000, false},
	} {
		now, length := clock.Time(time.Hour), c.start
		trend := trend{since: now, length: length}
		for range 10 * trendPeriods {
			now, length, trend.gone = now.Add(trendPeriod), length+c.come-c.gone, c.gone
			trend.review(length, false, now)
		}
		if trend.refusing != c.refused {
			t.Errorf("%s: refusing is %v", name, trend.refusing)
		}
		trend.gone = 1000
		if trend.review(0, false, now.Add(trendPeriod)); trend.refusing {
			t.Errorf("%s: still refusing with no backlog", name)
		}
	}
}

func TestAThinBacklogIsRefusedThoughItDoesNotGrowInEveryPeriod(t *testing.T) {
	for start, refused := range map[int]bool{0: true, 1000: false} {
		now, length := clock.Time(time.Hour), start
		trend := trend{since: now, length: length, from: length}
		for i := range 3 * trendPeriods {
			come, gone := []int{14, 12, 3}[i%3], []int{4, 0, 5}[i%3]+start/50 // the long one is a replay, and shrinks
			now, length, trend.gone = now.Add(trendPeriod), length+come-gone, gone
			trend.review(length, true, now)
		}
		if trend.refusing != refused {
			t.Errorf("from a length of %d, refusing is %v", start, trend.refusing)
		}
	}
}
