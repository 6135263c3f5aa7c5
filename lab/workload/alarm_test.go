package workload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
)

// BenchmarkLateness shows how late each way of waiting is for Poisson arrivals, in an otherwise idle program.
func BenchmarkLateness(b *testing.B) {
	alarm := newAlarm()
	defer alarm.close()
	for _, rate := range []float64{2000, 40_000} {
		for name, sleep := range map[string]func(time.Duration){"alarm": alarm.sleep, "time.Sleep": time.Sleep, "spin": func(time.Duration) {}} {
			b.Run(fmt.Sprintf("%s/%v", name, rate), func(b *testing.B) {
				var late []time.Duration
				for gaps, due := dice(1, 1), clock.Now(); b.Loop(); {
					for due += clock.Time(gaps.ExpFloat64() * 1e9 / rate); clock.Now() < due; {
						sleep(max(due.Sub(clock.Now()), 1))
					}
					late = append(late, clock.Now().Sub(due))
				}
				slices.Sort(late)
				b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}
