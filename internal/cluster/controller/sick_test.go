package controller

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

var (
	seeds = flag.Uint64("seeds", 12, "how many clusters TestSeededSickness draws")
	first = flag.Uint64("first", 1, "the first of those seeds")
)

var ailments = []struct {
	name string
	ailment
}{
	{"loss 2%", lossy(0.02)},
	{"loss 5%", lossy(0.05)},
	{"delay 30 ms", delayed(30 * ms)},
	{"a tenth of a core", stalling(90*ms, 100*ms)},
	{"100 ms in every 120", stalling(100*ms, 120*ms)},
	{"half of a core", stalling(50*ms, 100*ms)},
}

// reliefWithin leaves the moves themselves half a second of the 5 s.
const reliefWithin = 4500 * ms

func TestASickNodeGivesUpItsDuties(t *testing.T) {
	for _, a := range ailments {
		for _, size := range []struct{ nodes, zones, node int }{{3, 1, 0}, {3, 3, 2}, {6, 1, 5}, {6, 3, 1}, {200, 3, 7}} {
			t.Run(fmt.Sprintf("%s/%d nodes in %d zones", a.name, size.nodes, size.zones), func(t *testing.T) {
				c := newClinic(1, size.nodes, size.zones)
				had := c.owned(size.node)
				c.ailments[size.node] = a.ailment
				took, limit := c.relief(size.node), reliefWithin
				if size.nodes == 200 && a.name == "loss 2%" { // its first lost probe takes seconds to come, as docs/performance.md says
					limit *= 2
				}
				if c.pass(5 * time.Second); took > limit || had == 0 || c.moves > 2*had || len(c.verdicts) != 1 {
					t.Errorf("its %d shards left in %v and %d moves; the verdicts are %v", had, took, c.moves, c.verdicts)
				}
			})
		}
	}
}

func TestASickNodeGivesUpLargeShardsToo(t *testing.T) {
	c := newClinic(1, 6, 3)
	for i := range c.shards {
		c.shards[i].large = true
	}
	c.ailments[1] = delayed(30 * ms)
	if took := c.relief(1); took > reliefWithin || c.moves == 0 {
		t.Errorf("relief took %v and %d moves", took, c.moves)
	}
}

func TestASickStandbyThatOwnsNothingIsReplaced(t *testing.T) {
	c := newClinic(1, 200, 1)
	standby := c.index[c.Shards[0].Standby.ID]
	c.ailments[standby] = delayed(30 * ms)
	if took := c.relief(standby); took > reliefWithin || c.moves > 0 || c.Shards[0].Standby.ID == "" {
		t.Errorf("after %v and %d moves, the shard is %+v", took, c.moves, c.Shards[0])
	}
}

func TestTwoSickNodesDoNotHideEachOther(t *testing.T) {
	for _, a := range ailments {
		c := newClinic(1, 6, 1)
		c.ailments[0], c.ailments[5] = a.ailment, a.ailment
		if took := c.relief(0, 5); took > 2*reliefWithin || len(c.verdicts) != 2 {
			t.Errorf("with %s, relief took %v; the verdicts are %v", a.name, took, c.verdicts)
		}
	}
}

