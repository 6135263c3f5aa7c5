package placement

import (
	"sync"
	"time"

	"rowlock/internal/clock"
)

// A timeline remembers when this process saw which revision. Whatever was written at or before a
// revision was sent before that was seen, so any node can bound the age of any other's renewal
// without having watched it, and a new controller need not start counting from nothing.
type timeline struct {
	mu     sync.Mutex
	points []point // oldest first
	steady clock.Time
}

type point struct {
	at       clock.Time
	revision int64
}

// outage is the longest silence from etcd that does not interrupt a steady run.
const outage = 2 * renewEvery

func (t *timeline) saw(revision int64, now clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.points); n == 0 || now.Sub(t.points[n-1].at) > outage {
		t.steady = now
	} else {
		revision, now = max(revision, t.points[n-1].revision), max(now, t.points[n-1].at)
	}
	t.points = append(t.points, point{now, revision})
	for len(t.points) > 1 && now.Sub(t.points[1].at) > 2*Lease {
		t.points = t.points[1:]
	}
}

// asOf returns the latest revision seen no later than when, or 0.
func (t *timeline) asOf(when clock.Time) (revision int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.points {
		if p.at <= when {
			revision = p.revision
		}
	}
	return revision
}

// steadyFor says how long etcd has been answering without a break.
func (t *timeline) steadyFor(now clock.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.points); n == 0 || now.Sub(t.points[n-1].at) > outage {
		return 0
	}
	return now.Sub(t.steady)
}
