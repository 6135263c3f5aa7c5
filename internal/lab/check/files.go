package check

import (
	"context"
	"os"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/lab/history"
)

// Run checks all that m yields, under the settings that its files record.
func Run(ctx context.Context, m *history.Merge, stalls time.Duration) (*Report, error) {
	defer m.Close()
	r := reading{Checker: New(Config{Settings: m.Header.Settings, Stalls: stalls}), merge: m}
	if err := r.until(ctx, never); err != nil {
		return nil, err
	}
	return r.Finish(), nil
}

// RunFinished is Run for files that have stopped growing. It checks up to jobs parts of a long history at once.
func RunFinished(ctx context.Context, m *history.Merge, stalls time.Duration, jobs int) (*Report, error) {
	const leastPart = 200 << 20 // about a million transactions: less, and a part is mostly its run-up
	var size int64
	for _, path := range m.Paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	if jobs = min(jobs, int(size/leastPart)); jobs < 2 {
		return Run(ctx, m, stalls)
	}
	return runInParts(ctx, m, stalls, jobs)
}

// A reading is a Checker and the events that it has yet to see.
type reading struct {
	*Checker
	merge *history.Merge
	next  *history.Event // if it has been taken from merge
}

// until adds the events before a time.
func (r *reading) until(ctx context.Context, end clock.Time) (err error) {
	for events := make([]*history.Event, 0, 128); ctx.Err() == nil; events = events[:0] {
		for len(events) < cap(events) {
			if r.next == nil {
				r.next, err = r.merge.Next()
			}
			if r.next == nil || end != never && r.merge.Now() >= end {
				r.AddAll(events)
				return err
			}
			events, r.next = append(events, r.next), nil
		}
		r.AddAll(events)
	}
	return ctx.Err()
}
