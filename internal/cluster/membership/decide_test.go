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
// All are keepers. Those after a space are no coordinators.
func coordinators(disks string) (states []State) {
	seats, _, _ := strings.Cut(disks, " ")
	disks = strings.ReplaceAll(disks, " ", "")
	good := record.Checkpoint{Cluster: record.Cluster{ID: "test/1", Shards: 1, Group: "last", Generation: 7}, Revision: 900, Epoch: 500, Tables: record.Tables{"7": {Budget: 70}}}
	for i := range disks {
		name := string(rune('a' + i))
		good.Keepers.Nodes = append(good.Keepers.Nodes, record.Node{Name: name, Addr: name, Peer: name})
	}
	good.Coordinators.Nodes = good.Keepers.Nodes[:len(seats)]
	old := good
	old.Cluster.Generation, old.Revision, old.Epoch, old.Tables = 6, 5000, 3, nil
	for i, kind := range disks {
		disk := map[rune]Disk{'g': {Checkpoint: good, Filled: true}, 'o': {Checkpoint: old, Filled: true}, 'e': {Checkpoint: old}}[kind]
		if kind != '-' {
			states = append(states, State{Node: good.Keepers.Nodes[i], Disk: disk}.Stop("attempt"+string(rune('a'+i))))
		}
	}
	return states
}

// decide is Decide for the first of the states, once that has learnt from the others, as it does in a survey.
func decide(states []State, waited time.Duration) Decision {
	self := states[0]
	for _, s := range states[1:] {
		self = self.Learn(s.Disk.Checkpoint)
	}
	return Decide(self, states[1:], waited)
}

// takeAll has each of the states take the round's step, and returns those that did.
func takeAll(round Round, states []State) (took []State) {
	for i, s := range states {
		if next, err := s.Take(round.Request); err == nil && slices.Contains(round.To, s.Node.Addr) {
			states[i], took = next, append(took, next)
		}
	}
	return took
}

func TestWhenTheCoordinatorsStartAfterAFullStop(t *testing.T) {
	for disks, waitsFor := range map[string]string{
		"g": "", "ggg": "", "ogg": "", "oog": "", "oooog": "", "egggg": "", "eee gggggggggggg": "", "ooo ooooooooooog": "",
		"e":                "are empty",
		"egg":              "those of a are empty",
		"eeg":              "those of a, b are empty",
		"eegg-":            "those of a, b are empty",
		"eeggg":            "those of a, b are empty",
		"eggg-":            "waiting for e:",
		"oooo-":            "waiting for e:",
		"-oggg":            "waiting for a:",
		"ooo --":           "waiting for d, e:",
		"g g-":             "waiting for c:",
		"ooo ooooo-------": "waiting for i, j, k, l, m, n, o:",
		"ooo ooooooooooo-": "waiting for o:",
		"gg-":              "waiting for c:",
		"og-":              "waiting for c:",
		"g--":              "waiting for b, c:",
		"ggg--":            "waiting for d, e:",
	} {
		states := coordinators(disks)
		// However long they wait, a silent node may be serving out of reach.
		d := decide(states, 1000*time.Hour)
		if waitsFor != "" {
			if d.Action != Wait || !strings.Contains(d.Why, waitsFor) || !strings.Contains(d.Why, "rowlock recover") {
				t.Errorf("%s: got %+v, want a wait with %q", disks, d, waitsFor)
			}
		} else if d.Action != Propose {
			t.Errorf("%s: got %+v, want a plan", disks, d)
		} else if first := d.Plan.First; first.Cluster.Floor != 600 || first.Cluster.Generation != 8 || first.Tables["7"].Budget != 70 {
			t.Errorf("%s: it starts from %+v", disks, first)
		}
	}
}

// Three new coordinators could outvote the old ones, and no folder that the next plan reads would know of them.
func TestANewcomerWaitsUntilTheKeepersHaveSavedTheMove(t *testing.T) {
	c := coordinators("ggg")[2].Node
	for _, test := range []struct {
		from  record.Node
		saved int
		want  Action
	}{{c, 4, Wait}, {c, 5, Join}, {record.Node{}, 4, Wait}, {record.Node{}, 5, Join}} {
		states, saved, want := coordinators("ggg gggggg"), test.saved, test.want
		list, _ := states[0].Disk.Coordinators.Change(record.Move{From: test.from, To: states[3].Node})
		for i := range saved {
			states[i].Disk.Coordinators = list
		}
		states[0] = states[0].Join("last").Vote()
		states[0].HasLeader = true
		if d := Decide(states[3], states, time.Hour); d.Action != want {
			t.Errorf("%d of 9 have saved it: got %+v", saved, d)
		}
	}
}

