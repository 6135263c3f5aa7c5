package check

import (
	"context"
	"time"

	"rowlock/internal/lab/history"
)

// Run checks all that m yields, under the settings that its files record.
func Run(ctx context.Context, m *history.Merge, stalls time.Duration) (*Report, error) {
	defer m.Close()
	c := New(Config{Settings: m.Header.Settings, Stalls: stalls})
	for events := make([]*history.Event, 0, 128); ctx.Err() == nil; events = events[:0] {
		for len(events) < cap(events) {
			e, err := m.Next()
			if e == nil {
				c.AddAll(events)
				return c.Finish(), err
			}
			events = append(events, e)
		}
		c.AddAll(events)
	}
	return nil, ctx.Err()
}

// Follow checks the histories in dir, of which there must be one already, while this machine writes them.
// Call verdict once their writers have all ended.
func Follow(ctx context.Context, dir string, stalls time.Duration) (verdict func() (*Report, error)) {
	running, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	var report *Report
	m, err := history.Follow(running, dir)
	go func() {
		defer close(done)
		if err == nil {
			report, err = Run(ctx, m, stalls)
		}
	}()
	return func() (*Report, error) {
		stop()
		<-done
		return report, err
	}
}
