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
func (k *Keeper) followBundle(ctx context.Context) {
	m, list := k.member.Load(), k.Disk().Coordinators.All()
	if m == nil || k.cfg.Certs == nil || k.cfg.Certs.Bundle() == m.bundle || len(list) == 1 {
		return
	}
	now := clock.Now()
	m.outdated = cmp.Or(m.outdated, now)
	if now.Sub(m.outdated) < time.Duration(slices.Index(list, k.cfg.Self))*stagger {
		return
	}
	mayStop := now.Sub(k.since) >= leaderlessLimit
	if !mayStop {
		mayStop = k.AskToStop(ctx)
	}
	if mayStop {
		k.cfg.Log.Info("the CA bundle has changed: renewing this node's etcd member")
		k.StepDown(ctx)
		k.stop()
	}
}
