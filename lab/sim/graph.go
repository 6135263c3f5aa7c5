package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// An edge says that a wait needs something that another transaction holds. The order of a queue makes none.
// One ends, and the next begins, whenever anything about it changes.
type edge struct {
	link
	since      time.Duration // when its call began to wait for that holder there, without a break
	begin, end int           // versions
	endedAt    time.Duration
}

type link struct {
	*ask
	holder *txn
	part   *call // if all that is in the way was granted to just one call
}

const stands = math.MaxInt

func (e *edge) String() string {
	return fmt.Sprintf("(%s) waits for %s in shard %d since %.3f s", e.call, e.holder, e.shard, e.since.Seconds())
}

// stoodSince reports whether e has stood at the given time or later.
func (e *edge) stoodSince(at time.Duration) bool { return e.end == stands || e.endedAt >= at }

// findEdges reads a shard's share of the graph off its view.
func (r *run) findEdges(v *view) {
	old := v.edges
	v.edges = nil
	for _, w := range v.waits {
		for i := range v.holds {
			if h := &v.holds[i]; h.table == w.table && h.txn != w.txn && h.conflicts(w.need) {
				e := r.edgeOf(link{w.ask, h.txn, h.partInWayOf(w.need)}, old)
				v.edges = append(v.edges, e)
			}
		}
	}
	for _, e := range old {
		if !slices.Contains(v.edges, e) {
			e.end, e.endedAt = r.version, r.Now
		}
	}
}

func (h *hold) partInWayOf(need claim) (part *call) {
	for i := range h.records {
		if l := &h.records[i]; l.conflicts(need) {
			c := h.txn.callOf(l.number)
			if c == nil || part != nil && c != part {
				return nil
			}
			part = c
		}
	}
	return part
}

// edgeOf returns the one among old that l goes on with, or else a new one.
func (r *run) edgeOf(l link, old []*edge) *edge {
	since := r.Now
	for _, e := range old {
		if e.link == l {
			return e
		} else if e.call == l.call && e.holder == l.holder {
			since = min(since, e.since)
		}
	}
	e := &edge{link: l, since: since, begin: r.version, end: stands}
	l.txn.waited, l.holder.blocked = append(l.txn.waited, e), append(l.holder.blocked, e)
	return e
}

// edges yields those that stand.
func (r *run) edges(yield func(*edge) bool) {
	for shard := range r.views {
		for _, e := range r.views[shard].edges {
			if !yield(e) {
				return
			}
		}
	}
}

// reported is for world.World.OnReport.
func (r *run) reported(n *world.Node, report *wire.Report) {
	// A shadow's replacement that keeps gaps goes round a new holder, which is reported all the same.
	// So is one inside a replacement that a new budget has only just made needless.
	keepsGaps := slices.ContainsFunc(r.tables, func(t table) bool { return t.limits.KeepGaps })
	mayBeReplanned := keepsGaps || n.Settings > 0 && r.Now-n.SettingsAt < wire.Tick
	for _, e := range report.Edges {
		if t := r.txn(e.Seq); t != nil && !(mayBeReplanned && e.Kind == wire.Edge_HELD) && !t.hasWaited && len(t.blocked) == 0 && r.views[report.Shard].node == n {
			r.fail(Quiet, "%s reports %s", n.Name, t)
		}
	}
}
