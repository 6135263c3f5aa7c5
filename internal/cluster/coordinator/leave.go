package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
)

// StepDown passes etcd's leadership to another member, if this one has it, to spare an election.
func (k *Keeper) StepDown(ctx context.Context) {
	m := k.member.Load()
	if m == nil {
		return
	}
	done := make(chan error, 1)
	go func() { done <- m.Server.TryTransferLeadershipOnShutdown() }()
	select {
	case <-done:
	case <-time.After(time.Second):
	case <-ctx.Done():
	}
}

// AskToStop reports whether the quorum can do without this node's member, and if so tells the others that it is about to.
// Two must not each count on the other, so each says that it means to stop before it asks.
// A single coordinator has nobody to wait for.
func (k *Keeper) AskToStop(ctx context.Context) bool {
	self := k.Report()
	if self.Phase == membership.Idle || len(self.Disk.Coordinators.All()) == 1 {
		return true
	}
	k.stopping.Store(true)
	staying := 0
	for _, r := range k.cfg.Survey(ctx) {
		if r.Serves() && !r.Stopping && slices.Contains(self.Voters, r.Party()) {
			staying++
		}
	}
	// One that is not yet voting may be about to, as one of two.
	spare := self.Phase == membership.Voting && staying > len(self.Voters)/2
	k.stopping.Store(spare)
	return spare
}

const (
	// turn is how far apart the coordinators take up a new CA bundle.
	turn = 2 * time.Second
	// cutOff is how long a member with an old bundle goes without a leader before it blames the bundle.
	cutOff = 20 * time.Second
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
	if now.Sub(m.outdated) < time.Duration(slices.Index(list, k.cfg.Self))*turn || now.Sub(k.since) < cutOff && !k.AskToStop(ctx) {
		return
	}
	k.cfg.Log.Info("the CA bundle has changed: renewing this node's etcd member")
	k.StepDown(ctx)
	k.stop()
}
