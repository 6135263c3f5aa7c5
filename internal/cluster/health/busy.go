package health

import (
	"maps"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/record"
)

// This file is rule 7. A busy node is slower than an idle one, and where packets are dear, to move its shard costs seconds:
// the next owner is crowded until it has relays of its own.
const (
	// settling is the time for that, and for it to leave the window.
	settling = 2 * window
	// flatOut is the share of its cores from which a process has none to spare.
	flatOut = 0.75
)

// A chart is what a Ward remembers of any member. Each time is 0 for never.
type chart struct {
	listed  clock.Time // when it was last a member
	crowded clock.Time // when it was last record.Burden.Crowded
	gained  clock.Time // when it last got a busy shard

	firstAccused, accused clock.Time // the ends of its latest run of verdicts, which has no break as long as the window
	blemishes             float64    // the grantors' findings about it, each fading over longestWait
}

// A flight is a busy shard's latest move from a sick node. If that node was well as soon as the shard had left, the shard may be what
// made it slow, and would do so to one node after another. So for a while it excuses its next owner.
type flight struct {
	from  *patient
	began clock.Time
	rest  time.Duration // doubles with each flight
}

func (f flight) excuses(addr string, now clock.Time) bool {
	return f.from != nil && f.from.addr != addr && now.Sub(f.began) < f.rest && f.from.found.Sub(f.began) < settling
}

func (w *Ward) keepCharts(members []Member, now clock.Time) {
	for _, m := range members {
		c := w.charts[m.Addr]
		if c == nil {
			c = &chart{}
			w.charts[m.Addr] = c
		}
		c.blemishes *= max(1-float64(now.Sub(c.listed))/float64(longestWait), 0)
		if c.listed = now; m.Crowded {
			c.crowded = now
		}
		for shard, load := range m.Shards {
			if before := w.owners[shard]; before != "" && before != m.Addr && load >= balance.Busy {
				c.gained = now
			}
			w.owners[shard] = m.Addr
		}
	}
	maps.DeleteFunc(w.charts, func(_ string, c *chart) bool { return now.Sub(c.listed) > longestWait })
	for _, m := range members {
		for _, f := range m.Findings {
			if c := w.charts[f.Addr]; c != nil {
				c.blemishes++
			}
		}
	}
}

// accuse notes a verdict, and reports whether it stands. A crowded node needs many, since a bad second or two costs less than a move.
func (c *chart) accuse(now clock.Time) (stands bool) {
	if !within(c.accused, window, now) {
		c.firstAccused = now
	}
	c.accused = now
	return !within(c.crowded, window, now) || now.Sub(c.firstAccused) >= settling
}

// hasEquals reports whether two other nodes show that a machine can be crowded, with half of m's calls or more, and yet answer in time.
func hasEquals(m Member, members []Member, sure map[string][]record.Finding) bool {
	equals := 0
	for _, other := range members {
		if other.Crowded && len(sure[other.Addr]) == 0 && other.Load() >= m.Load()/2 {
			equals++
		}
	}
	return equals >= 2
}

// isOnlyBusy reports whether m's own work explains the finding.
func (w *Ward) isOnlyBusy(m Member, f record.Finding, hasEquals bool, now clock.Time) bool {
	var all, excused float64
	for shard, load := range m.Shards {
		if all += load; w.flights[shard].excuses(m.Addr, now) {
			excused += load
		}
	}
	c := w.charts[m.Addr]
	mayQueue := m.Cores > 0 && m.CoresUsed >= flatOut*m.Cores || within(c.crowded, window, now) && !hasEquals
	return within(c.gained, settling, now) || mayQueue && !f.Lost || excused > all/2
}

func (w *Ward) noteFlights(from *patient, loads map[uint32]float64, now clock.Time) {
	for shard, load := range loads {
		last := w.flights[shard]
		if load < balance.Busy || last.from == from {
			continue
		} else if now.Sub(last.began) > 2*last.rest+longestWait {
			last.rest = 0
		}
		w.flights[shard] = flight{from, now, min(max(2*last.rest, 3*firstWait), time.Hour)}
	}
}

// Merit returns a factor for a node's capacity that only breaks ties, in favour of those that have seldom been suspected.
func (w *Ward) Merit(addr string) float64 {
	const many = 100 // two seconds of all the grantors' findings
	if c := w.charts[addr]; c != nil && c.blemishes >= 1 {
		return 1 - 0.01*c.blemishes/(c.blemishes+many)
	}
	return 1
}
