package deadlock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/net/wire"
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

// A convoy of 10,000 has no cycle: each of a layer of 100 waits for a dozen of the next. Four younger transactions are in a ring,
// and each of them also waits for a dozen of the first layer. A sweep that gathers all this must find the ring.
// In the second case there is no such ring, and the convoy's last layer waits for one youngest, which waits for the first.
func TestASweepFindsACycleBesideADenseConvoy(t *testing.T) {
	const n, width, blockers = 10_000, 100, 12
	for _, throughConvoy := range []bool{false, true} {
		dice, gathered := rand.New(rand.NewPCG(1, 2)), new(wire.SweepReply)
		waits := func(txn, born int, holders ...int) {
			w := &wire.Waiter{Member: &wire.Member{Id: &wire.TxnID{Client: 1, Seq: uint64(txn)}, Born: int64(born)}, Call: 1}
			for _, h := range holders {
				w.HolderClients, w.HolderSeqs, w.Stamps = append(w.HolderClients, 1), append(w.HolderSeqs, uint64(h)), append(w.Stamps, 0)
			}
			gathered.Waiters = append(gathered.Waiters, w)
		}
		someOf := func(layer int) (txns []int) {
			if layer == n/width {
				return []int{n}
			}
			for _, i := range dice.Perm(width)[:blockers] {
				txns = append(txns, layer*width+i)
			}
			return txns
		}
		for txn, born := range dice.Perm(n) {
			waits(txn, born, someOf(txn/width+1)...)
		}
		if throughConvoy {
			waits(n, n, someOf(0)...)
		}
		for i := 0; i < 4 && !throughConvoy; i++ {
			waits(n+1+i, n+1+i, append(someOf(0), n+1+(i+1)%4)...)
		}

		sweep, _ := NewSweep(1)
		if sweep.Next([]*wire.SweepReply{gathered}); !sweep.Found() {
			t.Errorf("with the cycle through the convoy: %t, the sweep found none, and the next would do just the same", throughConvoy)
		}
	}
}

// The knot's members are all stronger, and its cycles alone have more edges than a sweep may check.
func TestAKnotDoesNotCrowdOutACycleBesideIt(t *testing.T) {
	const chain, readers = 400, 200
	g := make(graph, chain+readers+2)
	for v := range int32(chain - 1) {
		g[v] = []int32{v + 1}
	}
	for v := int32(chain); v < chain+readers; v++ {
		g[chain-1], g[v] = append(g[chain-1], v), []int32{0}
	}
	last := int32(len(g) - 1)
	g[last-1], g[last] = []int32{last}, []int32{last - 1}
	if !slices.ContainsFunc(g.cycles(), func(cycle []int32) bool { return cycle[0] == last }) {
		t.Error("the pair has no victim")
	}
}

// cycles is for a graph in which nobody is silent.
func (g graph) cycles() [][]int32 { return g.cyclesSparing(0) }
