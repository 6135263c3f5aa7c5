package membership

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

// TestPairs is TestSeededSchedules for three coordinators, with the faults that could mislead a pair: one is away until the others have
// paired, and then supervisors stall, old folders return, moves begin, and processes restart as release 0.1.0 or as this one.
// The cluster must then heal, and go on beside a dead coordinator through restarts of the others, or through a full stop during its move.
func TestPairs(t *testing.T) {
	var groups, pairPlans, moves, badDisks int
	schedules := max(suite.Seeds(*seeds/3), 1)
	for seed := *firstSeed; seed < *firstSeed+schedules; seed++ {
		w := newWorldOf(uint64(seed), 3)
		if *seeds == 1 {
			w.trace = t.Logf
		}
		w.runWithPairs()
		if w.broken != "" {
			t.Fatalf("seed %d: %s", seed, w.broken)
		}
		groups, pairPlans, moves, badDisks = groups+len(w.groups), pairPlans+w.pairPlans, moves+w.moves, badDisks+w.badDisks
	}
	t.Logf("%d schedules had %d raft groups, of which a pair started %d, %d moves and %d bad disks", schedules, groups, pairPlans, moves, badDisks)
}

func (w *world) runWithPairs() {
	w.unlucky, w.patience = nil, 20*time.Millisecond
	mixed, pace := w.IntN(3) == 0, 50+w.IntN(400)
	w.runUntil("it has not started", w.whole)
	w.isolate(w.machines[w.IntN(3)])
	for range 250 {
		w.step()
	}
	for range 10 {
		w.faultBesideAPair(mixed)
		for range w.IntN(pace) {
			w.step()
		}
	}
	if w.anyDisks || !*heal {
		return
	}
	clear(w.cuts)
	for _, m := range w.machines {
		if m.busyUntil = 0; !m.up {
			w.boot(m)
		}
	}
	w.runUntil("it has not healed", w.wholeAndUnpaired)
	for _, m := range w.machines {
		if m.oldRelease {
			m.oldRelease = false
			w.boot(m)
			w.runUntil("it has not healed after an upgrade", w.wholeAndUnpaired)
		}
	}
	if w.broken != "" {
		return
	}
	nodes := slices.Clone(w.live(w.machines[0]).holds.Coordinators.Nodes)
	w.Shuffle(3, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	pair, dead := []*machine{w.at(nodes[0].Addr), w.at(nodes[1].Addr)}, w.at(nodes[2].Addr)
	w.stop(dead)
	dead.up = false
	if missedAMove := slices.Contains(w.live(pair[0]).holds.Moved.Unaware, dead.Node); w.IntN(3) == 0 || missedAMove {
		w.stopDuringAMove(pair[0], dead)
	} else {
		w.restartOneOf(pair, dead)
	}
}

func (w *world) runUntil(problem string, holds func() bool) {
	for deadline := w.now + 10*time.Minute; w.broken == "" && !holds(); w.step() {
		if w.now > deadline {
			w.fail("%s", problem)
		}
	}
}

// wholeAndUnpaired also asks that the last fault has left no trace, such as an answer on its way, so that the next is the only one.
func (w *world) wholeAndUnpaired() bool {
	return w.whole() && !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.Watchful() || m.next != nil || m.started && !slices.Equal(m.applied[0], w.group(m.Group).voters) ||
			m.started && !slices.Equal(m.Learners, w.group(m.Group).learners)
	})
}

// restartOneOf restarts either of a pair, and at times again as soon as the next group has started.
func (w *world) restartOneOf(pair []*machine, dead *machine) {
	havePaired := func() bool {
		a, b := pair[0], pair[1]
		return a.started && b.started && a.Trust.In == b.Party() && b.Trust.In == a.Party() && !a.hasStrays() && !b.hasStrays()
	}
	w.runUntil("the two that are left have not paired", havePaired)
	for range 1 + w.IntN(2) {
		restarts := w.IntN(2)
		if pair[1-restarts].Node.Addr == pair[0].Known().Moved.To {
			restarts = 1 - restarts // the newcomer does not vouch
		}
		w.boot(pair[restarts])
		w.runUntil("two of three have not started again", func() bool { return pair[0].started && pair[1].started && pair[0].Group == pair[1].Group })
		if !havePaired() {
			w.runUntil("the two have not paired again", havePaired)
		}
	}
	restarted := int(w.now)
	w.runUntil("two of three save no change", func() bool { return w.setting > restarted })
	w.boot(dead)
	w.runUntil("the third has not rejoined", w.wholeAndUnpaired)
}

