package inspect

import (
	"fmt"
	"slices"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// risk returns api.Status.Risk.
func risk(s api.Status) string {
	seats := len(s.Coordinators.Nodes)
	voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n api.NodeStatus) bool { return !n.Coordinator || !s.Coordinators.Has(n.Addr) })
	spare := len(voters) - s.Coordinators.Majority()
	switch {
	case !s.Quorum || seats == 0:
		return ""
	case seats == 1:
		return "one loss would stop the cluster: it has a single coordinator"
	case spare < 1:
		return fmt.Sprintf("one more loss or restart of a coordinator would stop the cluster: %d of %d vote", len(voters), seats)
	}
	for _, v := range voters {
		if near := within(voters, v, record.SameZone); near > spare && within(s.Nodes, v, record.SameZone) < within(s.Nodes, v, record.OtherZone) {
			return fmt.Sprintf("the loss of the zone %q would stop the cluster: it has %d of the %d coordinators that vote", v.Zone, near, len(voters))
		}
		if near := within(voters, v, record.SameMachine); near > spare && within(s.Nodes, v, record.SameMachine) < within(s.Nodes, v, record.SameZone) {
			return fmt.Sprintf("the loss of the machine %q would stop the cluster: it has %d of the %d coordinators that vote", v.Machine, near, len(voters))
		}
	}
	return ""
}

// within counts the nodes that have answered, and are no further than that from one.
func within(nodes []api.NodeStatus, from api.NodeStatus, d record.Distance) (count int) {
	for _, n := range nodes {
		if n.Stats != nil && n.DistanceTo(from.Place) <= d {
			count++
		}
	}
	return count
}
