package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowlock/internal/cluster/record"
)

// An observer sends at most about a thousand probes a second, however large the cluster: so many to suspects, to sick nodes and to the rest.
const (
	// QuickestGap lies between two probes of the worst suspect, twice that for the second, and so on.
	// One that loses 2% of its packets then shows that in most slots.
	QuickestGap  = 5 * time.Millisecond
	mostSuspects = 6

	sickGap, gapPerSick = 20 * time.Millisecond, 5 * time.Millisecond

	// CalmGap is the least between two probes of any other node while there is no suspect. A suspect needs well-known peers.
	CalmGap, gapPerCalm = 100 * time.Millisecond, 2500 * time.Microsecond
	// ownerWeight is how much more often an owner is probed where there are too many nodes for CalmGap.
	ownerWeight = 4
)

// Gap returns how long after one probe of a node the next is due. The caller must add a random part, or it could miss stalls that keep time with it.
func (o *Observer) Gap(addr string) time.Duration {
	if n := o.known[addr]; n != nil {
		return n.nextGap
	}
	return CalmGap
}

// setPace is rule 5.
func (o *Observer) setPace(findings []record.Finding) {
	suspects := o.worstSuspects(findings)
	var sick, calm time.Duration
	for _, n := range o.nodes {
		if n.Sick {
			sick += gapPerSick
		} else {
			calm += n.weight() * gapPerCalm
		}
	}
	// A suspect that is often late shows that in fewer probes, and may have no time for more.
	gaps, least := map[string]time.Duration{}, CalmGap
	for _, f := range findings {
		if rank := slices.Index(suspects, f.Addr); rank >= 0 {
			enough := min(time.Duration(f.Share*float64(slotLength/2)), CalmGap/2)
			gap := max(enough, time.Duration(rank+1)*QuickestGap)
			gaps[f.Addr], least = min(cmp.Or(gaps[f.Addr], gap), gap), min(least, gap)
		}
	}
	for _, n := range o.nodes {
		if n.nextGap = cmp.Or(gaps[n.Addr], max(calm/n.weight(), least)); n.Sick {
			n.nextGap = max(sick, sickGap)
		}
	}
}

func (n *observed) weight() time.Duration {
	if n.Owns {
		return ownerWeight
	}
	return 1
}

// worstSuspects returns their addresses. A node that is known to be sick is no suspect.
// Those that several observers suspect come first, since a sick observer suspects nodes at random.
func (o *Observer) worstSuspects(findings []record.Finding) []string {
	votes, excess := map[string]int{}, map[string]time.Duration{}
	for _, f := range findings {
		if n := o.known[f.Addr]; n != nil && !n.Sick {
			votes[f.Addr]++
			excess[f.Addr] += f.Excess
		}
	}
	addrs := slices.SortedFunc(maps.Keys(votes), func(a, b string) int {
		return cmp.Or(votes[b]-votes[a], cmp.Compare(excess[b], excess[a]), cmp.Compare(a, b))
	})
	return addrs[:min(len(addrs), mostSuspects)]
}
