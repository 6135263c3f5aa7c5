package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
)

const (
	// Under a small budget most transactions can coarsen. So after a night's worth of settlements, the log names one a second for each cause.
	loggedAtOnce = 64
	// LogGapsEvery is how often LogGapWaits is worth a survey.
	LogGapsEvery = 10 * time.Second
	loggedGaps   = 3
)

// noteCoarsening is owner.Config.Coarsened.
func (s *Server) noteCoarsening(c owner.Coarsening) {
	select {
	case s.coarsenings <- c:
	default:
	}
}

// logCoarsenings has a goroutine of its own, since a write to the log can block.
func (s *Server) logCoarsenings() {
	var lines [held.NumCauses]*rate.Limiter
	for cause := range lines {
		lines[cause] = rate.NewLimiter(1, loggedAtOnce)
	}
	for {
		select {
		case <-s.closed:
			return
		case c := <-s.coarsenings:
			if lines[c.Cause].Allow() {
				s.config.Log.Info("coarsened a transaction's keys, because "+c.Cause.Explain(),
					"txn", c.Txn.String(), "label", c.Label, "table", c.Table.String(), "cause", c.Cause.String(), "budget", c.Budget, "locked", c.Locked)
			}
		}
	}
}

// LogGapWaits names the coarsened holdings that the most calls wait for, and reports whether there are any.
func (s *Server) LogGapWaits(ctx context.Context) (some bool) {
	type holding struct {
		txn   deadlock.TxnID
		label string
		table keyspace.Table
	}
	calls, v := map[holding]int{}, &owner.Survey{Waits: true}
	_ = s.Survey(ctx, v, func() { // one that is cut short has counted too few, which is still worth saying
		for i := range v.Waiting {
			if w := &v.Waiting[i]; w.InGap() {
				calls[holding{w.Blocker.ID, w.Blocker.Label, w.Table}]++
			}
		}
	})
	worst := slices.SortedFunc(maps.Keys(calls), func(a, b holding) int { return cmp.Compare(calls[b], calls[a]) })
	for _, h := range worst[:min(len(worst), loggedGaps)] {
		s.config.Log.Info("calls wait for a coarsened range", "txn", h.txn.String(), "label", h.label, "table", h.table.String(), "calls", calls[h])
	}
	return len(worst) > 0
}
