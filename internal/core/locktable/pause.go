package locktable

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A caller that gives up waiting often tries again at once. Thousands of those fill the owner and their own clients with attempts
// that cannot succeed. Each hand-over then waits behind that work, so the queue stays long and the timeouts go on.
//
// So a caller that gives up is told how long to pause before it tries again. It holds nothing meanwhile, and so hides no deadlock.
// The pause is the shorter of two:
//
//   - Until the shard has room for the attempt. It has room for a steady trickle, and for a burst, so most callers never pause.
//   - Until its key has served those who gave up before it. So the key does not stand idle, and a caller at a quiet key does not pause.
//
// journal/flash-sales.md has the figures.
const (
	// An attempt that fails costs an owner about 25 µs, so the trickle takes a twentieth of a core.
	retryEvery = 500 * time.Microsecond
	retryBurst = 1000
)

// GiveUp notes that the caller of w, which still stands, is tired of waiting. It returns how long that caller should pause.
func (s *Shard) GiveUp(w *Wait) time.Duration {
	s.retryAt = min(max(s.retryAt, s.now.Add(-retryBurst*retryEvery)).Add(retryEvery), s.now.Add(wire.LongestPause))
	pause := max(s.retryAt.Sub(s.now), 0)
	if w.queue != nil && pause > 0 {
		return min(pause, w.queue.notePause(s.now))
	}
	return pause
}

// notePause counts one more caller that pauses for q, and returns when q will have room for it.
//
// Callers come back a quarter faster than the key serves, since its pace is only an estimate. The pause is worked out afresh for each.
// If it were a sum of earlier paces, one stall would put off all later callers.
func (q *keyQueue) notePause(now clock.Time) time.Duration {
	pace := min(max(q.pace, now.Sub(q.served)), wire.LongAfter)
	pause := time.Duration(q.pausing) * pace / pausingPerGrant
	if pause < wire.LongestPause {
		q.pausing += pausingPerCaller
	}
	return min(pause, wire.LongestPause)
}

// The units of keyQueue.pausing.
const pausingPerCaller, pausingPerGrant = 4, 5