func TestNobodyIsFoundSick(t *testing.T) {
	inZone := func(c *clinic, zone string, a ailment) {
		for i, m := range c.members {
			if m.Zone == zone {
				c.ailments[i] = a
			}
		}
	}
	for name, arrange := range map[string]func(*clinic){
		"calm":                 func(*clinic) {},
		"slow everywhere":      func(c *clinic) { c.weather = delayed(30 * ms) },
		"jitter everywhere":    func(c *clinic) { c.weather = jittery(10 * ms) },
		"some loss everywhere": func(c *clinic) { c.weather = lossy(0.01) },
		"much loss everywhere": func(c *clinic) { c.weather = lossy(0.05) },
		"all stand still":      func(c *clinic) { c.weather = stalling(time.Second, 7*time.Second) },
		"zones drift apart":    func(c *clinic) { c.apart = 60 * ms },
		"one zone drifts away": func(c *clinic) { inZone(c, "2", delayed(40*ms)) },
		"one bad second": func(c *clinic) {
			c.ailments[5] = delayed(50 * ms).while(func() bool { return time.Duration(c.now)%(10*time.Second) < 700*ms })
		},
		"one long stall": func(c *clinic) { c.ailments[5] = stalling(4500*ms, time.Hour) },
		"one bad route":  func(c *clinic) { c.badRoute = [2]int{0, 5} },
		"a node that is busy with a hot table": func(c *clinic) {
			hot := c.ownerOf(0)
			c.ailments[hot], c.coresUsed = jittery(20*ms), func(node int) float64 { return map[bool]float64{true: 0.95, false: 0.2}[node == hot] }
		},
	} {
		for _, nodes := range []int{6, 60} {
			t.Run(fmt.Sprintf("%s/%d nodes", name, nodes), func(t *testing.T) {
				c := newClinic(1, nodes, 3)
				arrange(c)
				if c.pass(12 * time.Minute / time.Duration(nodes)); c.moves > 0 || len(c.verdicts) > 0 {
					t.Errorf("%d shards have moved; the verdicts are %v", c.moves, c.verdicts)
				}
			})
		}
	}
}

// Virtual machines: an idle round trip has a median of 3 ms and a p99 of 25, and the busier a node is, the slower.
func TestAmongNoisyMachinesOnlyAStolenOneIsSick(t *testing.T) {
	c := newClinic(1, 200, 1)
	c.weather = func(c *clinic) time.Duration { return time.Duration(float64(3*ms) * math.Exp(0.9*c.NormFloat64())) }
	for shard := range c.loads {
		c.loads[shard] = 10_000 / float64(shard+1)
		c.ailments[c.ownerOf(shard)] = jittery(2*ms + 4*ms/time.Duration(shard+1))
	}
	if c.pass(30 * time.Second); len(c.verdicts) > 0 {
		t.Fatalf("the verdicts are %v", c.verdicts)
	}
	stolen := c.ownerOf(20)
	c.ailments[stolen] = jittery(40 * ms).while(func() bool { return c.IntN(2) == 0 })
	if took := c.relief(stolen); took > 2*reliefWithin || len(c.verdicts) != 1 {
		t.Errorf("relief took %v, and the verdicts are %v", took, c.verdicts)
	}
}

func TestANodeAloneInADistantZoneIsSickOnlyIfItBecomesSlower(t *testing.T) {
	c := newClinic(1, 6, 1)
	c.members[5].Zone, c.apart = "far", 80*ms
	if c.pass(time.Minute); len(c.verdicts) > 0 {
		t.Fatalf("the verdicts are %v", c.verdicts)
	}
	c.ailments[5] = delayed(30 * ms)
	// It has the only copies outside the other zone.
	if c.pass(10 * time.Second); len(c.Sick) != 1 || c.Sick.Sheds("n5") || !c.hasDuties(5) {
		t.Errorf("the sick are %+v", c.Sick)
	}
}

func TestOnlyAMajorityOfTheGrantorsCanFindANodeSick(t *testing.T) {
	for name, test := range map[string]struct {
		accusers []int
		sick     bool
	}{"two grantors and all others": {[]int{0, 1, 5, 6, 7}, false}, "three grantors": {[]int{0, 1, 2}, true}} {
		c := newClinic(1, 9, 1)
		for _, i := range test.accusers {
			c.burdens[i].Findings = []record.Finding{{Addr: "n8", Sure: true, By: 32 * ms, Share: 1}}
		}
		if c.reviewHealth(&c.round); c.sick.Has("n8") != test.sick {
			t.Errorf("on the word of %s, the sick are %v", name, c.sick)
		}
	}
}

