package server

import (
	"context"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// sweepSlice is longer than a survey's, since transactions are waiting for the outcome.
const sweepSlice = 500 * time.Microsecond

// SweepWanted receives when probes have been too slow here.
func (s *Server) SweepWanted() <-chan struct{} { return s.sweepWanted }

// Sweep answers one step of a sweep, with as much as it has when ctx ends.
// Every owner gets the whole request, and finds nothing for the edges of other owners' shards.
func (s *Server) Sweep(ctx context.Context, r *wire.SweepRequest) *wire.SweepReply {
	jobs := make([]owner.SweepJob, len(s.workers))
	var sweeping sync.WaitGroup
	for i, w := range s.workers {
		job := &jobs[i]
		job.Request = r
		sweeping.Go(func() {
			_ = w.inSlices(ctx, w.sweeping, sweepSlice, func(o *owner.Owner, now clock.Time) bool { return o.Sweep(job, now) }, func() {})
		})
	}
	sweeping.Wait()
	reply := new(wire.SweepReply)
	for i := range jobs {
		reply.Waiters, reply.Wide = append(reply.Waiters, jobs[i].Reply.Waiters...), append(reply.Wide, jobs[i].Reply.Wide...)
	}
	for i, check := range r.Checks {
		checked := jobs[workerOf(int(check.GetHop().GetShard()), len(jobs))].Reply.Checked
		if i >= len(checked) {
			break // its owner ran out of time
		}
		reply.Checked = append(reply.Checked, checked[i])
	}
	return reply
}