func TestALiveQuorumIsJoinedWhateverTheDisk(t *testing.T) {
	for _, disks := range []string{"gg-", "og-", "eg-"} {
		states := coordinators(disks)
		states[1] = states[1].Join("last").Vote()
		states[1].HasLeader = true
		if d := decide(states, 0); d.Action != Join {
			t.Errorf("%s: got %+v", disks, d)
		}
	}
}

// The fourth party has reported, and changes before the plan reaches it. The seeded schedules seldom come upon that.
func TestNoPlanGoesOnWithAPartyThatHasChanged(t *testing.T) {
	for name, change := range map[string]func(State) State{
		"unchanged":            func(s State) State { return s },
		"has joined":           func(s State) State { return s.Join("last") },
		"has joined, and left": func(s State) State { return s.Join("last").Stop("later") },
		"has saved a change":   func(s State) State { s.Disk.Revision++; return s },
		"has saved an epoch":   func(s State) State { s.Disk.Epoch++; return s },
		"has promised another": func(s State) State { s.Disk.Promised = 8; return s },
	} {
		states := survive(coordinators("gggg-"), 0, 1, 2)
		promise := decide(states, 0).Plan.Rounds()[0]
		states[3] = change(states[3])
		if err := promise.Enough(takeAll(promise, states)); (err == nil) != (name == "unchanged") {
			t.Errorf("the fourth %s: got %v", name, err)
		}
	}
}

// The old group's last change reaches the folders after the plan was made without it.
func TestAKeeperThatHasPromisedSavesNothingForAnEarlierGroup(t *testing.T) {
	states := coordinators("ggg")
	late := states[0].Disk.Checkpoint
	late.Revision++
	before := states[0].Disk
	takeAll(decide(states, 0).Plan.Rounds()[0], states)
	for i, s := range states {
		states[i] = s.CatchUp(late, before) // the read began before the promise
	}
	if Saved(late, states) {
		t.Error("it counts as saved")
	}
	for i, s := range states {
		states[i] = s.CatchUp(late, s.Disk) // the group still serves, so the plan has failed
	}
	if !Saved(late, states) {
		t.Error("a fresh read has lifted no promise")
	}
}

// The party still had the cluster before the last recovery when it promised the next. The schedules take 25,000 seeds to find this.
func TestAPromiseOutlivesTheNewsOfTheClusterThatItsPlanStartsFrom(t *testing.T) {
	states := coordinators("g-- g")
	latest := states[0].Disk.Successor([]record.Node{{Name: "b", Addr: "b"}})
	p, err := PlanRecovery(Recovery{Coordinators: []record.Node{states[1].Node}, Stopped: []string{"b"}}, latest, states, "test")
	if err != nil {
		t.Fatal(err)
	}
	takeAll(p.Rounds()[0], states)
	if d := states[1].Learn(latest).Disk; d.Cluster.ID != latest.Cluster.ID || d.Promised != p.Generation || d.Founding == nil {
		t.Errorf("its folder has %+v", d)
	}
}

func TestOnlyAReadThroughAQuorumFillsAnEmptyFolder(t *testing.T) {
	c := coordinators("ggg")[0].Disk.Checkpoint
	told := State{}.Learn(c)
	saved, _ := told.Take(Request{Save, &Plan{First: c}})
	if told.Disk.Filled || saved.Disk.Filled || !told.CatchUp(c, told.Disk).Disk.Filled {
		t.Errorf("told: %v; asked to save: %v", told.Disk.Filled, saved.Disk.Filled)
	}
}

// Twice the fifth alone has saved a plan's checkpoint before the power failed. If the others then took a generation that
// is lower, its stale checkpoint would later pass for the latest. The seeded schedules do not come upon this.
func TestAGenerationIsAboveEveryPlanThatWasAccepted(t *testing.T) {
	states := coordinators("ggggg")
	for range 2 {
		rounds := decide(states, 0).Plan.Rounds()
		takeAll(rounds[0], states)
		takeAll(rounds[1], states[4:])
		for i, s := range states {
			states[i] = s.Stop(s.Attempt + "'")
		}
	}
	if plan := decide(survive(states[:4], 0, 1, 2), 0).Plan; plan.Generation <= states[4].Disk.Cluster.Generation {
		t.Errorf("generation %d follows %d", plan.Generation, states[4].Disk.Cluster.Generation)
	}
}

