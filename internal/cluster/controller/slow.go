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
// journal/the-peak-day.md has the figures.
const (
	// SlowLateness is from when a node is short of time even though its clients are paced.
	SlowLateness = 8 * time.Millisecond

	slowCapacity = 0.25 // so that one with two or three shards keeps one
	slowFor      = time.Minute
	slowOneIn    = 6 // more would overload the rest
)

// reviewSlowness marks the latest of the busy nodes, if it stands out.
func (c *controller) reviewSlowness(r round, burden func(id string) (load float64, lateness time.Duration)) {
	maps.DeleteFunc(c.slow, func(id string, until clock.Time) bool {
		_, alive := r.index[id]
		return until < r.now || !alive
	})
	var all []time.Duration
	var worst time.Duration
	var slowest record.Member
	for _, m := range r.members {
		if load, lateness := burden(m.ID); load >= balance.Busy {
			if all = append(all, lateness); lateness > worst && c.slow[m.ID] == 0 {
				worst, slowest = lateness, m
			}
		}
	}
	if slices.Sort(all); worst < SlowLateness || worst < 2*all[len(all)/2] || len(c.slow)*slowOneIn >= len(all) {
		return
	}
	c.slow[slowest.ID] = r.now.Add(slowFor)
	go c.log.Warn("a node is slow: giving it fewer shards for a minute", "slow", slowest.Name, "lateness", worst, "usual", all[len(all)/2])
}

func (c *controller) capacityOf(m record.Member) float64 {
	if c.slow[m.ID] != 0 {
		return slowCapacity * m.Capacity
	}
	return m.Capacity
}

// cordonSlow is for moves by load. A node's heaviest shard may be what has made it slow, and would do so to one after another.
func (c *controller) cordonSlow(r round, nodes []balance.Node) []balance.Node {
	nodes = slices.Clone(nodes)
	for id := range c.slow {
		i := r.index[id]
		nodes[i].Capacity, nodes[i].Cordoned = r.members[i].Capacity, true
	}
	return nodes
}
