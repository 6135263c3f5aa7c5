package peak

import (
	"cmp"
	"slices"
	"time"

	"rowlock"
	"rowlock/lab/workload"
)

const (
	leastStraggle    = 100 * time.Millisecond
	stragglersPerSec = 20 // for each generator
)

// A straggler is a bystander that failed, or was among the slowest of its generator's second. Its times are into the day.
type straggler struct {
	Part              int
	Due, Begun, Ended time.Duration
	Attempts          []rowlock.TxnID
	Error             string `json:",omitempty"`
}

// badness puts those that failed before all others.
func (s *straggler) badness() time.Duration {
	if s.Error != "" {
		return time.Hour + s.Ended - s.Due
	}
	return s.Ended - s.Due
}

func worstFirst(a, b *straggler) int { return cmp.Compare(b.badness(), a.badness()) }

func (t *tally) noteStraggler(o workload.Outcome) {
	if o.Err == nil && o.Released.Sub(o.Due) < leastStraggle {
		return
	}
	s := &straggler{Part: t.Part, Due: o.Due.Sub(t.start), Begun: o.Begun.Sub(t.start), Ended: o.Released.Sub(t.start), Attempts: append(o.Earlier, o.Last)}
	if o.Err != nil {
		s.Error = o.Err.Error()
	}
	slowest := &t.Slowest[s.Due/time.Second]
	place, _ := slices.BinarySearchFunc(*slowest, s, worstFirst)
	*slowest = slices.Insert(*slowest, place, s)
	*slowest = (*slowest)[:min(len(*slowest), stragglersPerSec)]
}
