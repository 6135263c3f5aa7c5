//go:build unix && trial

package world

import (
	"slices"
	"testing"
	"time"
)

// TestTrialOfAdmission prints the rate in each second after a burst of 3,000 callers and after a stall. locktable/trial.go selects the design.
func TestTrialOfAdmission(t *testing.T) {
	for _, c := range jams {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			l, closedLoop := newLedger(c.shape, c.roundTrip), true
			l.private, l.sharded = c.private, c.sharded
			var again func()
			again = func() {
				if closedLoop {
					l.transact(again)
				}
			}
			for range 3000 {
				again()
			}
			t.Log(c.name, "burst", l.rates(2))
			closedLoop = false
			l.run(8 * time.Second)
			l.arrive(min(9000, 8/c.roundTrip.Seconds()))
			l.run(time.Second / 2)
			l.stall(2 * time.Second)
			t.Log(c.name, "stall", l.rates(4))
		})
	}
	t.Run("small", func(t *testing.T) {
		t.Parallel()
		l := newLedger("deep", 500*time.Microsecond)
		others := &ledger{bed: l.bed, sharded: true}
		l.sharded, l.draw = true, func() (all []statement) {
			table := l.Rand.IntN(2)
			for range 3 {
				all = append(all, l.statement(table, 1+l.Rand.IntN(2), func() int64 { return l.Rand.Int64N(300) }))
			}
			return all
		}
		others.draw = func() []statement {
			return []statement{others.statement(5, 1+l.Rand.IntN(6), func() int64 { return l.Rand.Int64N(20_000) })}
		}
		l.arrive(800)
		others.arrive(250)
		for range 4000 {
			l.After(l.Between(0, 20*time.Millisecond), func() { l.transact(func() {}) })
		}
		t.Log("small", l.rates(11), "the other table's longest wait", slices.Max(others.waits))
	})
}

func (l *ledger) rates(seconds int) (rates []int) {
	for range seconds {
		rate, _ := l.measure(time.Second)
		rates = append(rates, int(rate))
	}
	return rates
}
