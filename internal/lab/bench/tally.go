package bench

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/lab/workload"
)

// A Tally sums up the outcomes of one class.
type Tally struct {
	Acquire  Histogram `json:"acquire"`  // from when it was due until it had its locks
	Lateness Histogram `json:"lateness"` // the part of that before the generator began it
	Release  Histogram `json:"release"`  // of settlements

	InTime  int64            `json:"in_time"` // succeeded and released before the run's end
	Waited  int64            `json:"waited"`
	Calls   int64            `json:"calls"`
	Keys    int64            `json:"keys"`
	Entries int              `json:"entries"`          // the most retained
	Victims map[int]int64    `json:"victims"`          // of those that succeeded, how many had each number of victims
	Errors  map[string]int64 `json:"errors,omitempty"` // the first few messages
}

// Tallies are all the outcomes of a run.
type Tallies struct {
	Classes map[workload.Class]*Tally `json:"classes"`
	Seconds []Histogram               `json:"seconds"` // bystanders, by the second in which they were due
}

// Of returns the tally of a class.
func (ts *Tallies) Of(class workload.Class) *Tally {
	if ts.Classes == nil {
		ts.Classes = map[workload.Class]*Tally{}
	}
	if ts.Classes[class] == nil {
		ts.Classes[class] = &Tally{Victims: map[int]int64{}}
	}
	return ts.Classes[class]
}

func (ts *Tallies) second(i int) *Histogram {
	for len(ts.Seconds) <= i {
		ts.Seconds = append(ts.Seconds, Histogram{})
	}
	return &ts.Seconds[i]
}

func (ts *Tallies) add(o *workload.Outcome, start, end clock.Time) {
	t, took, failed := ts.Of(o.Class), o.Acquired.Sub(o.Due), o.Err != nil
	t.Acquire.Record(took, failed)
	t.Lateness.Record(o.Begun.Sub(o.Due), false)
	t.Calls, t.Keys, t.Entries = t.Calls+int64(o.Calls), t.Keys+int64(o.Keys), max(t.Entries, o.Entries)
	if o.Waited {
		t.Waited++
	}
	if failed {
		t.addError(fmt.Sprintf("%.120s", o.Err), 1)
	} else if o.Released <= end {
		t.InTime++
	}
	switch o.Class {
	case workload.Bystander:
		ts.second(int(o.Due.Sub(start)/time.Second)).Record(took, failed)
	case workload.Settling:
		t.Release.Record(o.Released.Sub(o.Acquired), failed)
	case workload.Ring, workload.Transfer:
		if !failed {
			t.Victims[o.Victims]++
		}
	}
}

func (t *Tally) addError(text string, n int64) {
	if t.Errors == nil {
		t.Errors = map[string]int64{}
	}
	if len(t.Errors) >= 5 && t.Errors[text] == 0 {
		text = "other errors"
	}
	t.Errors[text] += n
}

func (ts *Tallies) merge(other Tallies) {
	for class, o := range other.Classes {
		t := ts.Of(class)
		t.Acquire.Merge(o.Acquire)
		t.Lateness.Merge(o.Lateness)
		t.Release.Merge(o.Release)
		t.InTime, t.Waited, t.Calls, t.Keys = t.InTime+o.InTime, t.Waited+o.Waited, t.Calls+o.Calls, t.Keys+o.Keys
		t.Entries = max(t.Entries, o.Entries)
		for victims, n := range o.Victims {
			t.Victims[victims] += n
		}
		for text, n := range o.Errors {
			t.addError(text, n)
		}
	}
	for i, h := range other.Seconds {
		ts.second(i).Merge(h)
	}
}

// A Meter tallies outcomes as they are reported. It gathers them in batches, so that
// a million transactions a second do not all queue for one lock.
type Meter struct {
	Start, End clock.Time

	batches [32]batch
	mu      sync.Mutex
	tallies Tallies
}

type batch struct {
	sync.Mutex
	outcomes []workload.Outcome
	_        [32]byte // fills the cache line
}

// Report is for workload.Env.
func (m *Meter) Report(o workload.Outcome) {
	b := &m.batches[rand.N(len(m.batches))]
	b.Lock()
	defer b.Unlock()
	if b.outcomes = append(b.outcomes, o); len(b.outcomes) >= 64 {
		m.flush(b)
	}
}

func (m *Meter) flush(b *batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range b.outcomes {
		m.tallies.add(&b.outcomes[i], m.Start, m.End)
	}
	b.outcomes = b.outcomes[:0]
}

// Tallies returns a copy of all that has been reported.
func (m *Meter) Tallies() (ts Tallies) {
	for i := range m.batches {
		m.batches[i].Lock()
		m.flush(&m.batches[i])
		m.batches[i].Unlock()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	ts.merge(m.tallies)
	return ts
}
