package bootstrap

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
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

// The only node that knows of an earlier recovery has missed the first round of greetings, and answers the second.
func TestAnEarlierRecoveryIsHeededThoughItIsReportedLate(t *testing.T) {
	var from membership.Disk
	from.Cluster.ID = "test/A"
	earlier, next := api.Recovery{Cluster: record.Cluster{ID: "test/B"}}, api.Recovery{Cluster: record.Cluster{ID: "test/C"}}
	var late api.Hello
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(late) }))
	late.Name, late.Node.Addr, late.Disk, late.Reserved = "test", node.Listener.Addr().String(), from, []api.Recovery{earlier, next}
	node.Start()
	defer node.Close()
	supervisor := coordinator.New(coordinator.Config{Save: func(membership.Disk) error { return nil }})
	c := Commands{Greeter: &discovery.Greeter{Cluster: "test", External: true, Supervisor: supervisor}, Reservation: new(Reservation)}
	witnesses := []string{late.Node.Addr}
	var err error
	for try := 0; err == nil && try < 20; try++ { // on a busy machine it may miss that round too
		err = c.reserveLate(t.Context(), next, from, witnesses, nil)
	}
	if err == nil || !strings.Contains(err.Error(), "knows better") {
		t.Errorf("beside a recovery that nobody else had reported: %v", err)
	}
	if err := c.reserveLate(t.Context(), next, from, witnesses, []api.Hello{{Reserved: []api.Recovery{earlier}}}); err != nil {
		t.Errorf("beside one that has been checked: %v", err)
	}
}

// It was to be a coordinator of the recovery, and had not yet heard of the old cluster.
func TestANodeWithoutAClusterRemembersARecoveryThroughARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "recoveries.json")
	if err := folder.Write(path, []api.Recovery{{Cluster: record.Cluster{ID: "test/B", Former: []string{"test/A"}}}}); err != nil {
		t.Fatal(err)
	}
	var next Reservation
	if err := next.Load(path, ""); err != nil || !next.isFor("test/B") {
		t.Errorf("it has %v, and the error %v", next.given, err)
	}
}

func TestEveryNodeThatARecoveryReachesIsAskedToRememberIt(t *testing.T) {
	var nodes []record.Node
	var asked atomic.Int64
	for range maxInOrder + 2 {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/remember" {
				asked.Add(1)
			}
			w.Write([]byte("{}"))
		}))
		defer node.Close()
		nodes = append(nodes, record.Node{Addr: node.Listener.Addr().String()})
	}
	if err := emptyNode().reserve(t.Context(), api.Recovery{}, nil, nodes, nil); err != nil || int(asked.Load()) != len(nodes) {
		t.Errorf("%d of %d were asked, with the error %v", asked.Load(), len(nodes), err)
	}
}
