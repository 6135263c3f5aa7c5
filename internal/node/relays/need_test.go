package relays

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
)

// live returns the times at which the owner was crowded, and the trunks that it has in the end.
func live(d time.Duration, crowded func(at time.Duration, trunks int) bool) (spells []time.Duration, trunks int) {
	const start = clock.Time(time.Hour)
	n := need{calm: start}
	for at := lookEvery; at <= d; at += lookEvery {
		is := crowded(at, n.trunks)
		if n.update(is, start.Add(at)); is {
			spells = append(spells, at.Truncate(time.Minute))
		}
	}
	return spells, n.trunks
}

func TestAShortStallCallsNoRelay(t *testing.T) {
	if _, trunks := live(10*time.Second, func(at time.Duration, _ int) bool { return at%time.Second == 0 }); trunks != 0 {
		t.Errorf("it has %d trunks", trunks)
	}
}

func TestAnOwnerThatNeedsRelaysTriesEverMoreRarelyToDoWithout(t *testing.T) {
	for _, needed := range []int{1, 5, mostTrunks} {
		spells, trunks := live(50*time.Minute, func(_ time.Duration, trunks int) bool { return trunks < needed })
		if len(spells) != 6 || !slices.Equal(spells[:4], []time.Duration{0, 0, time.Minute, 5 * time.Minute}) || trunks != mostTrunks {
			t.Errorf("needing %d trunks, it was crowded at %v, and has %d", needed, spells, trunks)
		}
	}
}

func TestAnOwnerGivesUpItsRelaysOnceTheCrowdHasGone(t *testing.T) {
	for lasts, within := range map[time.Duration]time.Duration{time.Second: 2 * firstTerm, time.Hour: longestTerm + time.Minute} {
		if _, trunks := live(lasts+within, func(at time.Duration, trunks int) bool { return at < lasts && trunks < 5 }); trunks != 0 {
			t.Errorf("%v after a crowd of %v it has %d trunks", within, lasts, trunks)
		}
	}
}
