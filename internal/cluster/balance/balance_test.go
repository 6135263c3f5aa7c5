package balance

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/lab/suite"
)

func nodesOf(capacities ...float64) (nodes []Node) {
	for _, c := range capacities {
		nodes = append(nodes, Node{Capacity: c})
	}
	return nodes
}

func apply(shards []Shard, moves []Move) int {
	for _, m := range moves {
		shards[m.Shard].Owner = m.To
	}
	return len(moves)
}

func placed(nodes []Node, n int) []Shard {
	shards := slices.Repeat([]Shard{{Owner: Nobody}}, n)
	apply(shards, Place(nodes, shards))
	return shards
}

func counts(nodes []Node, shards []Shard) []int {
	counts := make([]int, len(nodes))
	for _, s := range shards {
		counts[s.Owner]++
	}
	return counts
}

// settle moves shards as the controller would until there is nothing to do, and counts the moves.
func settle(t rapid.TB, nodes []Node, shards []Shard) (moves int) {
	for range 100 {
		n := apply(shards, ByCount(nodes, shards))
		if n == 0 {
			n = apply(shards, ByLoad(nodes, shards))
		}
		moves += n
		if n == 0 {
			return moves
		}
	}
	t.Fatalf("still moving after 100 rounds")
	return 0
}

func TestShardsAreSpreadByCapacityAndNeighboursApart(t *testing.T) {
	nodes := nodesOf(1, 1, 2)
	shards := placed(nodes, 64)
	if got := counts(nodes, shards); !slices.Equal(got, []int{16, 16, 32}) {
		t.Errorf("counts are %v", got)
	}
	if shards[0].Owner != 2 || shards[1].Owner != 0 || shards[2].Owner != 1 {
		t.Errorf("the first shards are %v", shards[:3])
	}
	if n := settle(t, nodes, shards); n != 0 {
		t.Errorf("%d moves follow the first placement", n)
	}
}

func TestANewNodeGetsItsShareWithTheFewestMoves(t *testing.T) {
	shards, nodes := placed(nodesOf(1, 1, 1), 64), nodesOf(1, 1, 1, 1)
	if n := settle(t, nodes, shards); n != 16 || !slices.Equal(counts(nodes, shards), []int{16, 16, 16, 16}) {
		t.Errorf("%d moves gave %v", n, counts(nodes, shards))
	}
}

func TestALeavingNodeGivesEverythingAndACordonedOneGetsNothing(t *testing.T) {
	nodes := nodesOf(1, 1, 1)
	shards := placed(nodes, 9)
	nodes[0].Leaving, nodes[1].Cordoned = true, true
	apply(shards, Place(nodes, shards))
	if got := counts(nodes, shards); !slices.Equal(got, []int{0, 3, 6}) {
		t.Errorf("counts are %v", got)
	}
}

func TestBusyShardsPartOnlyWhenTheLoadIsHigh(t *testing.T) {
	nodes := nodesOf(1, 1)
	shards := placed(nodes, 8)
	shards[0].Load, shards[2].Load = 500, 500
	if n := settle(t, nodes, shards); n != 0 {
		t.Errorf("a light load moved %d shards", n)
	}
	shards[0].Load, shards[2].Load = 5000, 5000
	settle(t, nodes, shards)
	if shards[0].Owner == shards[2].Owner || !slices.Equal(counts(nodes, shards), []int{4, 4}) {
		t.Errorf("shards are %v", shards)
	}
}

// No one move of these takes a quarter off their node.
func TestManyBusyShardsLeaveANodeWhileOthersIdle(t *testing.T) {
	nodes := nodesOf(1, 1, 1, 1, 1, 1, 1, 1)
	shards := placed(nodes, 64)
	for i := 0; i < 64; i += 8 {
		shards[i].Load = 3000
	}
	settle(t, nodes, shards)
	if load := newPlan(nodes, shards).load; slices.Max(load) != 3000 {
		t.Errorf("the nodes' loads are %v", load)
	}
}

// Tallyhall: 200 machines, of which 8 have four cores, and 80,000 calls a second over 64 tables.
func TestTheBusiestShardsEndOnTheLargestNodes(t *testing.T) {
	nodes := nodesOf(slices.Concat(slices.Repeat([]float64{1}, 192), slices.Repeat([]float64{4}, 8))...)
	shards := placed(nodes, 64)
	for i := range shards {
		shards[63-i].Load = 11_300 / math.Pow(float64(i+1), 0.8)
	}
	moves := settle(t, nodes, shards)
	for _, s := range shards {
		if s.Load >= Busy && nodes[s.Owner].Capacity != 4 {
			t.Errorf("a shard with %.0f calls a second is on a small node", s.Load)
		}
	}
	if n := counts(nodes, shards)[shards[63].Owner]; n != 1 {
		t.Errorf("the busiest shard is one of %d on its node", n)
	}
	t.Logf("%d moves", moves)
}

func TestMovesComeToAnEndAndNeverRaiseThePeak(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		nodes := nodesOf(rapid.SliceOfN(rapid.SampledFrom([]float64{1, 1, 2, 4}), 1, 12).Draw(t, "capacities")...)
		shards := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Shard {
			return Shard{Owner: rapid.IntRange(0, len(nodes)-1).Draw(t, "owner"), Load: float64(rapid.IntRange(0, 20_000).Draw(t, "load")),
				Large: rapid.IntRange(0, 7).Draw(t, "large") == 7}
		}), 1, 64).Draw(t, "shards")
		peak := func() (peak float64) {
			p := newPlan(nodes, shards)
			for i := range nodes {
				peak = max(peak, p.utilization(i, 0))
			}
			return peak
		}
		before := peak()
		settle(t, nodes, shards)
		if after := peak(); after > before {
			t.Fatalf("the peak rose from %v to %v", before, after)
		}
	})
}

func BenchmarkRound(b *testing.B) {
	nodes := nodesOf(slices.Repeat([]float64{1}, 1000)...)
	shards := placed(nodes, 1024)
	for b.Loop() {
		Place(nodes, shards)
		ByCount(nodes, shards)
		ByLoad(nodes, shards)
	}
}
