package check

import (
	"context"

	"rowlock/internal/lab/history"
)

// Run checks all that m yields, under the settings that its files record.
func Run(ctx context.Context, m *history.Merge, config Config) (*Report, error) {
	defer m.Close()
	config.Settings = m.Header.Settings
	c := New(config)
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
