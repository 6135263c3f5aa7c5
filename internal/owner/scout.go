package owner

import (
	"rowlock/internal/locktable"
	"rowlock/internal/wire"
)

// Scouts cost nothing while they stand, but calls that waited together move on together, and then each brings a withdrawal
// and probes that no window holds back. A client cannot know how many others have some here, so the node has its own cap.
const mostScouts = 8192

// turnsAway deals with a new scout that is not to stay, and reports whether r is one.
// If its transaction blocks nobody it is on no cycle yet, but may be as soon as those who block it send theirs.
func (o *Owner) turnsAway(l *Link, s *shard, rec *record, req *locktable.Request, r *wire.Request) bool {
	if !req.Scout || r.Blocks && o.scouts < mostScouts || rec != nil && rec.waitingCall(r.Id) != nil {
		return false
	}
	s.locks.Holders(req, func(t *locktable.Txn) bool {
		if holder := recordOf(t); holder != rec {
			nudge := o.newReply(wire.Kind_NUDGE)
			nudge.Ahead = true
			o.sendProbe(holder, nudge, &o.rounds)
		}
		return o.rounds.Allows(o.now)
	})
	reply := o.newAnswer(r.Txn, r.Id, wire.Status_OVER_MEMORY)
	if rec != nil {
		reply.Tenure = rec.tenure
	}
	o.send(l, reply)
	return true
}

func (o *Owner) markScout(w *waitingCall, scout bool) {
	if scout && !w.scout {
		o.scouts++
	} else if w.scout && !scout {
		o.scouts--
	}
	w.scout = scout
}
