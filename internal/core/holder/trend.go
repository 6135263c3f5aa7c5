package holder

import (
	"time"

	"rowlock/internal/clock"
)

// A trend tells an overload from a burst or an outage, whose backlogs shrink by themselves.
type trend struct {
	since    clock.Time // the start of this period
	length   int        // of the backlog then
	gone     int        // how many have left it since
	drained  int        // how many did in the period before
	growing  int        // periods in a row
	from     int        // its length before those
	refusing bool
}

// Once a backlog has grown for a second and would take a second to drain, it is kept to a period's worth.
const (
	trendPeriod  = 250 * time.Millisecond
	trendPeriods = int(time.Second / trendPeriod)
)

// review is told whether the owner says that it is behind, and reports whether a period has ended.
func (t *trend) review(length int, strained bool, now clock.Time) bool {
	if now.Sub(t.since) < trendPeriod {
		return false
	}
	// An owner that takes nothing is not overloaded but away, and calls wait for it or for its successor.
	there := t.gone > 0 || strained
	// One of hundreds of clients has so few calls in a period that chance can hide the growth.
	if t.growing++; !there || length <= t.length+t.gone/16 && !(strained && length > t.from) {
		t.growing, t.from = 0, length
	}
	t.refusing = there && (t.refusing && length > t.gone/2 || t.growing >= trendPeriods && length >= trendPeriods*t.gone)
	t.since, t.length, t.gone, t.drained = now, length, 0, t.gone
	return true
}
