package membership

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// take is Supervisor.Take.
func (w *world) take(m *machine, r Request) (State, bool) {
	next, err := m.Take(r)
	if err != nil || m.closed && r.Step == Promise {
		return next, false
	} else if next.Phase != m.Phase {
		m.since = w.now
	}
	if w.set(m, next) {
		return next, true
	} else if r.Step == Promise {
		next.Disk = m.Disk
		m.State = next
	}
	return next, r.Step == Promise
}

// carry is Supervisor.Carry. Each request is made at a time of its own, by then, and may arrive long after its maker has given up.
func (w *world) carry(maker *machine, p *Plan, then func(func())) {
	var ask func(rounds []Round, left []string, took []State)
	begin := func(rounds []Round) {
		if len(rounds) > 0 {
			to := slices.Clone(rounds[0].To)
			w.Shuffle(len(to), func(i, j int) { to[i], to[j] = to[j], to[i] })
			then(func() { ask(rounds, to, nil) })
		}
	}
	ask = func(rounds []Round, left []string, took []State) {
		round := rounds[0]
		for ; len(left) > 0; left = left[1:] {
			switch party := w.at(left[0]); {
			case w.IntN(6) == 0:
				then(func() { ask(rounds, left, took) })
				return
			case !w.hears(party, maker) || !w.hears(maker, party) || w.IntN(30) == 0 && !w.lossless:
				w.late = append(w.late, func() {
					if w.awake(party) {
						w.take(party, round.Request)
					}
				})
			default:
				if s, ok := w.take(party, round.Request); ok {
					took = append(took, s)
				}
			}
		}
		if err := round.Enough(took); err == nil {
			w.trace("%v %s has done %s of generation %d for %s", w.now, maker.Node.Name, round.Step, p.Generation, p.First.Cluster.ID)
			begin(rounds[1:])
		} else if round.Step != Halt {
			begin([]Round{p.Withdrawal()})
		}
	}
	begin(p.Rounds())
}

// chooseKeepers is one round of a steward, whose write may be late.
func (w *world) chooseKeepers(m *machine) {
	g := w.live(m)
	if g == nil {
		return
	}
	var members []record.Member
	for _, o := range w.machines {
		if o.up && !o.away && o.Disk.Cluster.ID == g.holds.Cluster.ID {
			members = append(members, record.Member{Node: o.Node, ID: o.Attempt, Place: record.Place{Zone: o.zone}, Scratch: o.Scratch, Leaving: w.IntN(40) == 0 && !w.nobodyLeaves})
		}
	}
	if w.auto {
		w.chooseSeats(m, g, members)
	}
	old := g.holds.Keepers
	if next := m.steward.Next(g.holds, members, w.answers(m), w.now*w.haste); next.Version != old.Version {
		w.late = append(w.late, func() { w.changeKeepers(g, old, next) })
	}
}

func (w *world) changeKeepers(g *group, old, next record.Keepers) {
	if w.quorum(g, w.awake) && g.holds.Keepers.Version == old.Version {
		w.trace("%v the keepers become %v, from %v, without %v", w.now, record.Addrs(next.Nodes), record.Addrs(next.Old), next.GivenUp)
		g.holds.Keepers = next
		g.holds.Revision++
		w.seen["changes of keepers"]++
	}
}

// giveUp is an operator who destroys the folder of a keeper that is away, and says so. The machine may come back empty.
func (w *world) giveUp(m *machine) {
	g := w.live(pick(w, w.machines))
	anotherIsBad := slices.ContainsFunc(w.machines, func(o *machine) bool { return o.bad })
	if g == nil || w.awake(m) || anotherIsBad || !g.holds.Keepers.Has(m.Node.Addr) || g.holds.Coordinators.Has(m.Node.Addr) {
		return
	}
	w.destroy(m)
	m.bad, w.emptied = true, true
	k := g.holds.Keepers
	w.changeKeepers(g, k, k.GiveUp(append(slices.Clone(k.GivenUp), m.Node.Addr)))
}

func (w *world) destroy(m *machine) {
	w.stop(m)
	m.up, m.Disk, m.Heard, m.copies = false, Disk{}, nil, nil
	if w.former != nil {
		for _, past := range w.former.lists {
			delete(past.copies, m)
		}
	}
}

