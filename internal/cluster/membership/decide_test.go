package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// coordinators returns the states of a cluster that has just lost its power, with one letter for each:
// g for a good disk, o for an old one, e for an empty one, and - for a node that is silent and so is left out.
func coordinators(disks string) (states []State) {
	good := record.Checkpoint{Cluster: record.Cluster{ID: "test/1", Group: "last", Generation: 7}, Revision: 900, Epoch: 500, Tables: record.Tables{"7": {Budget: 70}}}
	for i := range disks {
		name := string(rune('a' + i))
		good.Coordinators.Nodes = append(good.Coordinators.Nodes, record.Node{Name: name, Addr: name, Peer: name})
	}
	old := good
	old.Cluster.Generation, old.Revision, old.Epoch, old.Tables = 6, 5000, 3, nil
	for i, kind := range disks {
		disk := map[rune]Disk{'g': {Checkpoint: good, CaughtUp: true}, 'o': {Checkpoint: old, CaughtUp: true}, 'e': {Checkpoint: old}}[kind]
		if kind != '-' {
			states = append(states, State{Node: good.Coordinators.Nodes[i], Disk: disk}.Stop("attempt"+string(rune('a'+i))))
		}
	}
	return states
}

func TestWhenTheCoordinatorsStartAfterAFullStop(t *testing.T) {
	for disks, waitsFor := range map[string]string{
		"g": "", "ggg": "", "ogg": "", "egg": "", "gggg-": "", "-oggg": "", "eggg-": "", "eeggg": "",
		"e":     "are empty",
		"eeg":   "those of a, b are empty",
		"eegg-": "those of a, b are empty",
		"gg-":   "waiting for c:",
		"og-":   "waiting for c:",
		"g--":   "waiting for b, c:",
		"ggg--": "waiting for all but one of d, e:",
	} {
		states := coordinators(disks)
		// However long they wait, a silent node may be serving out of reach.
		d := Decide(states[0], states[1:], 1000*time.Hour)
		if waitsFor != "" {
			if d.Action != Wait || !strings.Contains(d.Why, waitsFor) || !strings.Contains(d.Why, "rowlock recover") {
				t.Errorf("%s: got %+v, want a wait with %q", disks, d, waitsFor)
			}
		} else if d.Action != Accept {
			t.Errorf("%s: got %+v, want a plan", disks, d)
		} else if first := d.Plan.First(); first.Cluster.Floor != 600 || first.Cluster.Generation != 8 || first.Tables["7"].Budget != 70 {
			t.Errorf("%s: it starts from %+v", disks, first)
		}
	}
}

func TestOnlyASeedThatHasTakenACoordinatorsPlaceIsWaitedFor(t *testing.T) {
	for _, c := range []struct {
		before, now, unheard string
		want                 Action
	}{
		{"a b c", "a b x", "x", Wait},
		{"a b c", "a b x", "", Accept},
		{"a b c", "a b c x", "x", Accept},
		{"a b c y", "a b c x", "x", Accept},
		{"a b c x", "a b x", "x", Accept},
		{"a b y", "a b x", "x", Accept},
		{"", "a b x", "x", Accept}, // as in a folder of release 0.1.0
	} {
		states := coordinators("ggg")
		states[1].Seeds = strings.Fields(c.before)
		states[1] = states[1].Join("last").Stop("next")
		states[1].Seeds, states[1].Unheard = strings.Fields(c.now), strings.Fields(c.unheard)
		if d := Decide(states[0], states[1:], time.Hour); d.Action != c.want {
			t.Errorf("%+v: got %+v", c, d)
		}
	}
}

func TestALiveQuorumIsJoinedWhateverTheDisk(t *testing.T) {
	for _, disks := range []string{"gg-", "og-", "eg-"} {
		states := coordinators(disks)
		states[1] = states[1].Join("last").Vote()
		states[1].HasLeader = true
		if d := Decide(states[0], states[1:], 0); d.Action != Join {
			t.Errorf("%s: got %+v", disks, d)
		}
	}
}

// The fourth party reported, then joined the old group of two voters, and the first party was one of those until it restarted.
// The seeded schedules do not come upon this.
func TestNobodyStartsBeforeEveryPartyHasAccepted(t *testing.T) {
	states := coordinators("gggg-")
	plan := Decide(states[0], states[1:], 0).Plan
	for i := range 3 {
		states[i] = states[i].Accept(plan)
	}
	joined := states[3].Join("last")
	for _, c := range []struct {
		fourth []State
		want   Action
	}{{nil, Wait}, {states[3:], Wait}, {[]State{joined}, Stop}, {[]State{states[3].Stop("later")}, Stop}, {[]State{states[3].Accept(plan)}, Found}} {
		if d := Decide(states[0], slices.Concat(states[1:3], c.fourth), 0); d.Action != c.want {
			t.Errorf("with the fourth as %+v: got %v, want %v", c.fourth, d.Action, c.want)
		}
	}
	for _, moved := range []State{joined.Stop("later"), states[3].Stop("restarted")} {
		if d := Decide(moved, states[:3], 0); d.Action == Accept {
			t.Errorf("another attempt accepts %+v", d.Plan)
		}
	}
}

