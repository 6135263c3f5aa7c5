package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestOnlyManyLateLinksArePaced(t *testing.T) {
	for name, c := range map[string]struct {
		links             int64
		apart, late, want time.Duration
	}{
		"a full machine":    {200, ms / 10, 12 * ms, mostPace},
		"a busy machine":    {200, ms / 10, 2 * ms, 0},
		"a few busy links":  {4, ms / 4, 12 * ms, 0},
		"an unsteady route": {200, 5 * ms, 12 * ms, 0},
	} {
		var o Owner
		p := &o.pacer
		p.links.Store(c.links)
		now := clock.Time(time.Hour)
		paceAfter := func(length, late time.Duration) time.Duration {
			for end := now.Add(length); now < end; now = now.Add(c.apart) {
				p.note(late, now)
			}
			return time.Duration(p.pace.Load())
		}
		if got := paceAfter(pacePeriod, time.Second); got != 0 {
			t.Errorf("%s: one stall has set a pace of %v", name, got)
		}
		for range 10 {
			if paceAfter(pacePeriod/2, 0); o.Crowded(now) {
				t.Errorf("%s: one stall has made it crowded", name)
			}
		}
		if paceAfter((crowdedPeriods+1)*pacePeriod, c.late); o.Crowded(now) != (c.want > 0) {
			t.Errorf("%s: crowded is %t", name, o.Crowded(now))
		}
		if got := paceAfter(2*time.Second, c.late); got != c.want {
			t.Errorf("%s: the pace is %v, want %v", name, got, c.want)
		}
		if got := paceAfter(2*time.Second, 0); got != 0 {
			t.Errorf("%s: the pace is still %v when nothing is late", name, got)
		}
	}
}
