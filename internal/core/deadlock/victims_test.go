package deadlock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomGraph(dice *rand.Rand, waiters, edges int) graph {
	g := make(graph, waiters)
	for range edges {
		if from, to := dice.IntN(waiters), dice.IntN(waiters); from != to {
			g[from] = append(g[from], int32(to))
		}
	}
	return g
}

func TestEachVictimIsTheWeakestOfItsOwnCycleAndNoneIsLeft(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		n := 2 + dice.IntN(30)
		g, victims := randomGraph(dice, n, dice.IntN(4*n)), map[int32]bool{}
		cycles := g.cycles()
		for _, cycle := range cycles {
			victims[cycle[0]] = true
		}
		for _, cycle := range cycles {
			for i, v := range cycle {
				if !slices.Contains(g[v], cycle[(i+1)%len(cycle)]) || i > 0 && (v >= cycle[0] || victims[v]) {
					t.Fatalf("%v of %v, in %v", cycle, cycles, g)
				}
			}
		}
		// The rest must be able to finish, each once its blockers have.
		gone := victims
		for range n {
			for v, holders := range g {
				if !slices.ContainsFunc(holders, func(h int32) bool { return !gone[h] }) {
					gone[int32(v)] = true
				}
			}
		}
		if len(gone) < n {
			t.Fatalf("%v leave a cycle in %v", cycles, g)
		}
	}
}

func BenchmarkVictims(b *testing.B) {
	for _, n := range []int{500, 2000, 10_000} {
		g := randomGraph(rand.New(rand.NewPCG(1, 2)), n, 15*n)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				g.cycles()
			}
		})
	}
}