func TestABusyNodeThatLosesPacketsIsSick(t *testing.T) {
	c := newClinic(1, 6, 1)
	c.ailments[5], c.coresUsed = lossy(0.05), func(node int) float64 { return map[bool]float64{true: 0.95, false: 0.2}[node == 5] }
	if took := c.relief(5); took > reliefWithin {
		t.Errorf("relief took %v", took)
	}
}

// The owner of one hot table is full of packets until it has relays, and it and they stay slower than idle nodes.
func TestACrowdedNodeIsSickOnlyIfItsLoadCannotExplainIt(t *testing.T) {
	const hot, relay = 7, 8
	spells := func(c *clinic) time.Duration {
		return jittery(100 * ms).while(func() bool { return time.Duration(c.now)%(13*time.Second) < 3*time.Second })(c)
	}
	for name, test := range map[string]struct {
		others  float64 // the load of two more crowded owners
		node    int
		ailment ailment
		sick    bool
	}{
		"it is the only busy owner":        {0, hot, jittery(30 * ms), false},
		"it is far over its capacity":      {0, hot, delayed(200 * ms), false},
		"the others have far less":         {5000, hot, jittery(30 * ms), false},
		"the others do as much, in time":   {15_000, hot, jittery(30 * ms), true},
		"only its first seconds were slow": {15_000, hot, delayed(0), false},
		"it has bad spells of 3 s":         {15_000, hot, spells, false},
		"it loses packets":                 {0, hot, lossy(0.05), true},
		"it is the only relay":             {0, relay, jittery(30 * ms), false},
		"it is a relay among quick ones":   {5000, relay, jittery(30 * ms), true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClinic(1, 16, 1)
			for node, load := range map[int]float64{hot: 20_000, relay: 0, 9: test.others, 10: test.others} {
				for _, shard := range c.Owned(c.members[node].ID) {
					c.loads[shard] = load / 4
				}
				c.crowded[node] = load > 0 || node == relay
			}
			c.ailments[hot] = jittery(100 * ms)
			if c.pass(3 * time.Second); len(c.verdicts) > 0 {
				t.Fatalf("before it has relays, the verdicts are %v", c.verdicts)
			}
			clear(c.ailments)
			c.ailments[test.node], c.moved = test.ailment, c.now.Add(time.Hour) // no move for load
			if c.pass(30 * time.Second); len(c.verdicts) > 1 || c.Sick.Has(c.members[test.node].Addr) != test.sick {
				t.Errorf("the verdicts are %v", c.verdicts)
			}
		})
	}
}

// Its packets fill the machine, and not the process. So only a move can show that the shard is the cause.
func TestAShardThatWouldSlowAnyNodeMovesEverMoreSeldom(t *testing.T) {
	c := newClinic(1, 12, 1)
	c.loads[0] = 15_000
	for i := range c.members {
		c.ailments[i] = jittery(20 * ms).while(func() bool { return c.ownerOf(0) == i })
	}
	if c.pass(10 * time.Minute); c.Shards[0].Epoch > 5 || len(c.verdicts) > 4 {
		t.Errorf("in ten minutes it has moved %d times; the verdicts are %v", c.Shards[0].Epoch-1, c.verdicts)
	}
}

func TestTheHeirOfABusyShardHasTimeToWorkOffItsPile(t *testing.T) {
	c := newClinic(1, 12, 1)
	c.loads[0] = 15_000
	c.pass(time.Second)
	c.members[c.ownerOf(0)].Draining = true
	c.pass(roundEvery)
	c.ailments[c.ownerOf(0)] = jittery(100 * ms)
	c.pass(4 * time.Second)
	clear(c.ailments)
	if c.pass(10 * time.Second); len(c.verdicts) > 0 {
		t.Errorf("the verdicts are %v", c.verdicts)
	}
}

