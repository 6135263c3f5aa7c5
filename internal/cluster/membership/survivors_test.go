package membership

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// TestRestartsBesideASilentMinority has coordinators crash or hand over, and come back with any folder, while one minority after another is cut off.
func TestRestartsBesideASilentMinority(t *testing.T) {
	search(t, *seeds/6, 0, func(w *world) {
		if w.size == 1 {
			return
		}
		w.startWhole()
		m := w.machines[w.IntN(w.size)]
		w.cutOffAMinority(m)
		for range 6 {
			w.faultBesideAMinority(pick(w, []*machine{m, m, m, w.machines[w.IntN(w.size)]}))
			for range w.IntN(1000) {
				w.step()
			}
		}
	})
}

// A crash needs a quorum of the keepers, and a hand-over does not.
func TestAMajorityServesAgainAfterOneOfThemRestarts(t *testing.T) {
	search(t, *seeds/30, 0, func(w *world) {
		if w.size == 1 {
			return
		}
		w.startWhole()
		w.haste = 0 // so the keepers stay as they are
		for len(w.late) > 0 {
			w.doOneOf(&w.late)
		}
		first, restarted := w.live(w.machines[0]), w.machines[w.IntN(w.size/2+1)]
		w.runUntil("the folders do not follow", func() bool {
			return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.Disk.Keepers.Version != first.holds.Keepers.Version })
		})
		for _, m := range w.machines[w.size/2+1 : w.size] {
			w.stop(m)
			m.up = false
		}
		w.lossless = true // a plan that fails in its second round uses up its hand-over
		if checkKeepers(first.holds, w.answers(restarted)) == nil {
			w.boot(restarted)
		} else {
			w.leave(restarted, w.boot)
		}
		w.runUntil("it does not serve again", func() bool { return w.live(restarted) != nil })
	})
}

func (w *world) startWhole() {
	w.found()
	w.unlucky = nil
	w.runUntil("it has not started", func() bool {
		return w.wholeAndQuiet() && !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.remembersAll() })
	})
}

// leave is Supervisor.HandOver, after which the process ends.
func (w *world) leave(m *machine, end func(*machine)) {
	w.trace("%v %s leaves", w.now, m.Node.Name)
	w.stop(m)
	m.closed = true
	giveUpAt := w.now + 2*time.Second
	var next, loop func()
	loop = func() {
		if m.next = loop; next != nil {
			do := next
			next = nil
			do()
			return
		}
		answers := w.answers(m)
		for _, s := range answers {
			w.learn(m, s.Known().Checkpoint)
		}
		if p := PlanHandover(m.State, answers); p != nil && w.now < giveUpAt {
			w.carry(m, p, func(do func()) { next = do })
			return
		}
		if m.Handover != nil {
			w.seen["hand-overs"]++
		}
		end(m)
	}
	m.next = loop
}

func (w *world) faultBesideAMinority(m *machine) {
	restart := func(m *machine) {
		if w.crash(m); !m.up {
			w.boot(m)
		}
	}
	switch dice := w.IntN(20); {
	case dice < 1:
		w.cutOffAMinority(m)
	case dice < 2:
		clear(w.cuts)
	case dice < 9:
		w.leave(m, restart)
	case dice < 11:
		restart(m)
		w.now += stuckAfter
	case dice < 17: // it may come back on the other side
		restart(m)
		w.cutOffAMinority(m)
		w.now += stuckAfter
	case dice < 18:
		w.now += stuckAfter
	default:
		w.fault()
	}
}

// cutOffAMinority leaves those coordinators in reach of one another, and perhaps of some other nodes.
func (w *world) cutOffAMinority(spared *machine) {
	list := w.groups[0].holds.Coordinators.All()
	others := without(list, []record.Node{spared.Node})
	w.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	away := others[:(len(list)-1)/2]
	for _, m := range w.machines {
		if !record.Among(list, m.Node.Addr) && w.IntN(4) == 0 {
			away = append(away, m.Node)
		}
	}
	w.split(away)
}

// survive marks the states at those places as processes that have voted in the last group.
func survive(states []State, places ...int) []State {
	for i := range states {
		states[i].Disk.Coordinators.Version = 1
	}
	for _, i := range places {
		states[i].HasRead, states[i].Seated = true, 1
	}
	return states
}

