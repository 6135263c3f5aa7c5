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
func (s *Server) Sweep(ctx context.Context, r *wire.SweepRequest) *wire.SweepReply {
	jobs := s.shards.SweepJobs(r)
	var sweeping sync.WaitGroup
	for i := range jobs {
		w, job := s.workers[i], &jobs[i]
		sweeping.Go(func() {
			step := func(o *owner.Owner, now clock.Time) bool { return o.Sweep(job, now) && !job.Waits }
			for inSlices(ctx, w.with, w.sweeping, sweepSlice, step, func() {}) == nil && job.Waits {
				time.Sleep(owner.SweepPause)
			}
		})
	}
	sweeping.Wait()
	return s.shards.SweepReply(jobs)
}