func TestASickNodesShardGoesToANodeThatHasNotBeenSuspected(t *testing.T) {
	heir := func(arrange func(*clinic)) int {
		c := newClinic(1, 80, 1)
		arrange(c)
		c.ailments = map[int]ailment{c.ownerOf(9): delayed(30 * ms)}
		c.relief(c.ownerOf(9))
		return c.ownerOf(9)
	}
	usual := heir(func(*clinic) {})
	if heir(func(c *clinic) {
		c.ailments[usual] = delayed(50 * ms)
		c.pass(700 * ms)
	}) == usual {
		t.Errorf("it goes to n%d, though that has just had a bad second", usual)
	}
}

func TestABusyShardLeavesASecondSickNodeIfTheFirstStayedSickWithoutIt(t *testing.T) {
	c := newClinic(1, 12, 1)
	c.loads[0] = 15_000
	for range 2 {
		owner := c.ownerOf(0)
		c.ailments[owner] = delayed(30 * ms)
		if took := c.relief(owner); took > reliefWithin {
			t.Fatalf("the relief of n%d took %v", owner, took)
		}
		c.pass(10 * time.Second)
	}
}

func TestNoMoreIsShedThanTheOthersCanCarry(t *testing.T) {
	for name, test := range map[string]struct {
		nodes       int
		arrange     func(*clinic)
		sick, sheds int
	}{
		"their cores are nearly full": {6, func(c *clinic) { c.coresUsed = func(int) float64 { return 0.7 } }, 1, 0},
		"one of three is draining":    {3, func(c *clinic) { c.members[1].Draining = true }, 1, 0},
		"over a third are sick": {5, func(c *clinic) {
			c.pass(5 * time.Second)
			c.ailments[1] = lossy(0.05)
		}, 2, 1},
	} {
		c := newClinic(1, test.nodes, 1)
		c.ailments[0] = delayed(30 * ms)
		test.arrange(c)
		c.pass(20 * time.Second)
		sheds := 0
		for _, s := range c.Sick {
			if s.Sheds == c.hasDuties(c.index[s.Addr]) {
				t.Errorf("when %s, %+v has %d shards", name, s, c.owned(c.index[s.Addr]))
			} else if s.Sheds {
				sheds++
			}
		}
		if len(c.Sick) != test.sick || sheds != test.sheds {
			t.Errorf("when %s, the sick are %+v", name, c.Sick)
		}
		before := c.owned(0)
		clear(c.ailments)
		if c.until(time.Minute, func() bool { return c.owned(0) < before }); len(c.Sick) > 0 {
			t.Errorf("when %s, it loses shards as it gets well, or %+v stay sick", name, c.Sick)
		}
	}
}

// twoOfFiveSick has n0 a little slow, and n1 far worse soon afterwards. Only one of five may shed its duties.
func twoOfFiveSick() *clinic {
	c := newClinic(1, 5, 1)
	c.ailments[0] = delayed(30 * ms)
	c.pass(5 * time.Second)
	c.ailments[1] = lossy(0.05)
	c.pass(10 * time.Second)
	return c
}

func TestASickNodeThatKeepsItsShardsGetsMoreOnlyIfNobodyElseCanTakeThem(t *testing.T) {
	c := twoOfFiveSick()
	had := c.owned(1)
	c.members[4].Draining = true
	if c.pass(roundEvery); !c.Sick.Has("n1") || c.owned(4) > 0 || c.owned(1) > had {
		t.Errorf("it had %d shards and has %d, and the draining node has %d; the sick are %+v", had, c.owned(1), c.owned(4), c.Sick)
	}
	c.members[2].Draining, c.members[3].Draining = true, true
	if c.pass(time.Second); c.owned(2)+c.owned(3) > 0 {
		t.Errorf("the last healthy nodes cannot be drained; the sick are %+v", c.Sick)
	}
}

func TestTheWorseOfTwoSickNodesGivesUpItsShards(t *testing.T) {
	suite.KnownIssue(t)
	if c := twoOfFiveSick(); c.owned(1) > 0 {
		t.Errorf("it has %d shards; the sick are %+v", c.owned(1), c.Sick)
	}
}

