package bench

import (
	"math"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/workload"
)

// queue returns the result of 10 s of 1,000 arrivals a second at one server, which takes 0.5 ms for each until it
// stalls from 2 s to 4 s, and then takes slowed for each. Every other transaction needs a lost shard.
func queue(slowed time.Duration) *Result {
	c := Defaults("skewed")
	c.Duration, c.Rate = 10*time.Second, 1000
	stall := &Stall{Start: 2 * time.Second, End: 4 * time.Second, LostShards: []int{1}}
	meter, free := &Meter{End: clock.Time(c.Duration), Detailed: true}, time.Duration(0)
	for n := range 10_000 {
		due := time.Duration(n) * time.Millisecond
		if due < stall.Start {
			free = due + 500*time.Microsecond
		} else {
			free = max(free, due, stall.End) + slowed
		}
		meter.Report(workload.Outcome{Class: workload.Bystander, NeedsLost: n%2 == 0,
			Due: clock.Time(due), Begun: clock.Time(due), Acquired: clock.Time(free), Released: clock.Time(free)})
	}
	return &Result{Config: c, Stall: stall, Tallies: meter.Tallies()}
}

func TestAPileThatDrainsIsToldFromAJam(t *testing.T) {
	never := math.Inf(1)
	for slowed, want := range map[time.Duration]map[string]float64{
		500 * time.Microsecond: {"pile": 2000, "pile_served_per_s": 2000, "pile_gone_s": 2, "p99_back_s": 2,
			"before_p99_us": 500, "stall_s": 2, "elsewhere_percent": 50, "second_half_txn_per_s": 1200},
		2 * time.Millisecond: {"pile": 2000, "pile_served_per_s": 500, "pile_gone_s": never, "p99_back_s": never, "second_half_txn_per_s": 500},
	} {
		r := queue(slowed)
		for name, want := range want {
			if got, _ := r.Figure(name); float64(got) != want && !(math.Abs(float64(got)/want-1) < 0.02) {
				t.Errorf("at %v each, %s is %v, want %v", slowed, name, got, want)
			}
		}
	}
}
