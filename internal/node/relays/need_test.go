package relays

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestAnOwnerHasTrunksFromALastingCrowdUntilItsLoadHasHalved(t *testing.T) {
	const many = 2 * leastCrowd
	now := clock.Time(time.Hour)
	n := need{right: now}
	for _, spell := range []struct {
		name        string
		lasts       time.Duration
		crowd, rate int
		want        int
	}{
		{"a load that it carries", time.Minute, 0, 100 * many, 0},
		{"a stall", lookEvery, many, many, 0},
		{"a few late packets", time.Minute, leastCrowd - 1, many, 0},
		{"a crowd", time.Second, many, many, mostTrunks},
		{"the same load through relays", time.Hour, 0, many, mostTrunks},
		{"a gap in the load", 10 * time.Second, 0, 0, mostTrunks},
		{"a little less load", time.Hour, 0, many * 2 / 3, mostTrunks},
		{"half the load", time.Minute, 0, many / 2, 0},
		{"another crowd", time.Second, many, many, mostTrunks},
	} {
		var trunks int
		for range spell.lasts / lookEvery {
			now = now.Add(lookEvery)
			trunks = n.trunks(spell.crowd, spell.rate, now)
		}
		if trunks != spell.want {
			t.Errorf("after %s it has %d trunks, want %d", spell.name, trunks, spell.want)
		}
	}
}
