package controller

import (
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/record"
)

// A machine can lose half of its CPU to other tenants. Its load then looks like any other's, while its callers wait for seconds.
// So a node that reads its packets far later than most counts as a smaller one, and its lighter shards move away.
// Its heaviest may be what has made it slow, and would do so to one node after another. So that moves only if the machine is starved.
// journal/slow-machines.md has the figures.
const (
	// SlowLateness is from when a node is short of time even though its clients are paced.
	SlowLateness = 8 * time.Millisecond
	// With so much of its time stolen, half of that is enough.
	starvedFrom = 0.15

	slowCapacity = 0.25 // so that one with two or three shards keeps one
	slowFor      = time.Minute
	slowOneIn    = 5 // more would overload the rest
)

type slowness struct {
	until   clock.Time
	starved bool
}

// reviewSlowness marks the node whose lateness costs most, if it stands out.
func (c *controller) reviewSlowness(r round) {
	maps.DeleteFunc(c.slow, func(_ string, s slowness) bool { return s.until < r.now })
	usual, busy := usualLateness(r.burdens)
	worst, cost := balance.Nobody, 0.0
	for i, b := range r.burdens {
		known, marked := c.slow[r.members[i].Name]
		isNews := !marked && b.Lateness >= SlowLateness || !known.starved && b.Stolen >= starvedFrom && b.Lateness >= SlowLateness/2
		if own := b.Load() * b.Lateness.Seconds(); isNews && b.Load() >= balance.Busy && b.Lateness >= 3*usual && own > cost {
			worst, cost = i, own
		}
	}
	if worst == balance.Nobody {
		return
	}
	name, b := r.members[worst].Name, r.burdens[worst]
	if _, marked := c.slow[name]; marked || len(c.slow)*slowOneIn < busy || c.pardonOne(r.now) {
		c.slow[name] = slowness{r.now.Add(slowFor), b.Stolen >= starvedFrom}
		go c.log.Warn("a node is slow: giving it fewer shards for a minute", "slow", name, "lateness", b.Lateness, "usual", usual, "stolen_percent", int(100*b.Stolen))
	}
}

func usualLateness(burdens []record.Burden) (median time.Duration, busy int) {
	var all []time.Duration
	for _, b := range burdens {
		if b.Load() >= balance.Busy {
			all = append(all, b.Lateness)
		}
	}
	if slices.Sort(all); len(all) > 0 {
		median = all[len(all)/2]
	}
	return median, len(all)
}

// pardonOne makes room for another, unless even the first has only just been marked.
func (c *controller) pardonOne(now clock.Time) (pardoned bool) {
	first := slices.MinFunc(slices.Collect(maps.Keys(c.slow)), func(a, b string) int { return int(c.slow[a].until.Sub(c.slow[b].until).Milliseconds()) })
	if pardoned = c.slow[first].until.Sub(now) < slowFor-loadWait; pardoned {
		delete(c.slow, first)
	}
	return pardoned
}

func (c *controller) capacityOf(m record.Member) float64 {
	if _, slow := c.slow[m.Name]; slow {
		return slowCapacity * m.Capacity
	}
	return m.Capacity
}

// markStarved is for an evacuation, which prefers the machines that have their cores to themselves.
func (c *controller) markStarved(r round, nodes []balance.Node) []balance.Node {
	nodes = slices.Clone(nodes)
	for i, m := range r.members {
		s, slow := c.slow[m.Name]
		if nodes[i].Starved = s.starved; slow || r.burdens[i].Stolen >= starvedFrom {
			nodes[i].Cordoned = true
		} else {
			nodes[i].Capacity *= 1 - 2*r.burdens[i].Stolen
		}
	}
	return nodes
}

// cordonSlow is for ordinary moves by load.
func (c *controller) cordonSlow(r round, nodes []balance.Node) []balance.Node {
	nodes = slices.Clone(nodes)
	for i, m := range r.members {
		if _, slow := c.slow[m.Name]; slow {
			nodes[i].Capacity, nodes[i].Cordoned = m.Capacity, true
		}
	}
	return nodes
}
