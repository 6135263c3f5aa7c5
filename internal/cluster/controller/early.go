package controller

import (
	"context"
	"log/slog"
	"slices"

	"rowlock/internal/cluster/granting"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// An Elector is coordinator.Supervisor.ReplaceLeader.
type Elector func(ctx context.Context, suspects []record.Node, turn int)

// PromoteEarly gives the shards of a quick owner to their standbys when a majority of the coordinators suspect it, until the service ends.
// It ends no incarnation, and leaves all else to Run. It runs beside that, since a round may be stuck in a call to the suspect's etcd.
//
// Unlike a verdict, it does not first make sure that etcd takes writes. A write that arrives late costs only the locks that are not mirrored.
func PromoteEarly(in *placement.Incarnation, service *granting.Service, elect Elector, log *slog.Logger) {
	for ctx := service.Context(); ; {
		select {
		case <-service.Suspected():
		case <-ctx.Done():
			return
		}
		if err := promoteSuspects(ctx, in, service, elect, log); err != nil {
			log.Debug("an early promotion failed", "err", err)
		}
	}
}

func promoteSuspects(ctx context.Context, in *placement.Incarnation, service *granting.Service, elect Elector, log *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	members := service.MemberList().Members
	promotions := func(suspects []record.Member) []placement.Change {
		m, _ := in.View.Map()
		return earlyPromotions(m, in.Cluster().Floor, members, suspects, service.Fit)
	}
	own := service.Suspects()
	suspects := slices.DeleteFunc(slices.Clone(members), func(m record.Member) bool { return !slices.Contains(own, m.ID) })
	if len(promotions(suspects)) == 0 {
		return nil
	}
	agreed := service.AgreedSuspects(ctx)
	if suspects = slices.DeleteFunc(suspects, func(m record.Member) bool { return !agreed[m.ID] }); len(suspects) == 0 {
		return nil
	}
	var nodes []record.Node
	var names []string
	for _, m := range suspects {
		nodes, names = append(nodes, m.Node), append(names, m.Name)
	}
	m, _ := in.View.Map()
	others := slices.DeleteFunc(slices.Clone(m.Grantors().Nodes), func(n record.Node) bool { return record.Among(nodes, n.Addr) })
	elect(ctx, nodes, slices.IndexFunc(others, func(n record.Node) bool { return n.Addr == service.Addr() }))
	changes := promotions(suspects)
	if len(changes) == 0 {
		return nil
	}
	go log.Warn("a majority of the coordinators suspect an owner: promoting its standbys", "suspects", names, "shards", len(changes)) // a failover waits for no disk
	return in.Apply(ctx, changes...)
}

// earlyPromotions leaves out every shard whose standby may lack a mirrored lock, or may be gone too. The suspect may well be alive.
func earlyPromotions(m *placement.Map, floor uint64, members, suspects []record.Member, fit func(id string) bool) (changes []placement.Change) {
	var forgotten uint64
	for _, member := range members {
		floor, forgotten = max(floor, member.Floor, member.Forgotten), max(forgotten, member.Forgotten)
	}
	for _, suspect := range suspects {
		for _, i := range m.Owned(suspect.ID) {
			if s := m.Shards[i]; fit(s.Standby.ID) && !s.Silent && s.Epoch > forgotten && !s.OutOfEpochs(floor) {
				changes = append(changes, placement.Promote(i, s, suspect, floor))
			}
		}
	}
	return changes
}
