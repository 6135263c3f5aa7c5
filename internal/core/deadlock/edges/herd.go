package edges

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/list"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A newcomer holds nothing, so it is on no cycle, and its edges would cost several times what its wait does. So they are left out
// for as long as its client is heard: a session keeps its order, and word that it has become a holder would have come first.
// Once the client is silent that word may be lost, and they are reported.
//
// A call in the tail of a queue that moves is on no cycle either, since each holder lets go. In a rush most such calls time out
// where they stand. So they are left out until they reach the front, or the queue stops.

const (
	// silentAfter is when a client has missed a renewal.
	silentAfter = wire.RenewEvery * 3 / 2
	// One that may not be heard, because its connection has ended or the node is behind, gets as long as a break can take. To report thousands
	// of waits would stall the owner just when leases have no time to spare. The rest of wire.CycleBound does for a check and a recall.
	goneAfter = wire.DefaultLease - wire.LongAfter
)

// A herd is waits that are left out for the same reason. Only the first is in the agenda, to see whether that still holds.
type herd struct {
	list.Ring[wait]
	herdID
}

// A herdID names a queue, or else a client. A client's waits are all of one session, since a new one resumes the earlier waits
// before it makes any. Its repeats say which have become holders.
type herdID struct {
	queue  locktable.Queue
	client uint64
}

// leaveOut reports whether a wait that has come of age need not be reported yet.
func (r *Reporter) leaveOut(w *wait, now clock.Time) bool {
	id, until := r.herdFor(w, now)
	if until <= now {
		return false
	}
	if w.herd == nil || w.herd.herdID != id {
		if r.leaveHerd(w); r.herds[id] == nil {
			r.herds[id] = &herd{herdID: id}
		}
		w.herd = r.herds[id]
		w.herd.Push(&w.inHerd, w)
	}
	if w.herd.First() == w {
		r.lookBy(w, until)
	}
	return true
}

// herdFor returns with which others w may be left out, and until when.
func (r *Reporter) herdFor(w *wait, now clock.Time) (id herdID, until clock.Time) {
	switch {
	case w.reported != nil || w.followed || w.Manner == wire.Manner_SHADOW:
		return id, 0
	case w.Holder():
		id.queue, until = w.MovesUntil(now)
		return id, until
	}
	id.client = w.Branch.ID.Client
	heard, audible := r.cfg.Heard(w.Branch)
	if audible {
		return id, heard.Add(silentAfter)
	}
	return id, heard.Add(goneAfter)
}

func (r *Reporter) leaveHerd(w *wait) {
	h := w.herd
	if h == nil {
		return
	}
	wasFirst := h.First() == w
	w.inHerd.Leave()
	if w.herd = nil; h.Empty() {
		delete(r.herds, h.herdID)
	} else if wasFirst {
		r.lookSoon(h.First())
	}
}
