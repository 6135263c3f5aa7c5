package balance

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

// inZones lists the nodes zone by zone, so that the first in line are all of one.
func inZones(zones, each int) (nodes []Node) {
	for i := range zones * each {
		nodes = append(nodes, Node{Capacity: 1, Place: record.Place{Zone: fmt.Sprint(i / each), Machine: fmt.Sprint(i)}})
	}
	return nodes
}

func countByZone(nodes []Node, shards []Shard) map[string]int {
	counts := map[string]int{}
	for _, s := range shards {
		counts[nodes[s.Owner].Place.Zone]++
	}
	return counts
}

// settleStandbys starts from none, if it is given none.
func settleStandbys(t rapid.TB, nodes []Node, shards []Shard, standbys []Standby) []Standby {
	if standbys == nil {
		standbys = slices.Repeat([]Standby{{Node: Nobody}}, len(shards))
	}
	for range 100 {
		moves := BetterStandbys(nodes, shards, standbys)
		for _, m := range moves {
			standbys[m.Shard].Node = m.To
		}
		if len(moves) == 0 {
			return standbys
		}
	}
	t.Fatalf("standbys still change after 100 rounds")
	return nil
}

func wantOtherZones(t *testing.T, nodes []Node, shards []Shard, standbys []Standby) {
	t.Helper()
	for i, s := range shards {
		if zone := nodes[s.Owner].Place.Zone; zone == nodes[standbys[i].Node].Place.Zone {
			t.Errorf("shard %d and its standby are both in zone %s", i, zone)
		}
	}
}

func TestNodesOnOneMachineCountAsOnePlace(t *testing.T) {
	nodes := inZones(1, 232)
	for i := range 42 {
		nodes[i].Place.Machine = fmt.Sprint("large", i/6)
	}
	used := map[string]bool{}
	for _, s := range placed(nodes, 64) {
		used[nodes[s.Owner].Place.Machine] = true
	}
	if len(used) != 64 {
		t.Errorf("64 shards are on %d machines of 197", len(used))
	}
}

func TestShardsAndStandbysSpreadOutWhenAZoneIsBack(t *testing.T) {
	for _, each := range []int{3, 67} {
		nodes := inZones(3, each)
		shards := placed(nodes[:2*each], 63)
		standbys := settleStandbys(t, nodes[:2*each], shards, nil)
		wantOtherZones(t, nodes, shards, standbys)
		if moves, got := settle(t, nodes, shards), fmt.Sprint(countByZone(nodes, shards)); moves != 21 || got != "map[0:21 1:21 2:21]" {
			t.Errorf("with %d nodes in each zone, %d moves gave %s", each, moves, got)
		}
		standbys = settleStandbys(t, nodes, shards, standbys)
		wantOtherZones(t, nodes, shards, standbys)
		if each == 3 && !slices.ContainsFunc(standbys, func(s Standby) bool { return s.Node >= 2*each }) {
			t.Error("the zone that is back has no standby")
		}
	}
}

func TestALossLeavesTheShardsAboutEven(t *testing.T) {
	for what, lost := range map[string]int{"a node": 1, "a zone": 3} {
		nodes := inZones(3, 3)
		shards := placed(nodes, 108)
		for i, standby := range settleStandbys(t, nodes, shards, nil) {
			if shards[i].Owner < lost {
				shards[i].Owner = standby.Node
			}
		}
		if heirs := counts(nodes, shards)[3:]; slices.Max(heirs) != slices.Min(heirs) {
			t.Errorf("without %s, the other zones' nodes have %v shards", what, heirs)
		}
	}
}

