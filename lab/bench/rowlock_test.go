package bench

import (
	"slices"
	"testing"

	"rowlock/internal/node/api"
)

func TestPublicCallersAreSpreadOverAllNodesButBareCoordinators(t *testing.T) {
	nodes := []api.NodeStatus{{Addr: "seed", Coordinator: true}, {Addr: "c"}, {Addr: "b", Capacity: 1}, {Addr: "a", Coordinator: true, Capacity: 1}}
	if got, want := gateways(nodes, 4), []string{"b", "c", "a"}; !slices.Equal(got, want) {
		t.Errorf("after four other clients they take %v, want %v", got, want)
	}
}
