package callers

import (
	"slices"
	"time"

	"rowlock/internal/clock"
)

// In HTTP/1 a library sends a KeepAlive on whichever connection is free, or on a new one. So the end of such a transaction's lease
// also waits for the requests on all its caller's connections of that kind. Those may be another program's, but each connection has
// only one, and it counts only for as long as it is the node that is slow.
//
// A pooledBacklog is how far that is known. The pool's mutex guards it.
type pooledBacklog struct {
	heardThrough clock.Time // or 0
	asked        clock.Time // when the check began that is under way, or 0
	unheard      []*Charge  // nil until that has listed them
}

// reachHandlerWithin is ample for a request in a socket to get its Charge, which takes no turn.
const reachHandlerWithin = 20 * time.Millisecond

// pooledHeardThrough is Charge.HeardThrough for those connections.
func (a *account) pooledHeardThrough(t clock.Time) bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	b, now := &a.caller.pooled, clock.Now()
	switch {
	case b.heardThrough != 0 && b.heardThrough >= t:
		return true
	case b.asked == 0:
		b.asked = now
		return false
	case now.Sub(b.asked) < reachHandlerWithin:
		return false
	case b.unheard == nil:
		for other := range a.caller.accounts {
			if !other.http2.Load() {
				b.unheard = other.appendUnheard(b.unheard)
			}
		}
	}
	if first := slices.IndexFunc(b.unheard, func(r *Charge) bool { return !r.isHeard() && r.bodyTook(now) < longestPause }); first >= 0 {
		b.unheard = b.unheard[first:]
		return false
	}
	*b = pooledBacklog{heardThrough: b.asked}
	return b.heardThrough >= t
}

// bodyTook returns for how long the node has waited for a request's body, in all.
func (c *Charge) bodyTook(now clock.Time) time.Duration {
	took := time.Duration(c.readFor.Load())
	if since := clock.Time(c.readingSince.Load()); since != 0 {
		took += now.Sub(since)
	}
	return took
}