// moving returns the states of a, b, c and d just after a power loss, while d is taking c's place. All have saved that.
func moving(t *testing.T) (states []State, before record.Checkpoint) {
	states = coordinators("ggg g")
	before = states[0].Disk.Checkpoint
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

// The old coordinator and any one other may be the group's only voters.
func TestAPlanDuringAMoveLeavesOutOnlyTheOldCoordinator(t *testing.T) {
	states, _ := moving(t)
	survive(states, 0, 1, 2, 3)
	for silent, want := range map[int]Action{1: Wait, 2: Propose, 3: Wait} {
		if d := decide(slices.Delete(slices.Clone(states), silent, silent+1), time.Hour); d.Action != want {
			t.Errorf("without %s: got %+v", states[silent].Node.Name, d)
		}
	}
}

// The two may be a majority of the voters.
func TestAPlanLeavesOutNoTwoOnTheWayBetweenThreeSeatsAndFive(t *testing.T) {
	if d := decide(survive(coordinators("gg-- ggg"), 0, 1, 2, 3, 4), time.Hour); d.Action != Wait {
		t.Errorf("with four seats: got %+v", d)
	}
	states := survive(coordinators("gg--g gg"), 0, 1, 3, 4)
	for i := range states {
		states[i].Disk.Coordinators.Move.To = states[2].Node
	}
	if d := decide(states, time.Hour); d.Action != Wait {
		t.Errorf("while a fifth is added: got %+v", d)
	}
}

// A change may have been saved by any three of the four keepers.
func TestTwoEmptyFoldersWaitDuringAMoveToo(t *testing.T) {
	for _, empty := range [][2]int{{0, 1}, {0, 3}, {1, 3}} {
		states, _ := moving(t)
		states[empty[0]].Disk.Filled, states[empty[1]].Disk.Filled = false, false
		if d := decide(states, time.Hour); d.Action != Wait || !strings.Contains(d.Why, "are empty") {
			t.Errorf("with the folders %v empty: got %+v", empty, d)
		}
	}
}

// While only a has the new list, b and c still grant leases under the old one. The keepers that are no coordinators all have it.
func TestANewcomerWaitsUntilTheOldCoordinatorsHaveSavedTheMove(t *testing.T) {
	for saved := range 4 {
		states := coordinators("ggg gggg")
		list, _ := states[0].Disk.Coordinators.Begin("c", states[3].Node)
		for i := range states {
			if i < saved || i >= 3 {
				states[i].Disk.Coordinators = list
			}
			if i < 3 {
				states[i] = states[i].Join("last").Vote()
				states[i].HasLeader = true
			}
		}
		voting := states[3].Join("last").Vote()
		voting.HasLeader = true
		for next, newcomer := range map[Action]State{Join: states[3], FinishMove: voting} {
			if saved < 2 {
				next = Wait
			}
			if d := Decide(newcomer, states, time.Hour); d.Action != next {
				t.Errorf("the newcomer is %s, and %d have saved the move: got %v, want %v", newcomer.Phase, saved, d.Action, next)
			}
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
		voters := []Voter{states[0].Voter(), states[1].Voter(), states[2].Voter()}
		for i := range states {
			states[i] = states[i].Join("last").Vote()
			states[i].Voters = voters
			if i >= 3-restarted {
				states[i] = states[i].Stop("later")
			}
		}
		if d := decide(states, time.Hour); d.Action != want {
			t.Errorf("with %d restarted: got %+v, want %v", restarted, d, want)
		}
	}
}

// A generation that too few disks have could be used twice, or outrank a later group's.
func TestAPlanNeedsAMajorityThatCanSaveIt(t *testing.T) {
	for disks, mayBeFull := range map[string]int{"ggg": 1, "gggg-": 1, "ggggg": 2} {
		for full := range mayBeFull + 2 {
			states := survive(coordinators(disks), 0, 1, 2)
			promise := decide(states, 0).Plan.Rounds()[0]
			took := takeAll(promise, states)
			for i := range full {
				took[i].Disk.Promised = 0
			}
			if err := promise.Enough(took); (err == nil) != (full <= mayBeFull) {
				t.Errorf("%s, of which %d are full: got %v", disks, full, err)
			}
		}
	}
}

func TestNoMemberStartsBeforeAMajorityHaveSavedItsFirstRecord(t *testing.T) {
	for saved := range 4 {
		states := coordinators("ggg")
		rounds := decide(states, 0).Plan.Rounds()
		takeAll(rounds[0], states)
		if err := rounds[1].Enough(takeAll(rounds[1], states[:saved])); (err == nil) != (saved >= 2) || rounds[2].Step != Start {
			t.Errorf("%d have saved it: got %v", saved, err)
		}
		if d := Decide(states[0], states[1:], 0); d.Action != Wait {
			t.Errorf("a voter that has not been told to start does %+v", d)
		}
	}
}

func TestWhenARecoveryIsForced(t *testing.T) {
	for _, test := range []struct {
		disks, stopped string
		forced         bool
		refusal        string
	}{
		{"g-- gggg-", "b c h", false, ""},
		{"g-- gggg-", "b c", false, "no answer from h,"},
		{"g-- gggg-", "b h", false, "no answer from c,"},
		{"g-- ggg--", "b c", true, "may still serve at g, h:"},
		{"g-- ggg--", "b c g h", true, ""},
		{"gge", "", false, ""},
		{"gee", "", true, ""},
		{"gg-", "", true, "may still serve at c:"},
	} {
		states := coordinators(test.disks)
		r := Recovery{Coordinators: []record.Node{states[0].Node}, Stopped: strings.Fields(test.stopped)}
		p, err := PlanRecovery(r, states[0].Disk.Checkpoint, states, "test")
		switch {
		case test.refusal != "":
			if err == nil || !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("%+v: got %v", test, err)
			}
		case err != nil || (p.First.Cluster.ID != "test/1") != test.forced || p.First.Epoch < 500+record.EpochMargin || p.First.Tables["7"].Budget != 70:
			t.Errorf("%+v: got %+v (%v)", test, p, err)
		}
	}
}

func TestOneNameGivesUpNoTwoCoordinators(t *testing.T) {
	states := coordinators("g--")
	latest := states[0].Disk.Checkpoint
	latest.Coordinators.Nodes[2].Name = "b"
	latest.Coordinators.Nodes[1].Addr, latest.Coordinators.Nodes[2].Addr = "b:1", "c:1"
	r := Recovery{Coordinators: []record.Node{states[0].Node}, Stopped: []string{"b"}}
	if _, err := PlanRecovery(r, latest, states, "test"); err == nil {
		t.Error("one promise was taken for both")
	}
	r.Stopped = []string{"b:1", "c:1"}
	if _, err := PlanRecovery(r, latest, states, "test"); err != nil {
		t.Error(err)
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
	if d := decide(states[:3], time.Hour); d.Action != Wait || !strings.HasPrefix(d.Why, "waiting for d:") {
		t.Errorf("without d: got %+v", d)
	}
	states[3].Disk = Disk{}.Learn(moved) // an empty folder
	d := decide(states, 0)
	if d.Action != Propose || d.Plan.Generation <= 8 || d.Plan.First.Cluster.Floor <= 9000 || !d.Plan.From.Coordinators.Has("d") {
		t.Errorf("with d: got %+v, and the plan %+v", d, d.Plan)
	}
}

// Of five voters, a is silent, b has restarted, and c has lost its member. Only a plan can do without a, and that needs d and e to stop.
func TestTheLastTwoMembersOfFiveStopWaitingForASilentThird(t *testing.T) {
	states := survive(coordinators("ggggg"), 2, 3, 4)
	var voters []Voter
	for _, s := range states {
		voters = append(voters, s.Voter())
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
		"the third never started":   {[]State{b, states[2].Stop(states[2].Attempt), e, states[0].Stop("a again")}, 0, Stop},
		"three voters answer":       {[]State{b, states[2], e}, time.Hour, Wait},
	} {
		if got := Decide(d, test.others, test.waited); got.Action != test.want {
			t.Errorf("%s: got %+v, want %v", name, got, test.want)
		}
	}
}
