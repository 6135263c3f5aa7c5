package check

import (
	"cmp"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

const (
	defaultLease = 1500 * time.Millisecond
	reapGrace    = 50 * time.Millisecond
)

// A pulse is how a client process was last known to run. Silence alone proves nothing, since a recorder may stall
// while its leases are renewed. The process must also have ended, or be under a fault of its own.
type pulse struct {
	host   int32
	lease  time.Duration // 0 unless it said
	ticked clock.Time    // its last sign of life
	until  clock.Time    // when its next tick was due, or it ended
	dead   bool
	lapsed clock.Time // by when every owner must have ended its lease, as of the last search; else never
	// Likewise, by when they must have taken the locks that a holder waits for.
	silenced clock.Time
}

// pulses are by source.
type pulses map[int]*pulse

func (ps pulses) note(e *history.Event) {
	switch p := ps[e.Source]; {
	case e.Kind == history.Tick && e.Host != 0:
		ps[e.Source] = &pulse{host: e.Host, lease: e.Lease, ticked: e.At.Earliest, until: e.At.Latest.Add(history.TickEvery), lapsed: never, silenced: never}
	case e.Kind == history.End && e.Outcome != history.OK:
		delete(ps, e.Source) // it may have run on
	case e.Kind == history.End && p != nil:
		p.until, p.dead = max(p.until, e.At.Latest), true
	}
}

// leaseOf returns the lease of a process's clients. p may be nil.
func (c *Checker) leaseOf(p *pulse) time.Duration {
	if p != nil && p.lease != 0 {
		return p.lease
	}
	return cmp.Or(c.config.Lease, defaultLease)
}

// silentSince returns never unless the process may be paused or dead. If it still ticks, the time is yet to come.
func (c *Checker) silentSince(p *pulse) clock.Time {
	switch {
	case p == nil:
		return never
	case p.dead:
		return p.until
	}
	for _, o := range c.stalls {
		if o.host != p.host || o.to != never {
			continue
		}
		if c.now < o.from.Add(o.silence) {
			return o.from.Add(onset) // it may tick, but no node hears of it
		}
		return max(p.until, o.from)
	}
	return never
}

// lapse is by when such a lease of a silent process must have ended everywhere.
//
// Time under a node's fault does not count: it may hold back the last renewal, or a move, during which a lease does
// not run. Such a move may outlast the fault. A fault of the client's own gives up what it held back only as it ends.
func (c *Checker) lapse(p *pulse, lease time.Duration) clock.Time {
	from := c.silentSince(p)
	if from == never {
		return never
	}
	from = max(from, c.now.Add(-linger)) // older faults are forgotten
	left, moving := lease+reapGrace+c.config.Stalls, false
	for _, o := range c.stalls {
		if o.from > from.Add(left) {
			break
		}
		if o.host != 0 && (o.host != p.host || o.to == never) {
			continue
		}
		if o.to == never {
			return never
		}
		if o.host == 0 && !moving && o.to > from.Add(-stallLimit) {
			left, moving = left+stallLimit, true
		}
		from, left = max(from, o.to), left-max(o.from.Sub(from), 0)
	}
	return from.Add(left)
}

// noteLapses reports whether any process has been silent for long enough to lose locks.
func (c *Checker) noteLapses() (some bool) {
	for source, p := range c.pulses {
		p.lapsed, p.silenced = c.lapse(p, c.leaseOf(p)), c.lapse(p, longestSilence)
		some = some || min(p.lapsed, p.silenced) < c.now
		if p.dead && p.until.Add(linger) < c.now {
			delete(c.pulses, source)
		}
	}
	return some
}
