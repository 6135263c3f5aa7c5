package bench

import (
	"slices"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func TestPublicCallersAreSpreadOverAllNodesButBareCoordinators(t *testing.T) {
	status := api.Status{Nodes: []api.NodeStatus{{Addr: "seed"}, {Addr: "c"}, {Addr: "b", Capacity: 1}, {Addr: "a", Capacity: 1}},
		Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "seed"}, {Addr: "a"}}}}
	if got, want := gateways(status, 4), []string{"b", "c", "a"}; !slices.Equal(got, want) {
		t.Errorf("after four other clients they take %v, want %v", got, want)
	}
}
