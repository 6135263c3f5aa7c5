package relays

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestAnOwnerHasTrunksFromALastingCrowdUntilItsLoadIsLow(t *testing.T) {
	const many = 4 * leastRate
	now, requests := clock.Time(time.Hour), int64(0)
	n := need{since: now}
	for _, spell := range []struct {
		name    string
		lasts   time.Duration
		crowded bool
		rate    float64
		want    int
	}{
		{"a load that it carries", time.Minute, false, 100 * many, 0},
		{"a few late packets", time.Minute, true, leastRate / 2, 0},
		{"a crowd", lookEvery, true, many, trunksPerCore},
		{"its pile", 10 * time.Second, false, 5 * many, trunksPerCore},
		{"the same load through relays", time.Hour, false, many, trunksPerCore},
		{"a gap in the load", 10 * time.Second, false, 0, trunksPerCore},
		{"its return", time.Minute, false, many, trunksPerCore},
		{"a little less load", time.Hour, false, many * 2 / 3, trunksPerCore},
		{"far less", time.Minute, false, many / 4, 0},
		{"another crowd", lookEvery, true, many, trunksPerCore},
		{"its end at once", time.Minute, false, 0, 0},
	} {
		var trunks int
		for range spell.lasts / lookEvery {
			now, requests = now.Add(lookEvery), requests+int64(spell.rate*lookEvery.Seconds())
			trunks = n.trunks(spell.crowded, requests, now)
		}
		if trunks != spell.want {
			t.Errorf("after %s it has %d trunks, want %d", spell.name, trunks, spell.want)
		}
	}
}
