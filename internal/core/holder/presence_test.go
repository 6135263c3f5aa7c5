package holder

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestNoCallGivesUpOnAnAbsenceThatHasNotBeenTimed(t *testing.T) {
	r, now := &route{presence: presence{away: true}}, clock.Time(time.Hour)
	if r.awayTooLong(now) {
		t.Error("the shard counts as away since time zero")
	}
	if r.downSince = now; !r.awayTooLong(now.Add(giveUpAfter)) {
		t.Error("an absence that has been timed never grows too long")
	}
}
