package world

import (
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/meter"
)

// A sweeper is a node's part in leading sweeps.
type sweeper struct {
	pace                deadlock.Pace
	asking, asked, busy bool
	ready               time.Duration
}

// askForSweep goes to the first node that can answer. With EagerSweeps any will do, so that sweeps race each other.
func (n *Node) askForSweep() {
	w := n.world
	if n.sweeper.asking {
		return
	}
	n.sweeper.asking = true
	n.After(deadlock.SweepGap, func() { n.sweeper.asking = false })
	to := n
	if i := slices.IndexFunc(w.Nodes, func(o *Node) bool { return o.Leased() && w.reaches(n.Host, o.Host) }); i >= 0 && !w.EagerSweeps {
		to = w.Nodes[i]
	}
	w.Post(&n.Process, &to.Process, to.sweep)
}

func (n *Node) sweepEagerly() {
	n.After(n.world.Between(0, 30*time.Millisecond), func() {
		n.sweeper.pace = deadlock.Pace{}
		n.askForSweep()
		n.sweepEagerly()
	})
}

func (n *Node) sweep() {
	w, s := n.world, &n.sweeper
	if s.asked = s.busy; s.busy {
		return
	}
	s.busy = true
	began, owners := w.Now, slices.Clone(w.Nodes)
	rest := func(found bool) {
		n.After(s.pace.Rest(began-s.ready, w.Now-began, found), func() {
			if s.busy, s.ready = false, w.Now; found || s.asked {
				n.sweep()
			}
		})
	}
	n.sweepStep(owners, slices.Repeat([]*wire.SweepRequest{{Gather: true}}, len(owners)), func(gathered []*wire.SweepReply) {
		n.breakCycles(owners, gathered, func(found bool) {
			narrowed := deadlock.Narrow(gathered)
			if meter.Begin(); narrowed == nil {
				rest(found)
				return
			}
			n.sweepStep(owners, narrowed, func(more []*wire.SweepReply) {
				n.breakCycles(owners, deadlock.Join(gathered, more), func(foundMore bool) { rest(found || foundMore) })
			})
		})
	})
}

// breakCycles is not metered, since a real node plans while its owner carries on.
func (n *Node) breakCycles(owners []*Node, gathered []*wire.SweepReply, then func(found bool)) {
	sweep, checks := deadlock.Plan(gathered)
	if meter.Begin(); sweep == nil {
		then(false)
		return
	}
	n.world.Logf("%s sweeps, and finds a cycle", n.Name)
	n.sweepStep(owners, checks, func(checked []*wire.SweepReply) {
		verdicts := sweep.Verdicts(checked)
		meter.Begin()
		n.sweepStep(owners, verdicts, func([]*wire.SweepReply) { then(true) })
	})
}

// sweepStep sends each owner its request, and calls then with the replies that come in time.
func (n *Node) sweepStep(owners []*Node, requests []*wire.SweepRequest, then func([]*wire.SweepReply)) {
	w, replies, awaited, over := n.world, make([]*wire.SweepReply, len(owners)), 0, false
	finish := func() {
		if !over {
			over = true
			then(slices.Clone(replies))
		}
	}
	for i, r := range requests {
		if r == nil {
			continue
		}
		awaited++
		job, o := &owner.SweepJob{Request: r}, owners[i]
		w.Post(&n.Process, &o.Process, func() {
			o.answerSweep(job, func() {
				w.Post(&o.Process, &n.Process, func() {
					replies[i] = &job.Reply
					if awaited--; awaited == 0 {
						finish()
					}
				})
			})
		})
	}
	if n.After(deadlock.SweepPatience, finish); awaited == 0 {
		finish()
	}
}

// answerSweep lets requests come in between the steps.
func (n *Node) answerSweep(job *owner.SweepJob, done func()) {
	n.Sweeping = true
	more := n.Owner.Sweep(job, n.Clock())
	if n.Sweeping = false; more {
		n.After(n.world.Between(0, 20*time.Microsecond), func() { n.answerSweep(job, done) })
	} else {
		done()
	}
}
