package membership

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// TestASilentCoordinatorOfThree is TestSeededSchedules for three coordinators, of which one is away for a while.
// Then supervisors stall, old folders return, moves begin, and processes restart.
// The cluster must then heal, and go on through a full stop during the move of a dead coordinator.
func TestASilentCoordinatorOfThree(t *testing.T) {
	search(t, *seeds/3, 3, (*world).runWithOneSilent)
}

func (w *world) runWithOneSilent() {
	w.found()
	w.unlucky = nil
	pace := 50 + w.IntN(400)
	w.runUntil("it has not started", w.whole)
	w.isolate(w.machines[w.IntN(3)])
	for range 250 {
		w.step()
	}
	for range 10 {
		w.faultOfThree()
		for range w.IntN(pace) {
			w.step()
		}
	}
	if w.anyDisks || w.emptied || !*heal {
		return
	}
	clear(w.cuts)
	for _, m := range w.machines {
		if m.busyUntil = 0; !m.up {
			w.boot(m)
		}
	}
	if !w.heals(w.wholeAndQuiet) {
		return
	}
	nodes := slices.Clone(w.live(w.machines[0]).holds.Coordinators.Nodes)
	w.Shuffle(3, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	staying, dead := w.at(nodes[0].Addr), w.at(nodes[1].Addr)
	w.stop(dead)
	dead.up = false
	w.stopDuringAMove(staying, dead)
}

// wholeAndQuiet also asks that the last fault has left no trace, such as an answer on its way, so that the next is the only one.
func (w *world) wholeAndQuiet() bool {
	return w.whole() && !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.next != nil || m.bad || !m.Disk.Filled || m.started && !slices.Equal(m.Voters, w.group(m.Group).voters)
	})
}

// stopDuringAMove cuts the power at any time after the keepers have saved the move, and have done without the dead one.
func (w *world) stopDuringAMove(staying, dead *machine) {
	g := w.live(staying)
	to := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !g.holds.Coordinators.Has(m.Node.Addr) })]
	next, _ := g.holds.Coordinators.Begin(dead.Node.Addr, to.Node)
	w.begin(g, next)
	dead.Disk = Disk{}
	begun := g.holds.Revision
	w.runUntil("the move has not been saved", func() bool {
		if k := g.holds.Keepers; k.Has(dead.Node.Addr) && !slices.Contains(k.GivenUp, dead.Node.Addr) {
			w.changeKeepers(g, k, k.GiveUp([]string{dead.Node.Addr}))
		}
		k := g.holds.Keepers
		return !k.Has(dead.Node.Addr) && !k.Changing() && Saved(record.Checkpoint{Cluster: g.holds.Cluster, Revision: begun, Keepers: k}, w.answers(to))
	})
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

func (w *world) faultOfThree() {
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
		w.crash(m)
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