func TestAPlanLeavesOutAsManyAsHaveSurvived(t *testing.T) {
	for _, c := range []struct {
		disks     string
		survivors []int
		want      Action
	}{
		{"go- g", []int{0, 2}, Propose}, {"gg- ggg", []int{2, 3, 4}, Wait}, {"gg-", []int{0}, Wait},
		{"ggo-- g", []int{0, 1, 3}, Propose}, {"ggg-- ggg", []int{0, 3, 4, 5}, Wait}, {"ggg--", []int{0, 1}, Wait},
	} {
		if d := decide(survive(coordinators(c.disks), c.survivors...), 0); d.Action != c.want {
			t.Errorf("%+v: got %+v", c, d)
		}
	}
}

func TestASurvivorMustBeSureThatItsAddressHasAVoter(t *testing.T) {
	s := survive(coordinators("ggg"), 0)[0]
	later := func(versions int, group string) record.Checkpoint {
		c := s.Disk.Checkpoint
		if c.Coordinators.Version, c.Revision = c.Coordinators.Version+versions, c.Revision+1; group != "" {
			c.Cluster.Group, c.Cluster.Generation = group, c.Cluster.Generation+1
		}
		return c
	}
	if got := s.Learn(later(2, "")).Seated; got != 3 {
		t.Errorf("after another's move it is seated up to version %d", got)
	}
	accepted := s
	accepted.Phase = Accepted
	for name, s := range map[string]State{
		"it may have been replaced, and chosen again": s.Learn(later(3, "")),
		"a recovery may have left it out":             s.Hear(later(1, "next")),
		"it is about to rejoin":                       s.CatchUp(s.Disk.Checkpoint, s.Disk),
		"a plan came while it was about to rejoin":    accepted.CatchUp(s.Disk.Checkpoint, s.Disk).Stop("later"),
		"its learner was never promoted":              s.Join("last").Stop("later"),
	} {
		if s.Seated != 0 {
			t.Errorf("it counts as a survivor, though %s", name)
		}
	}
}

func TestAHandoverNeedsProcessesThatHaveCaughtUp(t *testing.T) {
	states := survive(coordinators("gg-"), 0)
	if PlanHandover(states[0], states) != nil || PlanHandover(states[1], states) != nil {
		t.Error("a process whose folder may be old takes part")
	}
	if Saved(states[0].Disk.Checkpoint, states) {
		t.Error("such a process can finish a save that a hand-over has missed")
	}
}

// b and c have saved a setting and an epoch while a was cut off. Then c falls silent, b hands over to a, and comes back with an old folder.
func TestAHandoverKeepsWhatItsWitnessHadMissed(t *testing.T) {
	states := survive(coordinators("gg-"), 0, 1)
	a := &states[0].Disk
	a.Revision, a.Epoch, a.Tables = 800, 300, nil
	for _, round := range PlanHandover(states[1], states).Rounds() {
		if err := round.Enough(takeAll(round, states)); err != nil {
			t.Fatal(err)
		}
	}
	states[1] = survive(coordinators("go-"))[1]
	if first := decide(states, 0).Plan.First; first.Cluster.Floor != 500+record.EpochMargin || first.Tables["7"].Budget != 70 {
		t.Errorf("epochs begin above %d, and the settings are %v", first.Cluster.Floor, first.Tables)
	}
}

func TestAHandoverEndsOnceAnotherGroupMayStart(t *testing.T) {
	for name, c := range map[string]struct {
		parties, rounds int
		want            Action
	}{
		"its own plan was only promised": {2, 1, Propose},
		"its own plan was saved":         {2, 2, Wait},
		"a plan of all was promised":     {3, 1, Wait},
	} {
		states := survive(coordinators("ggg"), 0, 1)
		for _, round := range PlanHandover(states[1], states[:1]).Rounds() {
			takeAll(round, states)
		}
		states[1] = survive(coordinators("gog"))[1]
		for _, round := range decide(states[:c.parties], 0).Plan.Rounds()[:c.rounds] {
			takeAll(round, states)
		}
		if d := decide([]State{states[0].Stop("x"), states[1].Stop("y")}, 0); d.Action != c.want {
			t.Errorf("%s: got %+v", name, d)
		}
	}
}
