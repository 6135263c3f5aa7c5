package holder

import (
	"time"

	"rowlock/internal/clock"
)

// A trend tells an overload from a burst or an outage, whose backlogs shrink by themselves.
type trend struct {
	since    clock.Time    // the start of this period
	length   int           // of the backlog then
	gone     int           // how many have left it since
	drained  int           // how many did in the period before
	growing  int           // periods in a row
	lost     time.Duration // the turns given up in this period
	refusing bool
}

// Once a backlog has grown for a second and would take a second to drain, it is kept to a period's worth.
const (
	trendPeriod  = 250 * time.Millisecond
	trendPeriods = int(time.Second / trendPeriod)
)

func (t *trend) review(length int, now clock.Time) {
	if now.Sub(t.since) < trendPeriod {
		return
	}
	// An owner that takes nothing is not overloaded but away, and calls wait for it or for its successor.
	if t.growing++; t.gone == 0 || length <= t.length+t.gone/16 {
		t.growing = 0
	}
	t.refusing = t.gone > 0 && (t.refusing && length > t.gone/2 || t.growing >= trendPeriods && length >= trendPeriods*t.gone)
	t.since, t.length, t.gone, t.drained, t.lost = now, length, 0, t.gone, 0
}