func TestTheOnlyCrowdedOwnerIsSickIfItLacksCPU(t *testing.T) {
	suite.KnownIssue(t)
	c := newClinic(1, 16, 1)
	hot := c.ownerOf(0)
	c.loads[0], c.crowded[hot], c.ailments[hot] = 20_000, true, stalling(90*ms, 100*ms)
	if c.pass(30 * time.Second); !c.Sick.Has(c.members[hot].Addr) {
		t.Error("it has a tenth of a core, and is not sick")
	}
}

// Each has a single peer, and a packet that is lost twice looks like a stall.
func TestThreeNodesThatAllLosePacketsSeldomFindOneSick(t *testing.T) {
	suite.Long(t)
	var verdicts []string
	for seed := range uint64(6) {
		c := newClinic(seed, 3, 1)
		c.weather = lossy(0.05)
		c.pass(10 * time.Minute)
		verdicts = append(verdicts, c.verdicts...)
	}
	if len(verdicts) > 1 {
		t.Errorf("in an hour, the verdicts are %v", verdicts)
	}
}

func TestANodeThatIsWellGetsShardsGradually(t *testing.T) {
	c := newClinic(1, 6, 1)
	c.ailments[5] = lossy(0.02)
	if c.pass(time.Minute); c.owned(5) > 0 {
		t.Fatal("it has shards while it is still sick")
	}
	clear(c.ailments)
	var counts []int
	for range 50 {
		c.pass(time.Second)
		counts = append(counts, c.owned(5))
	}
	for i := range counts[1:] {
		if step := counts[i+1] - counts[i]; step < 0 || step > 1 || counts[15] > 0 || counts[len(counts)-1] < 10 {
			t.Fatalf("its shards, second by second, are %v", counts)
		}
	}
}

func TestANodeThatFlapsGetsShardsEverMoreSeldom(t *testing.T) {
	suite.Long(t)
	for _, period := range []time.Duration{10 * time.Second, 40 * time.Second, 2 * time.Minute} {
		c := newClinic(1, 6, 1)
		c.ailments[5] = lossy(0.05).while(func() bool { return time.Duration(c.now)%period < 5*time.Second })
		if c.pass(15 * time.Minute); len(c.verdicts) == 0 || len(c.verdicts) > 4 || c.owned(5) > 0 {
			t.Errorf("sick for 5 s in every %v, it has %d shards after %d verdicts", period, c.owned(5), len(c.verdicts))
		}
	}
}

// Each stall that finds it with shards would be a failover.
func TestANodeThatKeepsStandingStillIsLeftWithoutShards(t *testing.T) {
	suite.Long(t)
	for every, most := range map[time.Duration]int{7: 2, 15: 2, 60: 4, 300: 6} {
		c, failovers := newClinic(1, 4, 1), 0
		stall := func() {
			end := c.now.Add(1200 * ms)
			c.ailments[3] = func(*clinic) time.Duration { return max(end.Sub(c.now), 0) }
			failovers += min(c.owned(3), 1)
		}
		for range 12 {
			stall()
			c.pass(every * time.Second)
		}
		if failovers > most {
			t.Errorf("with 12 stalls %d s apart, it failed over %d times", every, failovers)
		}
		if c.pass(3 * every * time.Second); c.owned(3) == 0 {
			t.Errorf("%d s after the last of them, it has no shard", 4*every)
		}
		c.pass(11 * time.Minute)
		stall()
		if c.pass(3 * time.Second); c.owned(3) < 16 {
			t.Error("a single stall long afterwards takes shards away")
		}
	}
}

func TestANodeWithShortStallsSecondsApartIsSick(t *testing.T) {
	for stall, period := range map[time.Duration]time.Duration{350 * ms: 2 * time.Second, 500 * ms: 5 * time.Second} {
		c := newClinic(1, 6, 1)
		c.ailments[5] = stalling(stall, period)
		if took := c.relief(5); took > 5*period {
			t.Errorf("with a stall of %v in every %v, relief took %v", stall, period, took)
		}
	}
}

