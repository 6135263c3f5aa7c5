package owner

import "rowlock/internal/wire"

// Scouts cost nothing while they stand, but calls that waited together move on together, and then each brings a withdrawal
// and probes that no window holds back. A client cannot know how many others have some here, so the node has its own cap.
// Only transactions that are known to block someone may go beyond the first.
const usualScouts, mostScouts = 256, 8192

// refusesScout reports whether r is a new one for which there is no room.
func (o *Owner) refusesScout(rec *record, r *wire.Request) bool {
	if r.Op != wire.Op_SCOUT || rec != nil && rec.waitingCall(r.Id) != nil {
		return false
	}
	return o.scouts >= mostScouts || o.scouts >= usualScouts && !r.Blocks
}

func (o *Owner) markScout(w *waitingCall, scout bool) {
	if scout && !w.scout {
		o.scouts++
	} else if w.scout && !scout {
		o.scouts--
	}
	w.scout = scout
}
