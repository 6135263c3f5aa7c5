package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
)

const (
	// stagger is how far apart the coordinators take up a new CA bundle: time for one to rejoin before the next stops.
	stagger = 2 * time.Second
	// leaderlessLimit is how long a member with an old bundle goes without a leader before it blames the bundle.
	// It is twice as long as package membership gives any other cause.
	leaderlessLimit = 20 * time.Second
)

// followBundle stops a member that dials its peers with an old CA bundle, which etcd reads only when it starts.
// The node then rejoins as after a restart. A member that has no peers dials nobody.
func (sv *Supervisor) followBundle(ctx context.Context) {
	m, list := sv.member.Load(), sv.Disk().Coordinators.All()
	if m == nil || sv.cfg.Certs == nil || sv.cfg.Certs.Bundle() == m.bundle || len(list) == 1 {
		return
	}
	now := clock.Now()
	m.outdated = cmp.Or(m.outdated, now)
	if now.Sub(m.outdated) < time.Duration(slices.Index(list, sv.cfg.Self))*stagger {
		return
	}
	mayStop := now.Sub(sv.since) >= leaderlessLimit
	if !mayStop {
		mayStop = sv.AskToStop(ctx)
	}
	if mayStop {
		sv.cfg.Log.Info("the CA bundle has changed: renewing this node's etcd member")
		sv.StepDown(ctx)
		sv.stop()
	}
}
