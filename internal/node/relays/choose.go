package relays

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"rowlock/internal/cluster/record"
)

// A Neighbour is a node that could relay for some owner, if it has the time.
type Neighbour struct {
	record.Owner
	Owns    bool
	Load    float64 // calls a second
	Crowded bool    // as in record.Burden. If it is light, that says that it relays for others
}

// lightShare is the most of an owner's load that another may have, and relay for it.
const lightShare = 0.35

// Choose is rule 1 for an owner with the given load. It returns the nodes in the order in which to try them.
func Choose(neighbours []Neighbour, load float64) (chosen []record.Owner) {
	load = max(load, leastRate/2) // its last report can be from before the crowd, and a call takes two requests
	var owners []Neighbour
	for _, i := range rand.Perm(len(neighbours)) {
		if n := neighbours[i]; !n.Owns {
			chosen = append(chosen, n.Owner)
		} else {
			owners = append(owners, n)
		}
	}
	slices.SortStableFunc(owners, func(a, b Neighbour) int { return cmp.Compare(a.Load, b.Load) })
	// Most must be light. One that is the exception has lost its shards for being slow.
	// Others' relays will do in any case. After a failover the busy owners can be the more, and the heir needs the same relays as they have.
	standsOut := len(owners) > 0 && owners[len(owners)/2].Load < lightShare*load
	for ; len(chosen) < mostTrunks && len(owners) > 0 && owners[0].Load < lightShare*load; owners = owners[1:] {
		if standsOut || owners[0].Crowded {
			chosen = append(chosen, owners[0].Owner)
		}
	}
	return chosen[:min(len(chosen), 2*mostTrunks)]
}
