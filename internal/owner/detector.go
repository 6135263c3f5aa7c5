package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/deadlock"
)

// OldWaits returns a snapshot for a deadlock.Detector: the hard edges of calls that have waited a while.
func (o *Owner) OldWaits(now clock.Time) (snapshot []byte) {
	o.begin(now)
	for _, s := range o.shards {
		if !o.serves(s) || s.waiting == 0 {
			continue
		}
		for _, rec := range s.records {
			if len(rec.waiting) == 0 || now.Sub(rec.waiting[0].since) < probeDelay {
				continue
			}
			for _, e := range o.edgesOf(rec) {
				if !e.Soft {
					snapshot = deadlock.Sighting{Waiter: rec.id(), Holder: recordOf(e.Blocker).id(), Call: e.Call, Shard: uint32(s.number), Stamp: e.Stamp}.Append(snapshot)
				}
			}
		}
		o.schedule(s)
	}
	return snapshot
}

// Fail carries out a detector's verdict, if the call still waits.
func (o *Owner) Fail(victim deadlock.Sighting, now clock.Time) {
	o.begin(now)
	if s := o.shard(int(victim.Shard)); o.serves(s) {
		if rec := o.find(victim.Waiter, s); rec != nil && rec.waitingCall(victim.Call) != nil {
			o.abort(rec, victim.Call, nil)
			o.work(s)
		}
	}
}
