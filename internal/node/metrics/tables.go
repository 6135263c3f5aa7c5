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
		labels := prometheus.Labels{"table": t.Table.String()}
		out.add(prometheus.CounterValue, "table_calls_total", "Calls for locks in one of the node's busiest tables, since it became one.", float64(t.Calls), labels)
		out.add(prometheus.CounterValue, "table_waits_total", "Those that had to wait.", float64(t.Waits), labels)
		out.add(prometheus.CounterValue, "table_timeouts_total", "Those that gave up waiting, at a timeout or a cancellation.", float64(t.GivenUp), labels)
	}
}
