package callers

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

// Some libraries send the headers of a whole burst before its bodies, so a later request can overtake a renewal.
func TestARenewalThatIsOvertakenIsWaitedFor(t *testing.T) {
	c := &Charge{account: &account{pool: &pool{turns: newTurns(1)}}}
	want := func(through time.Duration) {
		t.Helper()
		if got := c.RenewedThrough(); got != clock.Time(through) {
			t.Fatalf("all renewals are said to be handled through %d, and they are through %d", got, through)
		}
	}
	c.SentAfter(1)
	want(1)
	first, second := c.Renews(), c.Renews()
	c.SentAfter(2)
	later := c.Renews()
	c.SentAfter(3)
	second()
	want(1)
	first()
	want(2)
	c.SentAfter(4)
	c.Renews()()
	want(2)
	later()
	want(4)
	c.SentAfter(3)
	want(4)
}
