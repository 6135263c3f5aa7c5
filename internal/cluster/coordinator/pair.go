package coordinator

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
)

// watchEvery is how often one of a pair asks the others while it has nothing to save. A report has every table's settings.
const watchEvery = time.Second

// mustWatch reports whether a coordinator that is settled should ask the others all the same.
func (sv *Supervisor) mustWatch(self membership.State) bool {
	return self.Pledged() && self.Heard != nil || self.Watchful() && clock.Now().Sub(sv.surveyed) >= watchEvery
}

// pair carries out rules 12 and 13 of package membership, with answers that were asked for after the last call.
func (sv *Supervisor) pair(answers []membership.State) {
	self := sv.Report()
	_ = sv.update(func(s membership.State) membership.State { // it writes nothing
		viewed := s
		viewed.HasLeader, viewed.Silent = self.HasLeader, self.Silent
		next := viewed.Pair(answers)
		s.Pledge, s.Trust, s.Heard = next.Pledge, next.Trust, next.Heard
		return s
	})
	if now := sv.state.Load(); now.Trust != self.Trust && now.Trust != (membership.Trust{}) {
		sv.cfg.Log.Info("this coordinator has paired with the other that answers: no change is saved without both", "peer", now.Trust.In.Peer)
	} else if self.Pledged() && !now.Pledged() {
		sv.cfg.Log.Info("this coordinator is no longer one of a pair")
	}
}

func (sv *Supervisor) warnOfSilentPartner(answers []membership.State) {
	self := sv.Report()
	if _, answered := self.Partner(answers); self.Pledged() && !answered && self.Heard != nil && self.Serves() && clock.Now() >= sv.warnAt {
		sv.warnAt = clock.Now().Add(WarnEvery)
		sv.cfg.Log.Warn("this coordinator can save no change until the one that it has paired with answers: "+
			"start a node at that address, if need be with an empty folder", "peer", self.Pledge.To.Peer)
	}
}
