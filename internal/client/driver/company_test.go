package driver

import (
	"testing"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

func TestCallsBeginOnceTheirCompanyHasRunOrTheyAreMany(t *testing.T) {
	for _, tc := range []struct{ woken, submitted, atOnce int }{
		{leastCompany - 1, 5, 5},
		{2 * leastCompany, 5, 0},
		{3*chains + 1, 5, 0},
		{2 * leastCompany, mostGathered + 5, mostGathered},
	} {
		d, begun := &Driver{holder: holder.New(holder.Config{}, nil)}, 0
		var woken []*Call
		for range tc.woken {
			c := NewCall()
			c.company, woken = sociable, append(woken, c)
		}
		d.finished = append(d.finished, woken...)
		d.takeTurn()
		for range tc.submitted {
			c := NewCall()
			c.step = func(*holder.Holder, clock.Time) { begun, c.company = begun+1, alone }
			d.submitInCompany(c)
		}
		for _, c := range woken {
			if begun != tc.atOnce {
				t.Fatalf("%+v: %d have begun while others have yet to run", tc, begun)
			}
			<-c.done
			d.resumed(c)
		}
		if begun != tc.submitted {
			t.Errorf("%+v: %d have begun in the end", tc, begun)
		}
	}
}

func TestAWriteWaitsForCompanyUntilItsRequestsAreManyOrOld(t *testing.T) {
	for name, end := range map[string]func(*Driver, *pipe, clock.Time) bool{
		"many": func(d *Driver, c *pipe, now clock.Time) bool { return d.queue(c, false, now) },
		"old":  func(d *Driver, _ *pipe, now clock.Time) bool { return d.writesAt(now.Add(longestRideWait)) == 1 },
		"all have run": func(d *Driver, _ *pipe, now clock.Time) bool {
			d.waking.Store(0)
			return d.writesAt(now) == 1
		},
	} {
		d, c, now := withRequestsEvery(longestRideWait)
		d.waking.Store(1)
		for n := 1; n < mostGathered; n++ {
			if d.queue(c, n == 1, now) {
				t.Fatalf("%s: request %d is written at once", name, n)
			}
		}
		if !end(d, c, now) {
			t.Errorf("%s: they are not written", name)
		}
	}
}