func TestAStandbyIsAsFarFromItsOwnerAsCanBe(t *testing.T) {
	nodes := inZones(2, 3)[:4]
	nodes[1].Place = nodes[0].Place
	var tried []int
	for _, want := range []int{3, 2, 1, 3} { // once all have failed, they count alike again
		moves := Standbys(nodes, []Shard{{Owner: 0}}, []Standby{{Node: Nobody, Tried: tried}})
		if !slices.Equal(moves, []Move{{0, want}}) {
			t.Errorf("after %v have failed, the choice is %v", tried, moves)
		}
		tried = append(tried, want)
	}
	if moves := Standbys(nodes[:1], []Shard{{Owner: 0}}, []Standby{{Node: Nobody}}); len(moves) > 0 {
		t.Errorf("a node alone gets the standby %v", moves)
	}
}

func TestMovesAmongPlacesComeToAnEnd(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		name := rapid.SampledFrom([]string{"a", "b", "c"})
		nodes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Node {
			return Node{Capacity: rapid.SampledFrom([]float64{1, 1, 2, 4}).Draw(t, "capacity"), Place: record.Place{Zone: name.Draw(t, "zone"), Machine: name.Draw(t, "machine")}}
		}), 2, 16).Draw(t, "nodes")
		shards := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Shard {
			return Shard{Owner: rapid.IntRange(0, len(nodes)-1).Draw(t, "owner"), Load: float64(rapid.IntRange(0, 20_000).Draw(t, "load")),
				Large: rapid.IntRange(0, 7).Draw(t, "large") == 7}
		}), 1, 64).Draw(t, "shards")
		settle(t, nodes, shards)
		for i, standby := range settleStandbys(t, nodes, shards, nil) {
			if standby.Node == Nobody || standby.Node == shards[i].Owner {
				t.Fatalf("shard %d of node %d has the standby %d", i, shards[i].Owner, standby.Node)
			}
		}
	})
}

func BenchmarkReviewOfStandbys(b *testing.B) {
	nodes := inZones(3, 67)
	shards := placed(nodes, 1024)
	standbys := settleStandbys(b, nodes, shards, nil)
	for b.Loop() {
		BetterStandbys(nodes, shards, standbys)
	}
}

func TestABusyShardsStandbyIsTheLeastBusyNode(t *testing.T) {
	nodes := inZones(1, 4)
	shards := placed(nodes, 64)
	standbys := settleStandbys(t, nodes, shards, nil)
	for i, load := range []float64{30_000, 20_000, 10_000, 3000} {
		shards[i].Load = load
	}
	standbys = settleStandbys(t, nodes, shards, standbys)
	for i, standby := range standbys[:3] {
		if standby.Node != shards[3].Owner {
			t.Errorf("shard %d has the standby %d, and the least busy node is %d", i, standby.Node, shards[3].Owner)
		}
	}
	shards[3].Load = 11_000
	if moves := BetterStandbys(nodes, shards, standbys); len(moves) > 0 {
		t.Errorf("a difference of a tenth replaces standbys: %v", moves)
	}
}

func TestNoOwnerIsABusyShardsStandbyWhileNodesAreIdle(t *testing.T) {
	for _, c := range []struct{ zones, each, busy int }{{1, 200, 64}, {3, 67, 64}, {1, 84, 20}, {3, 30, 20}} {
		nodes := inZones(c.zones, c.each)
		shards := placed(nodes, 64)
		standbys := settleStandbys(t, nodes, shards, nil)
		for i := range c.busy {
			shards[i].Load = 5000
		}
		for i, standby := range settleStandbys(t, nodes, shards, standbys)[:c.busy] {
			if slices.ContainsFunc(shards[:c.busy], func(s Shard) bool { return s.Owner == standby.Node }) {
				t.Errorf("%+v: the standby of shard %d owns a busy shard", c, i)
			}
		}
	}
}

func TestABusyShardsStandbyDoesNotChaseALightOnes(t *testing.T) {
	nodes := inZones(2, 3)[:5]
	nodes[2].Place, nodes[4].Place = nodes[1].Place, nodes[3].Place
	shards := []Shard{{Owner: 1}, {}, {}, {}, {Load: idle}, {Owner: 2, Load: 2667}} // just Busy where it is
	settle(t, nodes, shards)
	wantOtherZones(t, nodes, shards, settleStandbys(t, nodes, shards, nil))
}
