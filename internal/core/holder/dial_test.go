package holder

import (
	"io"
	"testing"
	"time"

	"rowlock/internal/clock"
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
		{"a break has left only old replies", -time.Millisecond, renewEvery, true},
		{"a thin link's renewals are answered late", renewEvery, 2 * renewEvery, false},
		{"those answers have stopped", renewEvery, dialAfter + 1, true},
	} {
		now := silence.Add(2 * time.Second)
		l := Link{conn: openConn{}, owedSince: silence, echo: silence.Add(c.sent), advanced: now.Add(-c.since)}
		if got := l.needsDial(now); got != c.want {
			t.Errorf("%s: needsDial is %v", c.name, got)
		}
	}
}

// A dialler is an Env that counts attempts.
type dialler struct {
	Env
	made int
}

func (d *dialler) Dial(_ string, number int) bool {
	d.made = number
	return true
}

func TestOnlyAnAttemptThatEndsABreakHoldsOthersBack(t *testing.T) {
	const addr = "node:1"
	accept := func(h *Holder, number int) { h.DialAccepted(addr, number, h.now) }
	for _, c := range []struct {
		name  string
		after func(*Holder) // two attempts
		waits time.Duration
	}{
		{"the first was lost", func(h *Holder) { accept(h, 2) }, queuePatience},
		{"a proxy accepts them all", func(h *Holder) { accept(h, 1); accept(h, 2) }, dialEvery},
		{"the route is long, and the second is under way", func(h *Holder) { accept(h, 1) }, dialEvery},
		{"the one that was accepted has failed", func(h *Holder) { accept(h, 2); h.DialFailed(addr, io.EOF) }, dialEvery},
		{"both were lost in an earlier break", func(h *Holder) {
			h.now = h.now.Add(time.Second)
			h.dial(h.link(addr))
			accept(h, 3)
		}, dialEvery},
	} {
		env := new(dialler)
		h := New(Config{}, env)
		h.now = clock.Time(time.Hour)
		untilNext := func() time.Duration {
			began, made := h.now, env.made
			for env.made == made {
				h.now = h.now.Add(TickEvery)
				h.dial(h.link(addr))
			}
			return h.now.Sub(began)
		}
		untilNext()
		untilNext()
		c.after(h)
		if waited := untilNext(); waited != c.waits {
			t.Errorf("%s: the next attempt came after %v, and should have after %v", c.name, waited, c.waits)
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
