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
