package membership

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// TestOneGoodFolderAmongTheKeepersIsEnough lets a cluster go on without some of its nodes, and change its seats and its keepers.
// Then any number of machines get an old folder or an empty one, on either side of a new partition. Only one keeper is spared.
func TestOneGoodFolderAmongTheKeepersIsEnough(t *testing.T) {
	search(t, *seeds/3, 0, func(w *world) {
		if w.anyDisks = false; w.IntN(2) == 0 {
			w.healItself()
		}
		w.startWhole()
		w.whims = w.IntN(2) == 0
		for range 3 {
			clear(w.cuts)
			w.steps(w.IntN(1000))
			for _, m := range w.machines {
				m.copies = append(m.copies, m.Disk)
			}
			w.split(w.someNodes(4))
			w.steps(w.IntN(1000))
			if good := w.goodKeepers(); len(good) > 0 {
				w.spoilAllBut(pick(w, good))
			}
			w.steps(w.IntN(500))
			w.now += stuckAfter
			w.steps(w.IntN(500))
		}
	})
}

func (w *world) steps(n int) {
	for range n {
		w.step()
	}
}

// someNodes draws one in so many.
func (w *world) someNodes(oneIn int) (nodes []record.Node) {
	for _, m := range w.machines {
		if w.IntN(oneIn) == 0 {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// split replaces every cut by one around these nodes.
func (w *world) split(side []record.Node) {
	w.trace("%v %v are cut off", w.now, record.Addrs(side))
	clear(w.cuts)
	for _, n := range side {
		w.cutOff(w.at(n.Addr), side)
	}
}

// goodKeepers returns the machines whose folders have all that any has, and that are keepers by every folder and every copy.
func (w *world) goodKeepers() []*machine {
	var disks []Disk
	for _, m := range w.machines {
		disks = append(append(disks, m.Disk), m.copies...)
	}
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return !m.Disk.Filled || slices.ContainsFunc(disks, func(d Disk) bool {
			return d.Cluster.ID != "" && (!d.Keepers.Has(m.Node.Addr) || m.Disk.Lacks(d.Checkpoint) || m.Disk.generation() < d.generation())
		})
	})
}

func (w *world) spoilAllBut(good *machine) {
	w.trace("%v %s is spared", w.now, good.Node.Name)
	w.seen["rounds of bad disks"]++
	w.split(append(w.someNodes(2+w.IntN(10)), pick(w, []*machine{good, good, pick(w, w.machines)}).Node))
	spared := w.IntN(6)
	for _, m := range w.machines {
		switch dice := w.IntN(10); {
		case dice < spared:
			continue
		case m == good:
		case dice == 9:
			m.Disk = Disk{}
		default:
			m.Disk = pick(w, m.copies)
		}
		w.trace("%v %s restarts with generation %d, list %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Coordinators.Version)
		w.boot(m)
	}
}

// A process that was cut off may have missed as much as an old folder, so fewer than half prove nothing.
func TestHalfOfTheKeepersMustVouchForAStartWithoutTheRest(t *testing.T) {
	for _, c := range []struct {
		disks   string
		running []int
		want    Action
	}{
		{"gooo-", []int{0}, Wait}, {"ggoo-", []int{0, 1}, Wait}, {"gggo-", []int{0, 1, 2}, Propose},
		{"ooo ggg--", []int{3, 4, 5}, Wait}, {"ooo gggg-", []int{3, 4, 5, 6}, Propose},
	} {
		if d := decide(survive(coordinators(c.disks), c.running...), time.Hour); d.Action != c.want {
			t.Errorf("%+v: got %+v", c, d)
		}
	}
}

func TestAKeeperThatWasGivenUpCountsAsAnEmptyFolder(t *testing.T) {
	for disks, want := range map[string]Action{"ggg g-": Propose, "gggg-": Propose, "egg g-": Wait} {
		states := coordinators(disks)
		for i := range states {
			states[i].Disk.Keepers.GivenUp = []string{"e"}
		}
		if d := decide(states, time.Hour); d.Action != want || want == Wait && !strings.Contains(d.Why, "those of a, e are empty") {
			t.Errorf("%s: got %+v", disks, d)
		}
	}
}

func TestAWaitSaysWhatToType(t *testing.T) {
	for disks, want := range map[string]string{
		"ggg g-":   `"rowlock recover a b c --stopped e"`,
		"gg-":      `"rowlock recover a b ADDR --stopped c"`,
		"g-ggg g-": `"rowlock recover a c d e f --stopped b,g"`,
		"g g-":     `"rowlock recover a --stopped c"`,
		"egg":      `"rowlock recover a b c"`,
	} {
		if d := decide(coordinators(disks), time.Hour); !strings.HasSuffix(d.Why, want) {
			t.Errorf("%s: got %+v, want %s", disks, d, want)
		}
	}
}

func TestAWaitSaysWhatItsCommandPromises(t *testing.T) {
	for disks, want := range map[string]struct {
		silent string
		forced bool
	}{"oee --": {"d, e", true}, "ggg g-": {"e", false}, "gg-": {"c", true}, "ggg--": {"d, e", true}, "egg": {"", false}, "eeg": {"", true}} {
		before, _, _ := strings.Cut(decide(coordinators(disks), time.Hour).Why, `"rowlock recover`)
		warns := strings.Contains(before, "no answer from "+want.silent) && strings.Contains(before, "stopped for good")
		if warns != (want.silent != "") || strings.Contains(before, "FORCED") != want.forced || strings.Contains(before, "keeps its id") == want.forced {
			t.Errorf("%s: it says %q", disks, before)
		}
	}
}

// Some nodes stop, and the stewards take them off the list. The folders are copied, the nodes return, and the cluster goes on.
// Then all the others return on their copies, out of reach of those that had stopped.
func TestCopiesWaitForKeepersThatWereAwayWhenTheyWereMade(t *testing.T) {
	search(t, *seeds/10, 0, func(w *world) {
		if w.anyDisks = false; w.IntN(2) == 0 {
			w.healItself()
		}
		w.startWhole()
		w.steps(500)
		away := slices.DeleteFunc(w.goodKeepers(), func(*machine) bool { return w.IntN(3) > 0 })
		if len(away) == 0 || away[0].Disk.Keepers.Changing() {
			return
		}
		for _, m := range away {
			w.stop(m)
			m.up = false
			w.steps(1000)
		}
		for _, m := range w.machines {
			if m.copies = []Disk{m.Disk}; !m.up {
				w.boot(m)
			}
		}
		w.steps(1000)
		good, g := away[0], w.live(away[0])
		if g == nil {
			return
		}
		w.set(good, good.CatchUp(g.holds, good.Known()))
		w.seen["returns on copies"]++
		w.split([]record.Node{good.Node})
		for _, m := range w.machines {
			if m != good {
				m.Disk = m.copies[0]
			}
			w.boot(m)
		}
		w.steps(1000)
	})
}

// Of seven keepers two have stopped, and a third is stopping. The folders that the rest then have may come back as old copies.
func TestAFullStartWaitsForKeepersThatLeftUntilTheyAreGivenUp(t *testing.T) {
	c, members, states := stewardsView("kkkkl--/")
	k := new(Steward).Next(c, members, states, 0).Finish()
	for givenUp, want := range map[string]string{"": "waiting for e, f, g:", "e g": "waiting for f:", "e f g": ""} {
		states := coordinators("ggg g")
		for i := range states {
			states[i].Disk.Keepers = k.GiveUp(strings.Fields(givenUp))
		}
		if d := decide(states, time.Hour); !strings.HasPrefix(d.Why, want) || (d.Action == Propose) != (want == "") {
			t.Errorf("with %q given up: got %+v", givenUp, d)
		}
		if d := decide(survive(states, 2, 3), time.Hour); d.Action != Propose {
			t.Errorf("with %q given up, and half still running: got %+v", givenUp, d)
		}
	}
}

func TestAnEmptyFolderHoldsUpNoStartIfAMajorityOfTheKeepersHaveKeptRunning(t *testing.T) {
	for _, c := range []struct {
		disks   string
		running []int
		want    Action
	}{
		{"e gg", []int{1, 2}, Propose}, {"e gg", []int{1}, Wait},
		{"eeg gg", []int{2, 3, 4}, Propose}, {"eeg gg", []int{3, 4}, Wait}, {"e ggg-", []int{1, 2, 3}, Propose},
	} {
		if d := decide(survive(coordinators(c.disks), c.running...), time.Hour); d.Action != c.want {
			t.Errorf("%+v: got %+v", c, d)
		}
	}
}

// The only keeper's folder is copied, the node restarts every week, and the copy is put back some hours after the last of those starts.
func TestEpochsRiseFromAnOldCopyOfEveryFolderOnceTheHoursHaveCaughtUp(t *testing.T) {
	const founded, week = 500_000, 7 * 24
	start := func(s State, hour int64) State {
		s.Time = hour * 3600
		s = s.Learn(decide([]State{s}, 0).Plan.First)
		s.Disk.Epoch = s.Disk.Cluster.Floor + 3 // a shard has had three owners
		return s
	}
	copied := start(coordinators("g")[0], founded)
	live := copied
	for weeks := range int64(10) {
		live = start(live, founded+week+weeks*week)
	}
	if floor := start(copied, founded+10*week+3).Disk.Cluster.Floor; floor < live.Disk.Epoch {
		t.Errorf("epoch %d was used, and the copy starts above %d", live.Disk.Epoch, floor)
	}
	for _, wrong := range []int64{0, founded, 2 * founded} {
		if floor := start(live, wrong).Disk.Cluster.Floor; floor != live.Disk.Epoch+record.EpochMargin {
			t.Errorf("with the clock at hour %d, epoch %d is followed by %d", wrong, live.Disk.Epoch, floor)
		}
	}
}

func TestARecoveryThatTooFewFilledFoldersCanSaveEndsAtItsPromises(t *testing.T) {
	states := coordinators("geg")
	p, err := PlanRecovery(Recovery{Coordinators: []record.Node{states[0].Node}}, states[0].Disk.Checkpoint, states, "test")
	if err != nil {
		t.Fatal(err)
	}
	promise := p.Rounds()[0]
	took := takeAll(promise, states)
	took[2].Disk.Promised = 0 // it cannot write
	if err := promise.Enough(took); !errors.Is(err, ErrUnwritable) {
		t.Errorf("got %v", err)
	}
}