func TestANewControllerKeepsASickNodeEmpty(t *testing.T) {
	c := newClinic(1, 6, 1)
	c.ailments[5] = delayed(30 * ms)
	c.relief(5)
	c.ward = health.Ward{}
	clear(c.ailments)
	if took := c.until(time.Minute, func() bool { return c.hasDuties(5) }); took < 20*time.Second || took == time.Minute {
		t.Errorf("it has duties again after %v", took)
	}
}

func TestAControllerThatReturnsKeepsASickNodeEmpty(t *testing.T) {
	c := newClinic(1, 6, 1)
	c.ailments[5] = delayed(30 * ms)
	c.relief(5)
	c.now = c.now.Add(time.Minute) // in which another was the controller, and had the verdicts
	clear(c.ailments)
	for _, w := range c.watchers {
		w.findings = nil
		clear(w.probes)
	}
	if took := c.until(time.Minute, func() bool { return !c.Sick.Has(c.members[5].Addr) }); took < 20*time.Second || took == time.Minute {
		t.Errorf("it is well after %v", took)
	}
}

func TestAGrantorSendsFewProbesHoweverLargeTheCluster(t *testing.T) {
	c := newClinic(1, 300, 3)
	c.weather, c.watchers[0].sent = lossy(0.01), 0
	if c.pass(5 * time.Second); c.watchers[0].sent > 5*1000 {
		t.Errorf("it sent %d in 5 s", c.watchers[0].sent)
	}
}

// Each seed draws a cluster, its large shards, its weather and its sick nodes.
func TestSeededSickness(t *testing.T) {
	suite.Long(t)
	var reliefs []time.Duration
	for seed := *first; seed < *first+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 1))
		nodes := []int{3, 5, 6, 9, 16, 40, 100}[r.IntN(7)]
		c := newClinic(seed, nodes, []int{1, 3}[r.IntN(2)])
		for i, large := 0, rand.New(rand.NewPCG(seed, 2)); i < len(c.shards); i++ {
			c.shards[i].large = large.IntN(4) == 0
		}
		jitter, loss := time.Duration(r.IntN(4))*ms, []float64{0, 0, 0.001, 0.01}[r.IntN(4)]
		c.weather = func(c *clinic) time.Duration { return jittery(jitter)(c) + lossy(loss)(c) }
		if c.pass(30 * time.Second); c.moves > 0 || len(c.verdicts) > 0 {
			t.Errorf("seed %d: among %d nodes with a jitter of %v and a loss of %v, the verdicts are %v", seed, nodes, jitter, loss, c.verdicts)
			continue
		}
		node, a := c.ownerOf(r.IntN(len(c.Shards))), ailments[r.IntN(len(ailments))]
		c.ailments[node] = a.ailment
		took := c.relief(node)
		if standsOut := loss < 0.01; standsOut {
			if reliefs = append(reliefs, took); took > 4*reliefWithin {
				t.Errorf("seed %d: with %s among %d nodes, relief took %v", seed, a.name, nodes, took)
			}
		}
		clear(c.ailments)
		c.pass(90 * time.Second)
		if isOther := func(name string) bool { return name != c.members[node].Name }; len(c.Sick) > 0 || slices.ContainsFunc(c.verdicts, isOther) {
			t.Errorf("seed %d: after %s at n%d of %d, in a jitter of %v and a loss of %v, the verdicts are %v and the sick %v", seed, a.name, node, nodes, jitter, loss, c.verdicts, c.Sick)
		}
	}
	if slices.Sort(reliefs); len(reliefs) > 0 {
		t.Logf("relief took %v at the median, %v at the 90th percentile and %v at worst", reliefs[len(reliefs)/2], reliefs[len(reliefs)*9/10], reliefs[len(reliefs)-1])
	}
}