// Twice the fifth alone has saved a plan's checkpoint before the power failed. If the others then took a generation that
// is lower, its stale checkpoint would later pass for the latest. The seeded schedules do not come upon this either.
func TestAGenerationIsAboveEveryPlanThatWasAccepted(t *testing.T) {
	states := coordinators("ggggg")
	for range 2 {
		plan := Decide(states[0], states[1:], 0).Plan
		for i, s := range states {
			s = s.Accept(plan)
			if i == 4 {
				s = s.Found()
			}
			states[i] = s.Stop(s.Attempt + "'")
		}
	}
	if plan := Decide(states[0], states[1:4], 0).Plan; plan.Generation <= states[4].Disk.Cluster.Generation {
		t.Errorf("generation %d follows %d", plan.Generation, states[4].Disk.Cluster.Generation)
	}
}

// moving returns the states of a, b, c and d just after a power loss, while d is taking c's place. All have saved that.
func moving(t *testing.T) (states []State, before record.Checkpoint) {
	states = coordinators("gggg")
	before = states[0].Disk.Checkpoint
	before.Coordinators.Nodes = before.Coordinators.Nodes[:3]
	list, err := before.Coordinators.Begin("c", states[3].Node)
	if err != nil {
		t.Fatal(err)
	}
	for i := range states {
		states[i].Disk.Coordinators = list
		states[i].Disk.Revision++
	}
	return states, before
}

// A change may have been saved by a and d alone, or before the move by a and c. If a's disk is bad, only that other one has it.
func TestAPlanDuringAMoveLeavesOutNobody(t *testing.T) {
	states, _ := moving(t)
	if d := Decide(states[0], states[1:], 0); d.Action != Accept {
		t.Fatalf("with all four: got %+v", d)
	}
	for silent := 1; silent < 4; silent++ {
		if d := Decide(states[0], slices.Delete(slices.Clone(states), silent, silent+1)[1:], time.Hour); d.Action != Wait {
			t.Errorf("a plan leaves out %s: %+v", states[silent].Node.Name, d)
		}
	}
}

// A change may have been saved by any two of a, b and d. The folder of c, which is leaving, makes up for none of them.
func TestTwoEmptyFoldersOfThreeWaitDuringAMoveToo(t *testing.T) {
	for _, empty := range [][2]int{{0, 1}, {0, 3}, {1, 3}} {
		states, _ := moving(t)
		states[empty[0]].Disk.CaughtUp, states[empty[1]].Disk.CaughtUp = false, false
		if d := Decide(states[0], states[1:], time.Hour); d.Action != Wait || !strings.Contains(d.Why, "are empty") {
			t.Errorf("with the folders %v empty: got %+v", empty, d)
		}
	}
}

// While only a has the new list, one bad disk leaves three old coordinators that would start without d.
func TestANewcomerWaitsUntilTheOldCoordinatorsHaveSavedTheMove(t *testing.T) {
	for saved := range 4 {
		states, before := moving(t)
		for i := range 3 {
			states[i] = states[i].Join("last").Vote()
			states[i].HasLeader = true
			if i >= saved {
				states[i].Disk.Checkpoint = before
			}
		}
		voting := states[3].Join("last").Vote()
		voting.HasLeader = true
		for next, newcomer := range map[Action]State{Join: states[3], FinishMove: voting} {
			if saved < 2 {
				next = Wait
			}
			if d := Decide(newcomer, states[:3], time.Hour); d.Action != next {
				t.Errorf("the newcomer is %s, and %d have saved the move: got %v, want %v", newcomer.Phase, saved, d.Action, next)
			}
		}
	}
}

// b stays, but was away while d took c's place. If c is emptied and a's disk goes back, b's is the second of three that know of no move.
func TestAMoveWaitsForEveryCoordinatorThatMissedTheLast(t *testing.T) {
	for missed, name := range []string{"a", "b", "c"} {
		states, before := moving(t)
		c := states[3].Disk.Checkpoint
		states[missed].Disk.Checkpoint = before
		c.Moved, c.Coordinators = AfterMove(c, states), c.Coordinators.Finish()
		next, _ := c.Coordinators.Begin("b", record.Node{Name: "e", Addr: "e"})
		if err := CheckMove(c, next, states, nil); err == nil || !strings.HasPrefix(err.Error(), name+" is not known") {
			t.Errorf("%s has missed the last move: got %v", name, err)
		}
		if err := CheckMove(c, next, states, []string{name}); err != nil {
			t.Errorf("%s has been given up: got %v", name, err)
		}
		states[missed].Disk.Checkpoint = c
		if err := CheckMove(c, next, states, nil); err != nil {
			t.Errorf("%s has caught up: got %v", name, err)
		}
	}
}