// beside returns the way to take steps in a process, beside its supervisor.
func (w *world) beside(m *machine) func(func()) {
	boots := m.boots
	var then func(func())
	then = func(next func()) {
		w.commands = append(w.commands, func() {
			if alive := m.up && m.boots == boots; alive && w.awake(m) {
				next()
			} else if alive {
				then(next)
			}
		})
	}
	return then
}

// command has a machine ask all the others, one at a time, and then make a plan from their answers and carry that out. It ends with the process.
func (w *world) command(m *machine, plan func(answers []State) *Plan) {
	then := w.beside(m)
	var ask func(left []*machine, answers []State)
	ask = func(left []*machine, answers []State) {
		if len(left) > 0 {
			if w.hears(m, left[0]) {
				answers = append(answers, left[0].State)
			}
			then(func() { ask(left[1:], answers) })
		} else if p := plan(answers); p != nil {
			w.carry(m, p, then)
		}
	}
	then(func() { ask(w.machines, nil) })
}

// someOf returns that many of the answers, from nodes that may be coordinators, or nil.
func (w *world) someOf(answers []State, n int) []State {
	answers = only(answers, func(s State) bool { return !s.Scratch })
	if w.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] }); len(answers) < n {
		return nil
	}
	return answers[:n]
}

// recoverAt is an operator who names every silent node, and makes that word true where the plan relies on it, but no further.
func (w *world) recoverAt(m *machine, mayForce bool) {
	w.command(m, func(answers []State) *Plan {
		var latest Disk
		r := Recovery{SkipEpochs: 1000}
		for _, s := range slices.Concat(answers, answers) { // twice, for a successor's successor
			if s.Disk.Cluster.ID != "" {
				latest = latest.Learn(s.Known().Checkpoint)
			}
		}
		sizes := []int{w.size, w.size, 3}
		if mayForce {
			sizes = []int{1, 1, 3}
		}
		for _, s := range w.someOf(answers, pick(w, sizes)) {
			r.Coordinators = append(r.Coordinators, s.Node)
		}
		for _, o := range w.machines {
			r.Stopped = append(r.Stopped, o.Node.Name)
		}
		if len(r.Coordinators) == 0 || slices.ContainsFunc(answers, func(s State) bool { return !Concerns(latest.Cluster, s) }) {
			return nil
		}
		w.attempts++
		p, err := PlanRecovery(r, latest.Checkpoint, answers, "recovery"+strconv.Itoa(w.attempts))
		if err != nil || p.Founding != nil && !(mayForce && w.mayForce(p, Consulted(latest.Checkpoint, nil))) {
			return nil
		}
		w.foundings = append(w.foundings, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return p.Parties[m.Node.Addr] == "" }))
		w.trace("%v %s recovers onto %v without %v, as %s", w.now, m.Node.Name, record.Addrs(r.Coordinators), record.Addrs(p.stopped), p.First.Cluster.ID)
		for _, n := range p.stopped {
			if stopped := w.at(n.Addr); p.Founding != nil {
				w.destroy(stopped)
			} else if w.stop(stopped); w.IntN(2) == 0 {
				w.boot(stopped)
			}
		}
		w.seen["recoveries"]++
		return p
	})
}

// mayForce is the assumption about a forced recovery. Of each earlier recovery it reaches a party that still has its folder,
// or else its record lists all of them.
func (w *world) mayForce(p *Plan, listed []record.Node) bool {
	for _, earlier := range w.foundings {
		reaches := slices.ContainsFunc(earlier, func(m *machine) bool { return p.Parties[m.Node.Addr] != "" })
		if !reaches && slices.ContainsFunc(earlier, func(m *machine) bool { return !record.Among(listed, m.Node.Addr) }) {
			return false
		}
	}
	for i, earlier := range w.foundings {
		w.foundings[i] = slices.DeleteFunc(earlier, func(m *machine) bool { return record.Among(p.stopped, m.Node.Addr) })
	}
	w.forced = true
	w.seen["forced recoveries"]++
	return true
}

