package renewal

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

func TestANodeThatIsToldWhenToAskAgainWaitsUntilThen(t *testing.T) {
	r, later := New(), clock.Now().Add(time.Hour)
	r.with(func(g *lease.Grantee) {
		g.Follow(lease.List{Version: 1}, []string{"a"}, time.Second)
		g.Claim(0, 2, false)
		g.Ask(false, later)
	})
	r.with(func(g *lease.Grantee) {
		g.Receive("a", &wire.LeaseReply{Version: 1, Sent: int64(later), RetryNs: 1}, later)
	})
	if len(r.dueSooner) == 0 {
		t.Fatal("the reply has not brought the next request forward")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if r.awaitDue(ctx) {
		t.Error("it asks at once")
	}
	if r.Claim(1, 2, false); !r.awaitDue(t.Context()) {
		t.Error("it does not ask for a new claim")
	}
}
