package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/server"
)

const namedTables = 20

func (out sink) tables(srv *server.Server) {
	var tables []owner.TableCounts
	srv.Look(func(o *owner.Owner, _ clock.Time) { tables = o.BusiestTables(namedTables) })
	for _, t := range tables {
		label := t.Table.String()
		out.add(prometheus.CounterValue, tableCallsTotal, float64(t.Calls), label)
		out.add(prometheus.CounterValue, tableWaitsTotal, float64(t.Waits), label)
		out.add(prometheus.CounterValue, tableTimeoutsTotal, float64(t.GivenUp), label)
	}
}
