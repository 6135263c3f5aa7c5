package callers

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

// Requests are served in order. If they come too fast, each that would finish a transaction lies behind many that begin one, and next to none
// finishes. So while the node is behind with a caller, its new work waits in a line, and what has begun gets the time.
type line struct {
	lateAt atomic.Int64 // the clock.Time at which the caller's latest request had its first turn, or 0 if that was prompt
	served atomic.Int64 // requests, since the last was admitted

	mu           sync.Mutex
	waiting      []chan error // oldest first
	since        clock.Time   // 0 unless admitInSpareTime is running
	surgeEnds    clock.Time   // unless another is refused; or 0
	vacated      int          // places that have come free in a surge, and for which nobody has been let through yet
	refusedUntil clock.Time   // when the latest of the detours' refusals may leave
}

const (
	// A request is late if it has waited so long, to be read and for a turn.
	lateAfter = 10 * time.Millisecond
	// A full line refuses nobody until it has stood for so long, and the node has thousands of requests unread. Anything less may be
	// a burst, or a fixed number of callers. A surge is over once nobody has been refused for as long.
	surgeAfter = time.Second
	surgeBytes = 256 << 10
	// In a surge a longer line would only add to each wait, and to the collector's work.
	surgeRoom = 64
	// One is admitted for so many requests, even if the node never catches up.
	admitEvery = 16
)

// ErrSurge is the refusal of new work.
var ErrSurge = errors.New("requests come faster than this node serves them: begin fewer transactions at once, or use the stream")

// noteTurn is told of each request's first, and since when the request may have waited for it.
func (l *line) noteTurn(came clock.Time) {
	now := clock.Now()
	if l.served.Add(1); now.Sub(came) < lateAfter {
		now = 0
	}
	l.lateAt.Store(int64(now))
}

// AwaitAdmission comes before a request that brings further ones. It fails with ErrSurge, or with the error of ctx.
// In HTTP/1 nothing waits, since that would only make the caller open more connections.
func (c *Charge) AwaitAdmission(ctx context.Context) error {
	if !c.account.http2.Load() {
		return nil
	}
	c.Heard() // it renews nothing
	verdict := make(chan error, 1)
	c.account.lineUp(verdict)
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lineUp makes the line no longer unless the node is behind. Whatever else it decides is for the oldest.
func (a *account) lineUp(verdict chan error) {
	l, now := &a.caller.line, clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, verdict)
	surging := l.surgeEnds != 0 && now < l.surgeEnds
	switch {
	case l.lateAt.Load() == 0, l.served.Load() >= admitEvery:
		l.admit()
	case surging, a.mayLineUp():
	case l.since == 0 || now.Sub(l.since) < surgeAfter || a.pool.spooled.Load() < surgeBytes:
		l.admit()
	default:
		surging = true
	}
	for i := 0; i < 2 && surging && len(l.waiting) > surgeRoom; i++ { // thousands that woke at once would hold up the node's lease
		l.surgeEnds = now.Add(surgeAfter)
		a.pool.offenders.note(a, refused)
		l.pop() <- ErrSurge
	}
	if len(l.waiting) > 0 && l.since == 0 {
		l.since = now
		go a.admitInSpareTime()
	}
}

// admitInSpareTime admits only a few at once, since it takes a round trip to see what they bring.
func (a *account) admitInSpareTime() {
	const few = 4
	for l, more := &a.caller.line, true; more; {
		time.Sleep(time.Millisecond)
		lateAt := clock.Time(l.lateAt.Load())
		spare := (lateAt == 0 || clock.Now().Sub(lateAt) > lateAfter) && !a.pool.turns.hasWaiting(&a.caller.queue)
		l.mu.Lock()
		for i := 0; spare && i < few && len(l.waiting) > 0; i++ {
			l.admit()
		}
		if more = len(l.waiting) > 0; !more {
			l.waiting, l.since = nil, 0
		}
		l.mu.Unlock()
	}
}

func (l *line) admit() {
	l.served.Store(0)
	l.pop() <- nil
	l.vacated = min(l.vacated+1, max(0, surgeRoom-len(l.waiting)))
}

// turnsAway is asked before a request reaches its handler. In a surge it lets one through for each that has left the line.
// For any other it returns when the refusal may leave, which is so long after the one before.
func (l *line) turnsAway(now clock.Time, gap time.Duration) (at clock.Time, refuses bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now >= l.surgeEnds || len(l.waiting) == 0 {
		return 0, false
	} else if l.vacated > 0 {
		l.vacated--
		return 0, false
	}
	l.surgeEnds, l.refusedUntil = now.Add(surgeAfter), min(max(l.refusedUntil, now).Add(gap), now.Add(longestRefusal))
	return l.refusedUntil, true
}

func (l *line) pop() (oldest chan error) {
	oldest, l.waiting = l.waiting[0], l.waiting[1:]
	return oldest
}

// mayLineUp leaves most of the room for calls to the work that is admitted, and to the spool.
func (a *account) mayLineUp() bool {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return a.caller.sums[calls] < (p.roomFor(calls)/2-p.sums[calls])/3
}