// It is still named, and its group has a leader and the higher generation.
func TestAMemberStopsOnceItHearsOfAMoveThatItsGroupMissed(t *testing.T) {
	states, before := moving(t)
	moved := states[0].Disk.Checkpoint
	moved.Coordinators = moved.Coordinators.Finish()
	for group, want := range map[string]Action{"last": Rest, "second": Stop} {
		s := states[0].Join(group).Vote()
		s.Disk.Checkpoint, s.HasLeader = before, true
		if s.Disk.Cluster.Group = group; group == "second" {
			s.Disk.Cluster.Generation++
		}
		if d := Decide(s.Learn(moved), nil, 0); d.Action != want {
			t.Errorf("in the group %q: got %+v, want %v", group, d, want)
		}
	}
}

// Every lock goes with the group, so an election that takes long is no reason to give it up.
func TestAMemberStaysForAsLongAsItsQuorumMayReturn(t *testing.T) {
	for restarted, want := range []Action{Wait, Wait, Stop} {
		states := coordinators("ggg")
		voters := []Party{states[0].Party(), states[1].Party(), states[2].Party()}
		for i := range states {
			states[i] = states[i].Join("last").Vote()
			states[i].Voters = voters
			if i >= 3-restarted {
				states[i] = states[i].Stop("later")
			}
		}
		if d := Decide(states[0], states[1:], time.Hour); d.Action != want {
			t.Errorf("with %d restarted: got %+v, want %v", restarted, d, want)
		}
	}
}

// A generation that too few disks have could be used twice, or outrank a later group's.
func TestAPlanNeedsAMajorityThatCanSaveIt(t *testing.T) {
	for disks, mayBeFull := range map[string]int{"ggg": 1, "gggg-": 1, "ggggg": 2} {
		for full := range mayBeFull + 2 {
			states := coordinators(disks)
			p := Decide(states[0], states[1:], 0).Plan
			for i := range states {
				if i < full {
					states[i] = states[i].Bind(p)
				} else {
					states[i] = states[i].Accept(p)
				}
			}
			if d := Decide(states[len(states)-1], states, 0); (d.Action == Found) != (full <= mayBeFull) {
				t.Errorf("%s, of which %d are full: got %+v", disks, full, d)
			}
		}
	}
}

// Three old folders have started a group by the list from before c was moved to d, and it is the only one that serves. It cannot know that,
// for d may have gone on through further moves. So it gives way to any node that knew of the move, and then needs only d's address to answer.
func TestAGroupFromBeforeAMoveGivesWayAndStartsAgainWithTheNewcomer(t *testing.T) {
	states, before := moving(t)
	moved := states[3].Disk.Checkpoint
	moved.Coordinators = moved.Coordinators.Finish()
	before.Cluster.Group, before.Cluster.Generation, before.Epoch = "second", 8, 9000
	for i := range 3 {
		s := states[i].Join("second").Vote()
		s.Disk.Checkpoint, s.HasLeader = before, true
		s = s.Learn(moved)
		if d := Decide(s, nil, 0); d.Action != Stop {
			t.Fatalf("%s goes on: %+v", s.Node.Name, d)
		}
		states[i] = s.Stop("later")
	}
	if d := Decide(states[0], states[1:3], time.Hour); d.Action != Wait || !strings.HasPrefix(d.Why, "waiting for d:") {
		t.Errorf("without d: got %+v", d)
	}
	states[3].Disk = Disk{}.Learn(moved) // an empty folder
	d := Decide(states[0], states[1:], 0)
	if d.Action != Accept || d.Plan.Generation <= 8 || d.Plan.Floor <= 9000 || !d.Plan.From.Coordinators.Has("d") {
		t.Errorf("with d: got %+v, and the plan %+v", d, d.Plan)
	}
}

// Of five voters, a is silent, and b and c have restarted. Only a plan can do without a, and that needs d and e to stop.
func TestTheLastTwoMembersOfFiveStopWaitingForASilentThird(t *testing.T) {
	states := coordinators("ggggg")
	var voters []Party
	for _, s := range states {
		voters = append(voters, s.Party())
	}
	for i := range states {
		states[i] = states[i].Join("last").Vote()
		states[i].Voters = voters
	}
	b, c, d, e := states[1].Stop("b again"), states[2].Stop("c again"), states[3], states[4]
	for name, test := range map[string]struct {
		others []State
		waited time.Duration
		want   Action
	}{
		"an election may yet end":   {[]State{b, c, e}, stuckAfter, Wait},
		"it has not":                {[]State{b, c, e}, 2 * stuckAfter, Stop},
		"too few answer for a plan": {[]State{b, e}, time.Hour, Wait},
		"three voters answer":       {[]State{b, states[2], e}, time.Hour, Wait},
	} {
		if got := Decide(d, test.others, test.waited); got.Action != test.want {
			t.Errorf("%s: got %+v, want %v", name, got, test.want)
		}
	}
}
