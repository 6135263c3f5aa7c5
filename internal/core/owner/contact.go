package owner

import (
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

// A node that is paused or cut off hears no client, and its own lease can outlast theirs. A mirrored transaction waits that out,
// so its branch is not reaped for such a silence. The node goes by its renewals, which come only while its clients' port can be reached.
type contact struct {
	renewed clock.Time
	back    clock.Time    // when clients will have had time to return after the latest gap
	lost    time.Duration // to clients in that gap, and in those that it followed before they had
	reached atomic.Int64  // a clock.Time, from renewed on: until then some client has shown that the node was within reach
	mayShow atomic.Int64  // until when a request can show that
}

// longestGap is more than the slowest renewals are apart, and less than the shortest lease of a client.
const longestGap = wire.MinLease - wire.LongAfter

func (c *contact) note(now clock.Time) {
	if c.renewed != 0 && now.Sub(c.renewed) > longestGap {
		if c.renewed >= c.back {
			c.lost = 0
		}
		c.back, c.lost = now.Add(wire.LongestBreak), c.lost+c.unreachedFor(now)
	}
	c.renewed = max(c.renewed, now)
	raise(&c.reached, now)
	raise(&c.mayShow, now.Add(lease.Default))
}

// noteRequest needs no mutex. A node that misses only the coordinators serves until its lease ends, and has kept no client away meanwhile.
// A request after a gap shows nothing, since other clients may still be on their way back.
// Nor does one long after the last renewal: the node may be cut off from all but that client, and the others would get no time to return.
func (c *contact) noteRequest(r *wire.Request, now clock.Time) {
	if since := c.unreachedFor(now); since > wire.LongAfter/2 && since <= longestGap && r.DeafNs == 0 && int64(now) < c.mayShow.Load() {
		raise(&c.reached, now)
	}
}

func (c *contact) unreachedFor(now clock.Time) time.Duration {
	return max(now.Sub(clock.Time(c.reached.Load())), 0)
}

// isSound reports whether clients reach the node, and have had time to return.
func (c *contact) isSound(now clock.Time) bool {
	return now.Sub(c.renewed) <= longestGap && now >= c.back
}

// spare reports whether b outlasts its client's lease for now. It is then looked at again shortly.
func (s *shard) spare(b *branch) bool {
	o, until := s.o, s.sparedUntil(b)
	if until <= s.now {
		return false
	}
	o.unbind(b)
	heir := o.newHeir(b.handle().Client)
	heir.inherit(b)
	o.agenda.set(&heir.expiry, until)
	return true
}

func (s *shard) sparedUntil(b *branch) clock.Time {
	if b.verdict != nil && b.prepared != nil { // the client that had it before an Attach may count on its locks, whatever this one's lease
		return b.verdict.deadline
	}
	if !b.mirrored {
		return 0
	}
	s.o.mu.Lock()
	defer s.o.mu.Unlock()
	c := &s.o.contact
	if c.isSound(s.now) {
		return 0
	}
	return max(c.back, s.now.Add(longestGap))
}
