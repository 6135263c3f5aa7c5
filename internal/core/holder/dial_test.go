package holder

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

type openConn struct{ Conn }

func TestALinkIsDialledAgainUnlessLateRepliesShowThatItWorks(t *testing.T) {
	const silence = clock.Time(time.Hour)
	for _, c := range []struct {
		name        string
		sent, since time.Duration // the request that was last answered, from the start of the silence; and since that answer
		want        bool
	}{
		{"old replies are streaming in", -time.Millisecond, TickEvery, false},
		{"a break has left only old replies", -time.Millisecond, wire.RenewEvery, true},
		{"a thin link's renewals are answered late", wire.RenewEvery, 2 * wire.RenewEvery, false},
		{"those answers have stopped", wire.RenewEvery, dialAfter + 1, true},
	} {
		now := silence.Add(2 * time.Second)
		l := Link{session: session{conn: openConn{}, owedSince: silence}, echo: silence.Add(c.sent), advanced: now.Add(-c.since)}
		if got := l.needsDial(now); got != c.want {
			t.Errorf("%s: needsDial is %v", c.name, got)
		}
	}
}

func TestDialsHurryForAsLongAsALeaseMayLast(t *testing.T) {
	const sent = clock.Time(time.Hour)
	h := Holder{config: Config{Lease: 3 * time.Second}, links: map[string]*Link{"answered": {echo: sent}, "new": {}}}
	h.now = sent.Add(h.config.Lease - 1)
	if !h.MaySaveLease("answered") || h.MaySaveLease("new") || h.MaySaveLease("unknown") {
		t.Error("it should hurry to the node that has answered, and to no other")
	}
	h.now++
	if h.MaySaveLease("answered") {
		t.Error("it would hurry though the lease is over")
	}
}
