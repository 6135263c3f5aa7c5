package callers

import (
	"context"
	"errors"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// Requests are read in order. If they come too fast, each that would finish a transaction lies behind many that begin one, and next to none
// finishes. So while a connection is behind, new work waits in a line, and what has begun gets the time.
type line struct {
	mu        sync.Mutex
	waiting   []chan error // oldest first
	since     clock.Time   // 0 unless admitInSpareTime is running
	surgeEnds clock.Time   // unless another is refused; or 0
	provenAt  int64        // webConn.proven, when the last was admitted
}

const (
	// A connection is behind once it has not been read to its end for so long.
	behindAfter = 10 * time.Millisecond
	// A full line refuses nobody until it has stood for so long, and thousands of requests are unread. Anything less may be
	// a burst, or a fixed number of callers. A surge is over once nobody has been refused for as long.
	surgeAfter = time.Second
	surgeBytes = 256 << 10
	// In a surge a longer line would only add to each wait, and to the collector's work.
	surgeRoom = 64
	// One is admitted for so many requests that are answered, even if the connection never catches up.
	admitEvery = 16
)

// ErrSurge is the refusal of new work.
var ErrSurge = errors.New("requests come faster than this node serves them: begin fewer transactions at once, or use the stream")

// AwaitAdmission comes before a request that brings further ones. It fails with ErrSurge, or with the error of ctx.
func (c *Charge) AwaitAdmission(ctx context.Context) error {
	conn := c.account.open()
	if conn == nil || !conn.isHTTP2() {
		return nil
	}
	c.Heard() // it renews nothing
	verdict := make(chan error, 1)
	conn.lineUp(verdict)
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lineUp makes the line no longer unless the connection is behind. Whatever else it decides is for the oldest.
func (c *webConn) lineUp(verdict chan error) {
	l, now := &c.line, clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, verdict)
	surging := l.surgeEnds != 0 && now < l.surgeEnds
	switch {
	case c.spool.unreadFor(now) < behindAfter, c.proven.Load()-l.provenAt >= admitEvery:
		c.admit()
	case surging, c.account.mayLineUp():
	case l.since == 0 || now.Sub(l.since) < surgeAfter || c.spool.bytes.Load() < surgeBytes:
		c.admit()
	default:
		surging = true
	}
	for i := 0; i < 2 && surging && len(l.waiting) > surgeRoom; i++ { // thousands that woke at once would hold up the node's lease
		l.surgeEnds = now.Add(surgeAfter)
		c.account.pool.offenders.note(c.account, refused)
		l.pop() <- ErrSurge
	}
	if len(l.waiting) > 0 && l.since == 0 {
		l.since = now
		go c.admitInSpareTime()
	}
}

// admitInSpareTime admits only a few at once, since it takes a round trip to see what they bring.
func (c *webConn) admitInSpareTime() {
	const few = 8
	for l, more := &c.line, true; more; {
		time.Sleep(time.Millisecond)
		spare := c.spool.unreadFor(clock.Now()) == 0 || c.drained() || c.err() != nil
		l.mu.Lock()
		for i := 0; spare && i < few && len(l.waiting) > 0; i++ {
			c.admit()
		}
		if more = len(l.waiting) > 0; !more {
			l.waiting, l.since = nil, 0
		}
		l.mu.Unlock()
	}
}

func (c *webConn) admit() {
	c.line.provenAt = c.proven.Load()
	c.line.pop() <- nil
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
	return a.caller.sums[calls] < (p.roomFor(calls)-p.sums[calls])/7
}
