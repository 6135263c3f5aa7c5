package coordinator

import (
	"context"
	"testing"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

func TestOnlyOneMemberAtATimeMayStopForANewBundle(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 3)
	must(t, ks[0].Found("test"))
	first, second := ks[1], ks[2]
	seat(t, first)
	seat(t, second)
	roster := record.Roster{Nodes: []record.Node{ks[0].cfg.Self, first.cfg.Self, second.cfg.Self}}
	first.outdated, second.outdated = clock.Now().Add(1000*stuck), clock.Now().Add(1000*stuck) // however slowly this runs, neither is stuck

	second.cfg.Survey = func(context.Context) ([]record.Seat, bool) { return []record.Seat{ks[0].Seat(), first.Seat()}, true }
	first.cfg.Survey = func(ctx context.Context) ([]record.Seat, bool) {
		if second.spare(ctx, roster) {
			t.Fatal("the second may stop while the first is asking")
		}
		return []record.Seat{ks[0].Seat(), second.Seat()}, true
	}
	eventually(t, "the first may stop", func() bool { return first.spare(t.Context(), roster) })
	if second.spare(t.Context(), roster) {
		t.Fatal("the second may stop while the first is about to")
	}
	halt(first)
	seat(t, first)
	eventually(t, "the second may stop", func() bool { return second.spare(t.Context(), roster) })
}
