package world

import (
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// SetLimits changes the settings of tables. Each node learns of that in a step of its own.
func (w *World) SetLimits(limits func(keyspace.Table) held.Limits) {
	w.Limits, w.settings = limits, w.settings+1
	for _, n := range w.Nodes {
		n.After(w.Between(0, w.Latency), func() {
			n.Touch()
			n.readSettings()
		})
	}
}

func (n *Node) readSettings() {
	n.Settings, n.SettingsAt = n.world.settings, n.world.Now
	n.Owner.SetLimits(n.world.Limits)
}

// OldestSettings returns how many changes of the settings every running node has learned of.
func (w *World) OldestSettings() int {
	oldest := w.settings
	for _, n := range w.Nodes {
		if !n.Dead {
			oldest = min(oldest, n.Settings)
		}
	}
	return oldest
}
