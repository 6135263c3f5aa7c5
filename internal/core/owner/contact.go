package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A node that is paused or cut off hears no client, and its own lease can outlast theirs. A mirrored transaction waits that out,
// so its branch is not reaped for such a silence. The node goes by its renewals, which come only while its clients' port can be reached.
type contact struct {
	renewed clock.Time
	back    clock.Time    // when clients will have had time to return after the latest gap
	lost    time.Duration // in that gap, and in those that it followed before they had
}

// longestGap is more than the slowest renewals are apart, and less than the shortest lease of a client.
const longestGap = wire.MinLease - wire.LongAfter

func (c *contact) note(now clock.Time) {
	if c.renewed != 0 && now.Sub(c.renewed) > longestGap {
		if c.renewed >= c.back {
			c.lost = 0
		}
		c.back, c.lost = now.Add(wire.LongestBreak), c.lost+now.Sub(c.renewed)
	}
	c.renewed = max(c.renewed, now)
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
	c := s.o.contact
	s.o.mu.Unlock()
	if c.isSound(s.now) {
		return 0
	}
	return max(c.back, s.now.Add(longestGap))
}
