package renewal

import (
	"log/slog"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/core/lease"
)

// A Tally is what an operator needs to judge the cluster's lease. Its counts run from when the node started.
type Tally struct {
	Quick           bool // the node owns shards, and its latest request was for a quick lease
	Lapses          uint64
	FalseSuspicions uint64 // the times that it lived to see standbys promoted in its place
}

// Tally returns the present one.
func (r *Renewer) Tally() (t Tally) {
	r.with(func(g *lease.Grantee) {
		t = r.tally
		t.Quick = g.Quick()
	})
	return t
}

// NotePromotions is given each map of an incarnation, with the one before. It counts a false suspicion.
func (r *Renewer) NotePromotions(id string, old, m *placement.Map, log *slog.Logger) {
	lost := 0
	for _, i := range old.Owned(id) {
		if s := m.Shards[i]; s.Owner.ID != id && s.From != 0 && !s.Inherit {
			lost++
		}
	}
	if lost > 0 {
		r.with(func(*lease.Grantee) { r.tally.FalseSuspicions++ })
		go log.Warn("this node was falsely suspected, and standbys have taken over its shards", "shards", lost) // the log may have stalled
	}
}
