package node

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/granting"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

const (
	// stewardEvery is as often as the members are read.
	stewardEvery = 100 * time.Millisecond
	// pollKeepersEvery is how often the keepers are asked while nothing changes.
	pollKeepersEvery = time.Second
)

// chooseKeepers changes the keepers whenever this coordinator is the controller, until its service ends.
func (n *node) chooseKeepers(in *placement.Incarnation, service *granting.Service) {
	var steward membership.Steward
	var last struct {
		asked   clock.Time
		members int64
		keepers int
	}
	for ctx := service.Context(); clock.Sleep(ctx, stewardEvery) == nil; {
		if !service.Controls() {
			steward = membership.Steward{}
			continue
		}
		m, _ := in.View.Map()
		c, list, now := m.Checkpoint(in.Cluster()), service.MemberList(), clock.Now()
		if !c.Keepers.Changing() && c.Keepers.Version == last.keepers && list.Changed == last.members && now.Sub(last.asked) < pollKeepersEvery {
			continue
		}
		last.asked, last.members, last.keepers = now, list.Changed, c.Keepers.Version
		states := n.greeter.Poll(ctx, membership.Candidates(c, list.Members), nil)
		if next := steward.Next(c, list.Members, states, time.Duration(now)); next.Version != c.Keepers.Version {
			n.log.Info("changing the keepers", "to", record.Addrs(next.Nodes), "finished", !next.Changing())
			write, cancel := context.WithTimeout(ctx, placement.CallLimit)
			_ = placement.ChangeKeepers(write, in.Store(), c.Keepers, next) // the next round shows what came of it
			cancel()
		}
	}
}

// isNeededAsKeeper reports whether a full start would lack its quorum if this node stopped for good now.
func (n *node) isNeededAsKeeper(ctx context.Context, in *placement.Incarnation) bool {
	m, _ := in.View.Map()
	if !m.Keepers.Has(n.self.Addr) || m.Coordinators.Has(n.self.Addr) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, placement.QuorumLasts)
	defer cancel()
	list, err := placement.ReadMemberList(ctx, in.Store())
	return err == nil && membership.Needed(m.Checkpoint(in.Cluster()), list.Members, n.self.Addr)
}
