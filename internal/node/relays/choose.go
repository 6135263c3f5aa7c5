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
	Owns bool
	Load float64 // calls a second
}

// Choose is rule 1 for an owner with the given load. It returns the nodes in the order in which to try them.
func Choose(neighbours []Neighbour, load float64) (chosen []record.Owner) {
	var owners []Neighbour
	for _, i := range rand.Perm(len(neighbours)) {
		if n := neighbours[i]; !n.Owns {
			chosen = append(chosen, n.Owner)
		} else if n.Load < load/3 {
			owners = append(owners, n)
		}
	}
	slices.SortStableFunc(owners, func(a, b Neighbour) int { return cmp.Compare(a.Load, b.Load) })
	for ; len(chosen) < mostTrunks && len(owners) > 0; owners = owners[1:] {
		chosen = append(chosen, owners[0].Owner)
	}
	return chosen[:min(len(chosen), 3*mostTrunks)]
}
