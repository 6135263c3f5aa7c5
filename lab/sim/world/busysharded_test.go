//go:build unix && !race

package world

import (
	"testing"
	"time"

	"rowlock/lab/suite"
)

// busySharded has 100 transactions of 12 keys begin together every 3 ms, as a busy client's do, in a sharded table where they seldom meet.
func busySharded(lasts time.Duration) *ledger {
	l := newLedger("deep", 500*time.Microsecond)
	l.sharded, l.draw = true, func() []statement {
		return []statement{l.statement(0, 12, func() int64 { return 1000 + l.Rand.Int64N(1e8) })}
	}
	for at := time.Duration(0); at < lasts; at += 3 * time.Millisecond {
		l.After(at, func() {
			for range 100 {
				l.transact(func() {})
			}
		})
	}
	l.run(100 * time.Millisecond)
	return l
}

func TestABusyShardedTableGrantsItsCallsAtTheFirstTry(t *testing.T) {
	t.Parallel()
	if _, p99 := busySharded(150 * time.Millisecond).measure(50 * time.Millisecond); p99 == 0 || p99 > time.Millisecond {
		t.Errorf("the p99 is %v, at a round trip of 0.5 ms", p99)
	}
}

func TestABurstOnAFewKeysOfABusyShardedTableClears(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	burst := &ledger{bed: busySharded(150 * time.Millisecond).bed, sharded: true}
	burst.draw = func() (all []statement) {
		for range 5 {
			all = append(all, burst.statement(0, 1+burst.Rand.IntN(2), func() int64 { return -burst.Rand.Int64N(8000) }))
		}
		return all
	}
	burst.addCallers(3000)
	burst.run(3 * time.Second / 2)
	if rate, _ := burst.measure(time.Second / 4); rate < 9000 {
		t.Errorf("1.5 s after the burst, %.0f a second are served, and the peak is 12,000", rate)
	}
}
