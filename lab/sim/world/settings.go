package world

import (
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// SetLimits changes the settings of tables. Each node learns of that in a step of its own.
func (w *World) SetLimits(limits func(keyspace.Table) held.Limits) {
	w.Limits = limits
	for _, n := range w.Nodes {
		n.After(w.Between(0, w.Latency), func() {
			n.Touch()
			n.Owner.SetLimits(w.Limits)
		})
	}
}
