package bench

import (
	"strings"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

func TestBreakdownTellsTheTailFromTheRest(t *testing.T) {
	const us = time.Microsecond
	var generators [2]Tallies
	add := func(n int, late, queued, took time.Duration, table keyspace.Table) {
		for i := range n {
			due := clock.Time(time.Second)
			generators[i%2].add(&workload.Outcome{Class: workload.Bystander, Due: due, Begun: due.Add(late), Acquired: due.Add(took),
				Calls: 2, Queued: queued, SlowestIn: table}, 0, due)
		}
	}
	add(900, 10*us, 0, 100*us, 1)
	add(90, 300*us, 0, 400*us, 2)
	add(8, 0, 900*us, 950*us, 7)
	add(2, 0, 900*us, 950*us, 3)
	generators[0].merge(generators[1])

	var printed strings.Builder
	generators[0].Breakdown.print(&printed)
	for i, want := range []string{
		"quickest 90% 2.0 100 µs 10 µs 0 µs 90 µs 1: 100%",
		"next 9% 2.0 400 µs 300 µs 0 µs 100 µs 2: 100%",
		"slowest 1% 2.0 950 µs 0 µs 900 µs 50 µs 7: 80%, 3: 20%",
	} {
		if got := strings.Join(strings.Fields(strings.Split(printed.String(), "\n")[1+i]), " "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
