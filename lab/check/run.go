package check

import (
	"context"

	"rowlock/lab/history"
)

// Run checks all that m yields, under the settings that its files record, and closes it.
func Run(ctx context.Context, m *history.Merge, config Config) (*Report, error) {
	defer m.Close()
	config.Settings = m.Header.Settings
	c := New(config)
	for ctx.Err() == nil {
		switch e, err := m.Next(); {
		case err != nil:
			return nil, err
		case e == nil:
			return c.Finish(), nil
		default:
			c.Add(e)
		}
	}
	return nil, ctx.Err()
}