// stopDuringAMove cuts the power at any time after the target has noted the move.
func (w *world) stopDuringAMove(staying, dead *machine) {
	g := w.live(staying)
	to := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !g.holds.Coordinators.Has(m.Node.Addr) })]
	next, _ := g.holds.Coordinators.Begin(dead.Node.Addr, to.Node)
	w.begin(g, next)
	w.runUntil("the move has not been noted", func() bool { return to.Disk.SavedMove == next.Version })
	for range w.IntN(100) {
		w.step()
	}
	for _, m := range w.machines {
		if m != dead {
			w.boot(m)
		}
	}
	w.runUntil("the move has not finished after a full stop", w.whole)
}

func (w *world) isolate(m *machine) {
	w.trace("%v %s is cut off", w.now, m.Node.Name)
	for _, other := range w.machines {
		if other != m {
			w.cuts[[2]*machine{m, other}], w.cuts[[2]*machine{other, m}] = w.now+time.Hour, w.now+time.Hour
		}
	}
}

func (w *world) faultBesideAPair(mixed bool) {
	m := pick(w, w.machines[:3])
	if list := m.Disk.Coordinators.All(); len(list) > 0 {
		m = w.at(pick(w, list).Addr)
	}
	switch dice := w.IntN(20); {
	case dice < 3:
		clear(w.cuts)
		w.isolate(m)
	case dice < 5:
		w.trace("%v the network heals", w.now)
		clear(w.cuts)
	case dice < 8:
		w.trace("%v the network heals, and %s stalls", w.now, m.Node.Name)
		clear(w.cuts)
		m.busyUntil = w.now + time.Duration(w.IntN(1500))*time.Millisecond
	case dice < 14:
		m.oldRelease = mixed && w.IntN(2) == 0
		if w.crash(m); m.oldRelease {
			m.Disk.SavedMove = 0
		}
		if !m.up && w.IntN(4) > 0 {
			w.boot(m)
		}
	case dice < 15:
		w.stop(m) // as when its member fails
	case dice < 16:
		for _, m := range w.machines {
			m.copies = append(m.copies, m.Disk)
		}
		w.now += time.Duration(w.IntN(12)) * time.Second
	case dice < 17:
		w.partition(w.now + time.Duration(w.IntN(1500))*time.Millisecond)
	default:
		to := pick(w, w.machines)
		if g := w.live(to); g != nil && !w.anyDisks {
			if next, err := g.holds.Coordinators.Begin(m.Node.Addr, to.Node); err == nil {
				w.begin(g, next)
			}
		}
	}
}

// checkTrust does not wait for the worst to happen: that m's member stops now, its partner returns with its oldest folder, and they make a plan.
func (w *world) checkTrust(m *machine) {
	s, partner := m.State, w.at(m.Trust.In.Peer)
	s.Voters, s.Learners = m.applied[0], m.applied[1]
	known := s.Known()
	if voucher(known.Checkpoint, []State{s.Stop(""), {Node: partner.Node}}) != 0 {
		return
	}
	for _, g := range w.groups {
		if w.quorum(g, func(o *machine) bool { return o != m && o != partner }) {
			w.fail("%s would vouch wrongly: %s needs neither of the pair", m.Node.Name, g.name)
		} else if !w.anyDisks && !w.former.hasReturned() && g.holds.Cluster.Generation > max(known.Promised, known.Cluster.Generation) {
			w.fail("%s would vouch wrongly: it has missed %s", m.Node.Name, g.name)
		}
	}
	if !w.anyDisks && !w.former.hasReturned() && (known.Tables["1"].Budget < w.setting || known.Epoch+record.EpochMargin < w.opened) {
		w.fail("%s would vouch wrongly: it has missed a saved change", m.Node.Name)
	}
}

// noticeSilence is Supervisor.silent.
func (w *world) noticeSilence(m *machine) {
	if m.Silent = ""; w.size != 3 || !m.started || m.oldRelease {
		return
	}
	for _, n := range m.Disk.Coordinators.Nodes {
		if last := &m.answered[n.Addr[1]-'0']; w.hears(m, w.at(n.Addr)) {
			*last = w.now
		} else if w.now-*last > w.patience && m.Silent == "" && n != m.Node {
			m.Silent = n.Addr
		}
	}
}

func (m *machine) apply(g *group) {
	m.applied = [2][]Party{slices.Clone(g.voters), slices.Clone(g.learners)}
}

// beforeReconfiguring has the voters without which g cannot commit a change of members apply those before it. No other need know of any.
func (w *world) beforeReconfiguring(g *group) {
	for _, p := range g.voters {
		m := w.at(p.Peer)
		if m.started && m.Attempt == p.Attempt && !w.quorum(g, func(o *machine) bool { return o != m && w.awake(o) }) {
			m.apply(g)
		}
	}
}

// reads returns what m understands of an answer.
func (m *machine) reads(s State) State {
	if m.oldRelease {
		s.Heard, s.Silent, s.Pledge, s.Trust, s.Disk.SavedMove = nil, "", Pledge{}, Trust{}, 0
		s.HadMember = false
	}
	return s
}
