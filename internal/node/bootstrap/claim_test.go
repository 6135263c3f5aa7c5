package bootstrap

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

func emptyNode() Commands {
	supervisor := coordinator.New(coordinator.Config{Save: func(membership.Disk) error { return nil }})
	return Commands{Greeter: &discovery.Greeter{Cluster: "test", Supervisor: supervisor}, Reservation: new(Reservation)}
}

func TestAnInitIsEitherCancelledOrTaken(t *testing.T) {
	c := emptyNode()
	agrees := func(id string, cancelled bool, replaces ...string) bool {
		_, err := c.Claim(t.Context(), api.ClaimRequest{Claim: api.Claim{ID: id, Cancelled: cancelled}, Replaces: replaces})
		return err == nil
	}
	takes := func(id string) bool {
		return c.Adopt(t.Context(), record.Checkpoint{Cluster: record.Cluster{ID: id}}) == nil
	}
	for _, step := range []struct {
		what string
		ok   bool
	}{
		{"a free node agrees to A", agrees("test/A", false)},
		{"it refuses B, which has not seen A", !agrees("test/B", false)},
		{"B's withdrawal leaves A alone", agrees("test/B", true) && c.Reservation.Claimed().ID == "test/A"},
		{"it agrees to C, which has cancelled A", agrees("test/C", false, "test/A")},
		{"A's checkpoint comes too late", !takes("test/A")},
		{"so does C's once that is cancelled", agrees("test/C", true) && !takes("test/C")},
		{"D is taken", agrees("test/D", false) && takes("test/D")},
		{"and can no longer be cancelled", !agrees("test/D", true)},
	} {
		if !step.ok {
			t.Fatal("not so:", step.what)
		}
	}
}

// "rowlock up" repeats an init until it succeeds or is refused.
func TestAClaimThatCannotBeWrittenIsARefusal(t *testing.T) {
	c := emptyNode()
	c.Reservation.claimPath = filepath.Join(t.TempDir(), "missing", "init.json")
	_, err := c.Claim(t.Context(), api.ClaimRequest{Claim: api.Claim{ID: "test/A"}})
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusBadRequest {
		t.Fatalf("got %#v", err)
	}
}

func TestADiskThatIsQuickEnoughForAnInitIsSoForARecovery(t *testing.T) {
	t.Parallel()
	c := emptyNode()
	c.Reservation.path = filepath.Join(t.TempDir(), "recoveries.json")
	c.Reservation.saving.Lock()
	time.AfterFunc(2200*time.Millisecond, c.Reservation.saving.Unlock)
	if _, err := c.Remember(t.Context(), api.Recovery{Cluster: record.Cluster{ID: "test/A"}}); err != nil {
		t.Fatal(err)
	}
}
