package holder

import (
	"errors"
	"strings"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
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

func TestTheErrorForMissingLocksSaysWhetherTheLeaseHadRunOut(t *testing.T) {
	for moveTakes, want := range map[time.Duration]string{wire.LongAfter: "lost its state", 2 * DefaultLease: "after its lease there ran out"} {
		r := newRig(t)
		txn := r.holding(0)
		r.reply(&wire.Reply{Kind: wire.Kind_LEFT, Epoch: r.epoch})
		r.pass(moveTakes, true)
		r.failOver()
		r.answer(r.want("resume 0")[0], &wire.Reply{Lost: []uint64{txn.Seq}})
		if err := r.Err(txn, r.clock); !errors.Is(err, ErrAborted) || !strings.Contains(err.Error(), want) {
			t.Errorf("after %v: %v", moveTakes, err)
		}
	}
}
