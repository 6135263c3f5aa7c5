package bootstrap

import (
	"syscall"
	"testing"

	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

// The first command has given up, and its checkpoint has been held up on the way.
func TestACheckpointThatComesAfterALaterReservationIsRefused(t *testing.T) {
	supervisor := coordinator.New(coordinator.Config{Save: func(membership.Disk) error { return nil }})
	c := Commands{Greeter: &discovery.Greeter{Cluster: "test", Supervisor: supervisor}, Reservation: new(Reservation)}
	first, second := record.Cluster{ID: "test/B"}, record.Cluster{ID: "test/C"}
	for _, next := range []record.Cluster{first, second} {
		c.Reservation.until = 0 // the one before has run out
		if _, err := c.Reserve(t.Context(), api.Recovery{Cluster: next}); err != nil {
			t.Fatal(err)
		}
	}
	if c.Adopt(t.Context(), record.Checkpoint{Cluster: first}) == nil {
		t.Error("the node took the first")
	}
	if err := c.Adopt(t.Context(), record.Checkpoint{Cluster: second}); err != nil {
		t.Error(err)
	}
}

// A node that is stopping gives up a write that has stalled, and goes on answering for a moment.
func TestANodeAgreesToNoRecoveryAfterAWriteThatMayYetTakeEffect(t *testing.T) {
	for failure, agrees := range map[error]bool{folder.ErrMayTakeEffect: false, syscall.ENOSPC: true} {
		supervisor := coordinator.New(coordinator.Config{Save: func(membership.Disk) error { return failure }})
		c := Commands{Greeter: &discovery.Greeter{Cluster: "test", Supervisor: supervisor}, Reservation: new(Reservation)}
		if c.Adopt(t.Context(), record.Checkpoint{Cluster: record.Cluster{ID: "test/B"}}) == nil {
			t.Fatal("the node took a cluster that it could not write")
		}
		if _, err := c.Reserve(t.Context(), api.Recovery{Cluster: record.Cluster{ID: "test/C"}}); (err == nil) != agrees {
			t.Errorf("after %q it answers %v", failure, err)
		}
	}
}
