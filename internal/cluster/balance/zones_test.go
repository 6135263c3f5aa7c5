package balance

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/lab/suite"
)

func TestEveryMoveGoesToAnotherZone(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		nodes := inZones(rapid.IntRange(2, 3).Draw(t, "zones"), rapid.IntRange(2, 4).Draw(t, "each"))
		node, busiest := rapid.IntRange(0, len(nodes)-1), rapid.SampledFrom([]int{0, 20_000}).Draw(t, "busiest")
		shards := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Shard {
			return Shard{Owner: node.Draw(t, "owner"), Load: float64(rapid.IntRange(0, busiest).Draw(t, "load"))}
		}), 1, 64).Draw(t, "shards")
		odd := &nodes[node.Draw(t, "odd")]
		for _, leaving := range []bool{true, false} {
			odd.Leaving = leaving
			for _, decide := range slices.Repeat([]func([]Node, []Shard) []Move{Place, ByCount, ByLoad}, 8) {
				moves := decide(nodes, shards)
				for _, m := range moves {
					if from := shards[m.Shard].Owner; nodes[from].Place.Zone == nodes[m.To].Place.Zone {
						t.Fatalf("shard %d moves from node %d to %d", m.Shard, from, m.To)
					}
				}
				apply(shards, moves)
			}
		}
		if got := counts(nodes, shards); busiest == 0 && slices.Max(got) > slices.Min(got)+1 {
			t.Fatalf("the counts stay at %v", got)
		}
	})
}

func TestALeavingNodeUsesItsOwnZoneIfNoOtherTakesItsShard(t *testing.T) {
	nodes := inZones(2, 2)
	nodes[0].Leaving, nodes[2].Cordoned = true, true
	if moves := Place(nodes, []Shard{{Owner: 0, Tried: []int{3}}}); !slices.Equal(moves, []Move{{0, 1}}) {
		t.Errorf("the moves are %v", moves)
	}
}
