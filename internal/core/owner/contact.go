package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A node that is paused or cut off hears no client, and its own lease can outlast theirs. A mirrored transaction waits that out,
// so its branch is not reaped for such a silence. The node goes by its renewals, which come only while its clients' port can be reached.
type contact struct {
	renewed clock.Time
	back    clock.Time // when clients will have had time to return after the latest gap
}

// longestGap is more than the slowest renewals are apart, and less than the shortest lease of a client.
const longestGap = wire.MinLease - wire.LongAfter

func (c *contact) note(now clock.Time) {
	if c.renewed != 0 && now.Sub(c.renewed) > longestGap {
		c.back = now.Add(wire.LongestBreak)
	}
	c.renewed = max(c.renewed, now)
}

// spare reports whether b outlasts its client's lease for now. It is then looked at again shortly.
func (s *shard) spare(b *branch) bool {
	if !b.mirrored {
		return false
	}
	o := s.o
	o.mu.Lock()
	c := o.contact
	o.mu.Unlock()
	if s.now.Sub(c.renewed) <= longestGap && s.now >= c.back {
		return false
	}
	o.unbind(b)
	heir := o.newHeir(b.handle().Client)
	heir.inherit(b)
	o.agenda.set(&heir.expiry, max(c.back, s.now.Add(longestGap)))
	return true
}
