package owner

import (
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Scouts cost nothing while they stand, but calls that waited together move on together, and then each brings a withdrawal
// and probes that no window holds back. A client cannot know how many others have some here, so the node has the cap.
// With that many, only those stay that meet a holder.
const mostScouts = 8192

// A post says where a scout stands.
type post struct {
	record *record
	call   uint64
}

// turnsAway deals with a new scout that is not to stay, and reports whether r is one.
// If its transaction blocks nobody it is on no cycle yet, but may be as soon as those who block it send theirs.
func (o *Owner) turnsAway(l *Link, s *shard, rec *record, req *locktable.Request, r *wire.Request) bool {
	if !req.Scout || r.Blocks && o.scouts.Len() < mostScouts || rec != nil && rec.waitingCall(r.Id) != nil {
		return false
	}
	switch {
	case !r.Blocks:
		o.nudgeHolders(s, rec, req)
	case meetsHolder(s, rec, req):
		return false
	}
	o.turnAway(l, rec, r.Txn, r.Id)
	return true
}

func meetsHolder(s *shard, rec *record, req *locktable.Request) (met bool) {
	s.locks.Holders(req, func(t *locktable.Txn) bool {
		met = recordOf(t) != rec
		return !met
	})
	return met
}

// nudgeHolders charges nothing for the first. Clients pace that one, and a debt run up by a burst would outlast it.
func (o *Owner) nudgeHolders(s *shard, rec *record, req *locktable.Request) {
	first := true
	s.locks.Holders(req, func(t *locktable.Txn) bool {
		if recordOf(t) == rec {
			return true
		}
		if !first {
			if !o.ahead.Allows(o.now) {
				return false
			}
			o.ahead.Spend(o.probeCost(), o.now)
		}
		nudge := o.newReply(wire.Kind_NUDGE)
		nudge.Ahead = true
		o.tell(recordOf(t), nudge)
		first = false
		return true
	})
}

func (o *Owner) turnAway(l *Link, rec *record, txn, call uint64) {
	reply := o.newAnswer(txn, call, wire.Status_TURNED_AWAY)
	if rec != nil {
		reply.Tenure = rec.tenure
	}
	o.send(l, reply)
}

// postScout counts one that has come to stand. When there are too many they take turns, so that no cycle is hidden for good.
func (o *Owner) postScout(rec *record, w *waitingCall) {
	if w.scout != nil {
		return
	}
	if w.scout = o.scouts.PushBack(post{rec, w.id}); o.scouts.Len() <= mostScouts {
		return
	}
	oldest := o.scouts.Front().Value.(post)
	rec, txn, s := oldest.record, oldest.record.txn, oldest.record.shard
	if !o.serves(s) { // its state must not change, and it is counted again when its client asks again
		o.unpostScout(rec.waitingCall(oldest.call))
		return
	}
	l := o.withdraw(rec, oldest.call).link
	if rec.onlyScouted && len(rec.waiting) == 0 {
		o.release(rec)
		rec = nil
	}
	o.schedule(s)
	o.turnAway(l, rec, txn, oldest.call)
}

func (o *Owner) unpostScout(w *waitingCall) {
	if w.scout != nil {
		o.scouts.Remove(w.scout)
		w.scout = nil
	}
}
