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
	asking, asked, busy bool
	rest, ended         time.Duration
	suspected           []*Node // it has taken over from these, and does not wait to gather from them until they answer
}

// sweepersTried is as in package sweeper.
const sweepersTried = 2

// askForSweep goes to the first node that can answer. With EagerSweeps any will do, so that sweeps race each other.
func (n *Node) askForSweep() {
	w := n.world
	if n.sweeper.asking {
		return
	}
	n.sweeper.asking = true
	n.After(deadlock.SweepGap(len(w.Nodes)), func() { n.sweeper.asking = false })
	to := n
	if i := slices.IndexFunc(w.Nodes, func(o *Node) bool { return o.Leased() && w.reaches(n.Host, o.Host) }); i >= 0 && !w.EagerSweeps {
		to = w.Nodes[i]
	}
	w.Post(&n.Process, &to.Process, to.sweep)
}

func (n *Node) sweepEagerly() {
	n.After(n.world.Between(0, 30*time.Millisecond), func() {
		n.askForSweep()
		n.sweepEagerly()
	})
}

func (n *Node) sweep() {
	w, s := n.world, &n.sweeper
	s.asked = s.busy
	if s.busy {
		return
	}
	s.busy = true
	owners := slices.Clone(w.Nodes)
	if s.ended == 0 || deadlock.TakesOver(w.Now-s.ended) {
		s.suspected = slices.Clone(owners[:min(max(slices.Index(owners, n), 0), sweepersTried)])
	}
	sweep, requests := deadlock.NewSweep(len(owners))
	var goOn func([]*wire.SweepReply)
	goOn = func(replies []*wire.SweepReply) {
		requests := sweep.Next(replies)
		meter.Begin() // that is not metered, since a real node plans while its owner carries on
		if requests != nil {
			n.sweepStep(owners, requests, goOn)
			return
		}
		if sweep.Found() {
			w.Logf("%s has swept, and found a cycle", n.Name)
		}
		s.rest, s.ended = sweep.Rest(s.rest), w.Now
		n.After(s.rest, func() {
			s.busy = false
			if sweep.Found() || s.asked {
				n.sweep()
			}
		})
	}
	n.sweepStep(owners, requests, goOn)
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
		o := owners[i]
		isAwaited := !r.Gather || !slices.Contains(n.sweeper.suspected, o)
		if isAwaited {
			awaited++
		}
		w.Post(&n.Process, &o.Process, func() {
			jobs := o.Owner.shards.SweepJobs(r)
			o.answerSweep(jobs, 0, func() {
				w.Post(&o.Process, &n.Process, func() {
					replies[i] = o.Owner.shards.SweepReply(jobs)
					if at := slices.Index(n.sweeper.suspected, o); at >= 0 {
						n.sweeper.suspected = slices.Delete(n.sweeper.suspected, at, at+1)
						defer n.sweep()
					}
					if isAwaited {
						awaited--
					}
					if awaited == 0 {
						finish()
					}
				})
			})
		})
	}
	n.After(deadlock.SweepPatience, finish)
	if awaited == 0 {
		finish()
	}
}

// answerSweep lets requests come in between the steps.
func (n *Node) answerSweep(jobs []owner.SweepJob, i int, done func()) {
	n.Sweeping = true
	if !n.Owner.all[i].Sweep(&jobs[i], n.Clock()) {
		i++
	}
	n.Sweeping = false
	if i < len(jobs) && jobs[i].Waits {
		n.After(owner.SweepPause, func() { n.answerSweep(jobs, i, done) })
	} else if i < len(jobs) {
		n.After(n.world.Between(0, 20*time.Microsecond), func() { n.answerSweep(jobs, i, done) })
	} else {
		done()
	}
}
