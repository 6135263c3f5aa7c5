package server

import (
	"context"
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
	job := &owner.SweepJob{Request: r}
	_ = s.inSlices(ctx, s.sweeping, sweepSlice, func(o *owner.Owner, now clock.Time) bool { return o.Sweep(job, now) }, func() {})
	return &job.Reply
}
