package membership

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// TestSeatsThatChangeByThemselves is TestSeededSchedules with stewards that add, replace and remove coordinators.
// Their clocks run so fast that they act on every pause, and now and then one begins a move for no reason.
func TestSeatsThatChangeByThemselves(t *testing.T) {
	search(t, *seeds, 0, func(w *world) {
		w.healItself()
		w.whims = w.IntN(2) == 0
		w.run()
	})
}

func TestFormerSeatsReturnToAClusterThatHealsItself(t *testing.T) {
	search(t, *seeds/3, 0, func(w *world) {
		w.healItself()
		w.runWithFormerCoordinators()
	})
}

// The folders of one side stall, while its members go on voting, and every move that can be made takes a seat to the other side.
// The first side is then cut off and restarts, and one more machine joins it with an old folder.
func TestSeatsThatMoveAwayLeaveNoSecondClusterBehind(t *testing.T) {
	search(t, *seeds/10, 0, func(w *world) {
		w.healItself()
		w.unlucky, w.leftBehind = nil, map[string]bool{}
		for _, m := range w.machines {
			m.Scratch = false
		}
		w.found()
		for range w.IntN(800) {
			w.step()
		}
		one := w.machines[w.IntN(w.size)]
		old, side := one.Disk, []record.Node{one.Node}
		for _, m := range w.machines {
			if m != one && (w.IntN(5) > 0) == old.Coordinators.Has(m.Node.Addr) {
				w.leftBehind[m.Node.Addr], m.busyUntil, side = true, time.Hour, append(side, m.Node)
			}
		}
		w.leftBehind[one.Node.Addr], w.whims = true, true
		for range 4000 {
			w.step()
		}
		one.Disk, one.bad = old, true
		w.anyDisks = w.size == 1 // nothing makes up for the old folder of an only keeper, but there must still be one group
		for _, n := range side {
			m := w.at(n.Addr)
			m.busyUntil = 0
			w.cutOff(m, side)
			w.boot(m)
		}
		for range 800 {
			w.step()
		}
	})
}

// Machines are lost for good, each a coordinator's, and some in the middle of taking a seat. The first raft group must outlive them.
func TestOneGroupOutlivesTheLossOfAllButThreeMachines(t *testing.T) {
	search(t, *seeds/30, 0, func(w *world) {
		if w.healItself(); w.size == 1 {
			return
		}
		w.unlucky, w.haste, w.nobodyLeaves = nil, 5, true
		for _, m := range w.machines {
			m.Scratch = false
		}
		w.found()
		w.runUntil("it has not started", w.whole)
		w.groups = w.groups[len(w.groups)-1:] // late messages can spoil a start
		for left := len(w.machines); w.broken == ""; left-- {
			w.runUntil("it has not healed", func() bool { return w.hasSettled(left) })
			if g := w.groups[0]; len(w.groups) > 1 {
				w.fail("it has not healed without a new group")
			} else if left == 3 {
				return
			} else if w.destroy(w.at(pick(w, w.running(g)).Addr)); left > 5 && w.IntN(2) == 0 {
				w.runUntil("it has not healed", func() bool { return g.holds.Coordinators.Moving() })
				newcomer := w.at(g.holds.Coordinators.Move.To.Addr)
				for range w.IntN(100) {
					w.step()
				}
				w.destroy(newcomer)
				left--
			}
		}
	})
}

// hasSettled reports whether the first group has the seats and the keepers that go with so many machines. Four keep a fifth seat that is dead.
func (w *world) hasSettled(machines int) bool {
	if len(w.groups) == 0 {
		return false
	}
	c, serving := w.groups[0].holds, 0
	for _, n := range c.Coordinators.Nodes {
		if w.at(n.Addr).Serves() {
			serving++
		}
	}
	dead := len(c.Coordinators.Nodes) - serving
	return !c.Coordinators.Moving() && serving == min(machines, 5) && (dead == 0 || machines == 4) && len(c.Keepers.All()) == machines+dead
}

func (w *world) running(g *group) []record.Node {
	return slices.DeleteFunc(slices.Clone(g.holds.Coordinators.Nodes), func(n record.Node) bool { return !w.at(n.Addr).up })
}

// healItself comes before the cluster is founded. Seats that change assume one bad folder at a time.
func (w *world) healItself() {
	w.auto, w.anyDisks = true, false
	zones := 1 + w.IntN(3)
	for _, m := range w.machines {
		m.zone = strconv.Itoa(w.IntN(zones))
	}
}

// chooseSeats is the other half of a steward's round.
func (w *world) chooseSeats(m *machine, g *group, members []record.Member) {
	known, boots := g.holds, m.boots
	old, next := known.Coordinators, m.steward.NextSeats(known, members, w.answers(m), w.now*w.haste)
	if next.Version == old.Version && w.whims && w.IntN(3) == 0 {
		next = w.anyMove(old, members)
	}
	switch {
	case next.Version == old.Version:
	case old.Moving():
		w.late = append(w.late, func() {
			if w.awake(m) && m.boots == boots {
				w.seen["ends of moves by a steward"]++
				w.finishMove(m, known, w.beside(m))
			}
		})
	default:
		w.late = append(w.late, func() {
			if w.quorum(g, w.awake) && g.holds.Coordinators.Version == old.Version {
				w.trace("%v %v", w.now, next.Move)
				w.former.note(w, g)
				g.holds.Coordinators = next
				g.holds.Revision++
				w.seen["moves to "+strconv.Itoa(len(next.Nodes))+" seats from "+strconv.Itoa(len(old.Nodes))]++
			}
		})
	}
}

// anyMove begins one that leaves three to five seats, unless package record refuses it.
func (w *world) anyMove(list record.Coordinators, members []record.Member) record.Coordinators {
	move, to := record.Move{From: pick(w, list.Nodes)}, pick(w, members)
	if len(list.Nodes) <= record.FewSeats || w.IntN(2) == 0 {
		if move.To = to.Node; to.Scratch {
			return list
		} else if len(list.Nodes) < record.MostSeats && w.IntN(2) == 0 {
			move.From = record.Node{}
		}
	}
	if w.leftBehind != nil && (w.leftBehind[move.To.Addr] || move.From.Addr != "" && !w.leftBehind[move.From.Addr]) {
		return list
	}
	next, _ := list.Change(move)
	return next
}
