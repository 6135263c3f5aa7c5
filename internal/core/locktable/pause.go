package locktable

import (
	"cmp"
	"sync/atomic"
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
//   - Until the node has room for the attempt. It has room for a steady trickle, and for a burst, so most callers never pause.
//   - Until its key has served those who gave up before it. So the key does not stand idle, and a caller at a quiet key does not pause.
//     The calls that stand in no key's queue, as behind a range, share a trickle for their shard instead.
//
// journal/flash-sales.md has the figures.
const (
	// An attempt that fails costs an owner about 25 µs, so the trickle takes a twentieth of a core.
	retryEvery = 500 * time.Microsecond
	retryBurst = 1000
)

// A Trickle spaces out retries. It is safe for concurrent use.
type Trickle struct{ next atomic.Int64 }

// take returns how long it is until there is room for one more. A caller who will be back sooner than that takes no room.
// Otherwise a few callers who retry often would use up the next two seconds, and the others would pause for all of that.
func (t *Trickle) take(now clock.Time, backWithin time.Duration) time.Duration {
	for {
		was := t.next.Load()
		next := max(clock.Time(was), now.Add(-retryBurst*retryEvery)).Add(retryEvery)
		if wait := max(next.Sub(now), 0); wait > backWithin || t.next.CompareAndSwap(was, int64(next)) {
			return wait
		}
	}
}

// GiveUp notes that the caller of w, which still stands, is tired of waiting. It returns how long that caller should pause.
func (s *Shard) GiveUp(w *Wait, node *Trickle) time.Duration {
	if q := w.cameThrough(); q != nil {
		return q.pauses.take(s.now, node)
	}
	turn := min(s.retries.take(s.now, wire.LongestPause), wire.LongestPause)
	return min(node.take(s.now, turn), turn)
}

// pauses is what a queue knows of the callers that have given up there.
type pauses struct {
	tempo       // of the calls that came through the queue, including those that were granted from another
	pausing int // one more for each caller that is told to pause, and one fewer for each grant
	// The best pace of late, or 0 until a caller gives up. The rush itself slows the hand-overs. By that pace, the key would later stand idle.
	bestPace time.Duration
}

func (p *pauses) hasLostCallers() bool { return p.bestPace != 0 }

// take returns how long it is until the queue has served those who pause already, or until the node has room if that is sooner.
func (p *pauses) take(now clock.Time, node *Trickle) time.Duration {
	p.bestPace = cmp.Or(p.bestPace, p.pace)
	pace := p.bestPace
	if hasStopped := now.Sub(p.served) >= wire.LongAfter; hasStopped {
		pace = wire.LongAfter
	}
	turn := min(time.Duration(p.pausing)*pace, wire.LongestPause)
	pause := node.take(now, turn)
	if pause > 0 && turn < wire.LongestPause {
		p.pausing++
	}
	return min(pause, turn)
}

// noteServed also forgets the best pace, over a thousand grants or so.
func (p *pauses) noteServed(now clock.Time) {
	p.tempo.noteServed(now)
	p.pausing, p.bestPace = max(p.pausing-1, 0), min(p.bestPace+p.bestPace/1024, p.pace)
}
