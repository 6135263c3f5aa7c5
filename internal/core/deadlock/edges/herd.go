package edges

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock/list"
	"rowlock/internal/net/wire"
)

// A newcomer holds nothing, so it is on no cycle, and its edges would cost several times what its wait does. So they are left out
// for as long as its client is heard: a session keeps its order, and word that it has become a holder would have come first.
// Once the client is silent that word may be lost, and they are reported.

const (
	// silentAfter is when a client has missed a renewal.
	silentAfter = wire.RenewEvery * 3 / 2
	// One that may not be heard, because its connection has ended or the node is behind, gets as long as a break can take. To report thousands
	// of waits would stall the owner just when leases have no time to spare. The rest of wire.CycleBound does for a check and a recall.
	goneAfter = wire.DefaultLease - wire.LongAfter
)

// A herd is the waits of one client that are left out. Only the first is in the agenda, to see whether the client has fallen silent.
// They are all of one session, since a new one resumes the earlier waits before it makes any. Its repeats say which have become holders.
type herd = list.List[wait]

// leaveOut reports whether a wait that has come of age need not be reported yet.
func (r *Reporter) leaveOut(w *wait, now clock.Time) bool {
	if w.reported != nil || w.followed || w.Holder() || w.Manner == wire.Manner_SHADOW {
		return false
	}
	heard, audible := r.cfg.Heard(w.Branch)
	silent := heard.Add(goneAfter)
	if audible {
		silent = heard.Add(silentAfter)
	}
	if silent <= now {
		return false
	}
	if client := w.Branch.ID.Client; w.herd == nil {
		if r.herds[client] == nil {
			r.herds[client] = new(herd)
		}
		w.herd = r.herds[client]
		w.herd.Push(w, &w.inHerd)
	}
	if w.herd.First() == w {
		r.lookBy(w, silent)
	}
	return true
}

func (r *Reporter) leaveHerd(w *wait) {
	h := w.herd
	if h == nil {
		return
	}
	h.Remove(&w.inHerd)
	if w.herd = nil; h.Len() == 0 {
		delete(r.herds, w.Branch.ID.Client)
	} else {
		r.lookSoon(h.First())
	}
}
