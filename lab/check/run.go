package check

import (
	"context"
	"errors"
	"sync"

	"rowlock/lab/history"
)

// Run checks all that m yields, under the settings that its files record.
//
// It judges the two sides of key zero at once, and starts again with one Checker if a transaction uses both.
func Run(ctx context.Context, m *history.Merge, config Config) (*Report, error) {
	config.Settings = m.Header.Settings
	report, err := run(ctx, m.Fill, config, 2)
	m.Close()
	if !errors.Is(err, errBothSides) {
		return report, err
	}
	if config.List != nil {
		config.List("starting again: " + err.Error())
	}
	if m, err = m.Again(); err != nil {
		return nil, err
	}
	defer m.Close()
	return run(ctx, m.Fill, config, 1)
}

// A source appends some of the next events, or none at the end.
type source func([]*history.Event) ([]*history.Event, error)

func run(ctx context.Context, fill source, config Config, sides int) (*Report, error) {
	var checking sync.WaitGroup
	d, reports := newDealer(sides), make([]*Report, sides)
	for i, s := range d.sides {
		checking.Go(func() {
			c := New(config)
			for steps := range s.out {
				c.take(steps)
			}
			reports[i] = c.Finish()
		})
	}
	err := d.dealAll(ctx, fill)
	if checking.Wait(); err != nil {
		return nil, err
	}
	for _, r := range reports {
		d.report.add(r)
	}
	return &d.report, nil
}