// raceCommands runs commands at once, through crashes, pauses and partitions. No folder goes bad, and no keeper changes.
func (w *world) raceCommands(command func(*machine), check func()) {
	w.anyDisks, w.unlucky, w.haste = false, nil, 0
	for range 3000 {
		m := pick(w, w.machines)
		switch w.step(); w.IntN(400) {
		case 0, 1, 2, 3, 4, 5:
			command(m)
		case 6:
			w.crash(m)
		case 7, 8:
			if !m.up {
				w.boot(m)
			}
		case 9:
			m.frozenUntil = w.now + time.Duration(w.IntN(500))*time.Millisecond
		case 10, 11, 12:
			w.partition(w.now + time.Duration(w.IntN(1000))*time.Millisecond)
		}
		check()
	}
}

// The operator keeps forcing recoveries, of which many fail half way, and says nothing false.
func TestForcedRecoveriesThatRaceStartOneCluster(t *testing.T) {
	search(t, *seeds/3, 3, func(w *world) {
		w.found()
		for _, m := range w.machines {
			m.Scratch = false
		}
		if w.IntN(2) == 0 {
			for _, m := range w.machines[:3] {
				w.destroy(m)
			}
		}
		w.raceCommands(func(m *machine) { w.recoverAt(m, true) }, func() {})
	})
}

// All the nodes have one seed in common, and some have others.
func TestInitsThatRaceFoundOneCluster(t *testing.T) {
	search(t, *seeds/3, 0, func(w *world) {
		common := pick(w, w.machines).Node.Addr
		for _, m := range w.machines {
			m.Seeds = []string{common, pick(w, w.machines).Node.Addr}[:1+w.IntN(2)]
		}
		w.raceCommands(w.initAt, func() {
			ids := map[string]bool{}
			for _, m := range w.machines {
				ids[m.Disk.Cluster.ID] = true
			}
			if delete(ids, ""); len(ids) > 1 {
				w.fail("two clusters have been founded: %v", ids)
			}
		})
	})
}

// Whichever init has won, and whatever the others have left in the folders.
func TestAClusterThatRacingInitsHaveFoundedServes(t *testing.T) {
	search(t, *seeds/6, 0, func(w *world) {
		for _, m := range w.machines {
			m.Seeds = []string{"n0"}
		}
		w.raceCommands(w.initAt, func() {})
		for _, m := range w.machines {
			if !m.up {
				w.boot(m)
			}
		}
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.Disk.Cluster.ID != "" }) {
			w.runUntil("it does not serve", w.whole)
		}
	})
}

// The second init asks just before the first one's founder adopts its cluster, and then gets the promise of every other node.
func TestAnInitThatLosesARaceLeavesNoFolderEmpty(t *testing.T) {
	for nodes := 2; nodes <= 4; nodes++ {
		w := newWorld(0, 3, map[string]int{})
		w.machines, w.unlucky = w.machines[:nodes], nil
		plan := func(coordinator int) []Round {
			parties := w.answers(w.machines[0])
			p, _ := PlanInit(w.firstRecord(parties[coordinator:][:1]), parties)
			return p.Rounds()
		}
		ask := func(rounds ...Round) {
			for _, round := range rounds {
				for _, addr := range round.To {
					w.take(w.at(addr), round.Request)
				}
			}
		}
		first := plan(0)
		ask(first[0])
		second := plan(1)
		ask(first[1], second[0], first[2])
		if w.runUntil("it does not serve", w.whole); w.broken != "" {
			t.Errorf("with %d nodes %s: %s", nodes, w.broken, Decide(w.machines[0].State, w.answers(w.machines[0]), 0).Why)
		}
	}
}

// initAt finds, besides the nodes that rule 9 needs, only a few of the rest.
func (w *world) initAt(m *machine) {
	w.command(m, func(answers []State) *Plan {
		named, byAddr := w.someOf(answers, pick(w, []int{1, 1, 3})), map[string]State{}
		for _, s := range answers {
			isSeed := slices.ContainsFunc(named, func(n State) bool { return slices.Contains(n.Seeds, s.Node.Addr) })
			if _, isNamed := stateOf(s.Node, named); isNamed || isSeed || w.IntN(3) == 0 {
				byAddr[s.Node.Addr] = s
			}
		}
		parties, err := InitParties(named, byAddr)
		if err != nil || named == nil {
			return nil
		}
		w.seen["inits"]++
		p, _ := PlanInit(w.firstRecord(named), parties) // none of them is scratch
		w.trace("%v %s plans %s onto %v, with %v", w.now, m.Node.Name, p.First.Cluster.ID, record.Addrs(p.Founding.Founders), p.Parties)
		return p
	})
}
