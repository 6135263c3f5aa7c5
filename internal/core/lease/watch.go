package lease

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// TickEvery is how often Watch.Tick must be called.
	TickEvery = 20 * time.Millisecond
	// verdictWithin is how long a vote takes to reach etcd, and the new epochs to come back. An owner that waits so long,
	// and then asks again, has not yet sent its clients away.
	verdictWithin = 150 * time.Millisecond
)

// A Watch is one coordinator's opinion of which nodes are overdue. A node is replaced only when a majority share it at one time,
// since on a network that loses packets each coordinator alone misses nodes all the time.
type Watch struct {
	nodes  map[string]*watched // by incarnation
	ticked clock.Time
}

type watched struct {
	heard    clock.Time // 0 until it has been
	since    clock.Time // from when its silence counts
	patience time.Duration
	gone     bool
	pardoned clock.Time // when it is clear that no verdict has come of its being overdue
}

// Expect starts to watch an incarnation.
func (w *Watch) Expect(id string, now clock.Time) {
	if w.nodes == nil {
		w.nodes = map[string]*watched{}
	}
	w.nodes[id] = &watched{since: now, patience: Max}
}

// Forget stops that.
func (w *Watch) Forget(id string) { delete(w.nodes, id) }

// Heard notes a request, and the patience that it asks for.
func (w *Watch) Heard(id string, patience time.Duration, now clock.Time) {
	n := w.nodes[id]
	if n == nil {
		return
	} else if w.isOverdue(n) {
		n.pardoned = now.Add(verdictWithin)
	}
	*n = watched{heard: now, since: now, patience: min(patience, Max), pardoned: n.pardoned}
}

// Screen returns a request that has been heard as a Grantor is to see it. That is without its claims if the node has just been overdue:
// it may be too late to stop the verdict, and the next owner would have to wait out any promise.
func (w *Watch) Screen(id string, r *wire.LeaseRequest, now clock.Time) *wire.LeaseRequest {
	if n := w.nodes[id]; n == nil || now >= n.pardoned {
		return r
	}
	return &wire.LeaseRequest{Group: r.Group, Version: r.Version, Sent: r.Sent, LengthNs: r.LengthNs}
}

func (w *Watch) isOverdue(n *watched) bool { return n.gone || w.ticked.Sub(n.since) > n.patience }

// Gone notes better evidence than silence: a connection to the node was refused, or another incarnation answered it.
func (w *Watch) Gone(id string) {
	if n := w.nodes[id]; n != nil {
		n.gone = true
	}
}

// Tick keeps a coordinator from blaming others for its own trouble. Silence does not count while it stands still,
// and counts afresh once it is back in touch with a majority of the coordinators.
func (w *Watch) Tick(inTouch bool, now clock.Time) {
	pause := now.Sub(w.ticked) - TickEvery
	w.ticked = now
	if inTouch && pause < TickEvery {
		return
	}
	for _, n := range w.nodes {
		n.since = min(n.since.Add(pause), now)
		if !inTouch {
			n.since = now
		}
	}
}

// Overdue lists the incarnations that should be replaced, as of the last Tick.
func (w *Watch) Overdue() (ids []string) {
	for id, n := range w.nodes {
		if w.isOverdue(n) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Punctual reports whether an incarnation may be given shards. One that failed along with an owner
// stops being punctual before that owner is overdue at the default lease.
func (w *Watch) Punctual(id string, now clock.Time) bool {
	n := w.nodes[id]
	return n != nil && !n.gone && n.heard != 0 && now.Sub(n.heard) < 2*Slowest
}
