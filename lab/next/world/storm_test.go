//go:build unix

package world

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/holder"
)

// A storm is the transfers of `rowlock bench bank`, which back off as Run does.
type storm struct {
	*bed
	open, victims int
	took          []time.Duration
}

// newStorm runs 2,000 transfers a second for 6 s and allows them 4 s more. After the first, a quarter of the nodes pause for 1 s.
func newStorm(seed uint64, roundTrip time.Duration) *storm {
	s := &storm{bed: newBed(seed, roundTrip), open: 12_000}
	account := func() int { return int(math.Pow(1+s.Rand.Float64()*(math.Pow(1001, 0.2)-1), 5)) } // Zipf 0.8
	for range s.open {
		from, to := account(), account()
		for to == from {
			to = account()
		}
		s.After(s.Between(0, 6*time.Second), func() {
			s.attempt(s.begin(s.anyClient()), &transfer{accounts: [2]int{from, to}, due: s.Now}, 0, 0)
		})
	}
	s.run(time.Second)
	for _, n := range s.Nodes[12:] {
		s.Pause(&n.Process, time.Second)
	}
	s.run(9 * time.Second)
	slices.Sort(s.took)
	return s
}

type transfer struct {
	accounts [2]int
	due      time.Duration
	backoff  holder.Backoff
}

func (s *storm) attempt(t *txn, tr *transfer, step int, waited time.Duration) {
	c := new(holder.Call)
	if step == 4 {
		c.SetValidate()
		t.start(c, nil, func(err error) {
			s.open, s.took = must(s.open-1, err), append(s.took, s.Now-tr.due)
			t.client.After(time.Millisecond, t.release)
		})
		return
	}
	account, mode := tr.accounts[step%2], []keyspace.Mode{keyspace.Shared, keyspace.Exclusive}[step/2]
	invalid := c.SetLock(64, keyspace.Table(account%64), mode, false, []keyspace.Key{keyspace.Int(int64(account))})
	t.start(c, invalid, func(err error) {
		if err == nil {
			s.attempt(t, tr, step+1, waited+c.Grant(0).Waited)
			return
		}
		s.victims++
		t.release()
		next := s.begin(t.client)
		next.Born, next.Carried = t.Born, t.Locked()
		s.After(s.Between(0, tr.backoff.AfterDeadlock(waited)), func() { s.attempt(next, tr, 0, 0) })
	})
}

func BenchmarkStorm(b *testing.B) {
	for _, roundTrip := range []time.Duration{300 * time.Microsecond, 600 * time.Microsecond, time.Millisecond} {
		for seed := range uint64(3) {
			b.Run(fmt.Sprintf("%v/seed=%d", roundTrip, seed), func(b *testing.B) {
				s := newStorm(seed, roundTrip)
				b.ReportMetric(float64(s.open), "unfinished")
				b.ReportMetric(float64(s.victims), "victims")
				b.ReportMetric(float64(s.messages), "msgs")
				b.ReportMetric(s.took[min(6000, len(s.took)-1)].Seconds()*1000, "p50-ms")
			})
		}
	}
}

// With a backoff that only doubles there are over 20,000 victims.
func TestUpgradersThinOutAfterAPause(t *testing.T) {
	t.Parallel()
	if s := newStorm(1, 300*time.Microsecond); s.open > 0 || s.victims > 8000 {
		t.Fatalf("%d transfers are unfinished, after %d victims", s.open, s.victims)
	}
}
