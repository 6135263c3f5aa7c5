package node

import (
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/granting"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

const (
	// stewardEvery is as often as the members can be read.
	stewardEvery = 100 * time.Millisecond
	// pollKeepersEvery is how often the keepers are asked while nothing changes.
	pollKeepersEvery = time.Second
)

// steward changes the coordinators and the keepers whenever this coordinator is the controller, until its service ends.
func (n *node) steward(in *placement.Incarnation, service *granting.Service) {
	var steward membership.Steward
	var last struct {
		asked   clock.Time
		members int64
		lists   int // the sum of their versions
	}
	for ctx := service.Context(); clock.Sleep(ctx, clock.ToBeat(stewardEvery)) == nil; {
		if !service.Controls() {
			steward = membership.Steward{}
			continue
		}
		m, _ := in.View.Map()
		n.takeLeadFromSick(service, m)
		c, list, now := m.Checkpoint(in.Cluster()), service.MemberList(), clock.Now()
		lists, changing := c.Keepers.Version+c.Coordinators.Version, c.Keepers.Changing() || c.Coordinators.Moving()
		if !changing && lists == last.lists && list.Changed == last.members && now.Sub(last.asked) < pollKeepersEvery {
			continue
		}
		last.asked, last.members, last.lists = now, list.Changed, lists
		states := n.greeter.Poll(ctx, membership.Candidates(c, list.Members), nil)
		write, cancel := context.WithTimeout(ctx, placement.CallLimit)
		// The next round shows what came of each write.
		if next := steward.NextSeats(c, list.Members, states, time.Duration(now)); next.Version != c.Coordinators.Version && next.Moving() {
			n.log.Info("changing the coordinators", "move", next.Move.String(), "to", record.Addrs(next.Nodes))
			_ = placement.ChangeCoordinators(write, in.Store(), c.Coordinators, next)
		} else if next.Version != c.Coordinators.Version {
			_ = n.supervisor.FinishMove(write, c)
		} else {
			renameSeats(write, in.Store(), c, list.Members)
		}
		if next := steward.Next(c, list.Members, states, time.Duration(now)); next.Version != c.Keepers.Version {
			n.log.Info("changing the keepers", "to", record.Addrs(next.Nodes), "finished", !next.Changing())
			_ = placement.ChangeKeepers(write, in.Store(), c.Keepers, next)
		}
		cancel()
	}
}

// renameSeats gives the coordinators, and the nodes that an operator prefers, the names under which they run. The record must have those,
// because it is all that names a coordinator once that is down. A seat is its address, so the list keeps its version.
func renameSeats(ctx context.Context, s *store.Store, c record.Checkpoint, members []record.Member) {
	seats, seating := c.Coordinators, c.Seating
	seats.Nodes, seating.Named = record.Renamed(seats.Nodes, members), record.Renamed(seating.Named, members)
	if !seats.Moving() && !slices.Equal(seats.Nodes, c.Coordinators.Nodes) {
		_ = placement.ChangeCoordinators(ctx, s, c.Coordinators, seats) // the steward's next round tries again
	}
	if !slices.Equal(seating.Named, c.Seating.Named) {
		_, _ = placement.ChangeSeating(ctx, s, c.Seating, seating) // likewise
	}
}

// isNeededForAFullStart reports whether that would lack its quorum if this node stopped for good now.
func (n *node) isNeededForAFullStart(ctx context.Context, in *placement.Incarnation) bool {
	m, _ := in.View.Map()
	if !m.Keepers.Has(n.self.Addr) && !record.Among(m.Coordinators.All(), n.self.Addr) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, placement.QuorumLasts)
	defer cancel()
	list, err := placement.ReadMemberList(ctx, in.Store())
	return err == nil && membership.Needed(m.Checkpoint(in.Cluster()), list.Members, n.self.Addr)
}
