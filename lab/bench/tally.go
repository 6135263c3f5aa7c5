package bench

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/workload"
)

// A Tally sums up the outcomes of one class.
type Tally struct {
	Acquire  Histogram `json:"acquire"`  // from when it was due until it had its locks
	Lateness Histogram `json:"lateness"` // the part of that before the generator began it
	Call     Histogram `json:"call"`     // from making one call for locks until it returned
	Release  Histogram `json:"release"`  // of settlements

	InTime  int64            `json:"in_time"` // succeeded and released before the run's end
	Waited  int64            `json:"waited"`
	Calls   int64            `json:"calls"`
	Keys    int64            `json:"keys"`
	Entries int              `json:"entries"`          // the most retained
	Victims map[int]int64    `json:"victims"`          // of those that succeeded, how many had each number of victims
	Errors  map[string]int64 `json:"errors,omitempty"` // the first few messages

	Failures    map[workload.Cause]int64 `json:"failures"`
	Retries     map[workload.Cause]int64 `json:"retries"` // calls of the function after the first
	Yields      int64                    `json:"yields"`
	Timeouts    int64                    `json:"timeouts,omitempty"`
	LongestCall time.Duration            `json:"longest_call_ns"`

	// Of waiters and fees that succeeded, from the start of the run.
	FirstAcquired time.Duration `json:"first_acquired_ns,omitempty"`
	LastReleased  time.Duration `json:"last_released_ns,omitempty"`
}

// Tallies are all the outcomes of a run.
type Tallies struct {
	Classes map[workload.Class]*Tally `json:"classes"`
	Seconds []Histogram               `json:"seconds"` // bystanders, by the second in which they were due

	Breakdown Breakdown `json:"breakdown,omitempty"`

	// These are kept only if the Meter is Detailed.
	Elsewhere []Histogram `json:"elsewhere,omitempty"` // as Seconds but by halfSecond, of those that need no shard that is lost at any time in the run
	Ticks     []Flow      `json:"ticks,omitempty"`
}

// Of returns the tally of a class.
func (ts *Tallies) Of(class workload.Class) *Tally {
	if ts.Classes == nil {
		ts.Classes = map[workload.Class]*Tally{}
	}
	if ts.Classes[class] == nil {
		ts.Classes[class] = &Tally{Victims: map[int]int64{}, Failures: map[workload.Cause]int64{}, Retries: map[workload.Cause]int64{}}
	}
	return ts.Classes[class]
}

// element returns element i of a series, which it lengthens if need be.
func element[T any](series *[]T, i int) *T {
	if short := i + 1 - len(*series); short > 0 {
		*series = append(*series, make([]T, short)...)
	}
	return &(*series)[i]
}

func (ts *Tallies) add(o *workload.Outcome, start, end clock.Time) {
	t, took, failed := ts.Of(o.Class), o.Acquired.Sub(o.Due), o.Err != nil
	t.Acquire.Record(took, failed)
	t.Lateness.Record(o.Begun.Sub(o.Due), false)
	for _, took := range o.CallTimes[:o.Timed] {
		t.Call.Record(took, false)
	}
	t.Calls, t.Keys, t.Entries = t.Calls+int64(o.Calls), t.Keys+int64(o.Keys), max(t.Entries, o.Entries)
	if o.Waited {
		t.Waited++
	}
	t.Yields, t.LongestCall = t.Yields+int64(o.Yields), max(t.LongestCall, o.LongestCall)
	t.Timeouts += int64(o.Timeouts)
	addCounts(t.Retries, o.Retries)
	if failed {
		t.Failures[workload.CauseOf(o.Err)]++
		text := o.Err.Error()
		t.addError(text[:min(len(text), 120)], 1)
	} else if o.Released <= end {
		t.InTime++
	}
	switch o.Class {
	case workload.Bystander:
		element(&ts.Seconds, int(o.Due.Sub(start)/time.Second)).Record(took, failed)
		if !failed {
			ts.Breakdown.record(o)
		}
	case workload.Waiter, workload.Fee:
		if !failed {
			t.widen(o.Acquired.Sub(start), o.Released.Sub(start))
		}
	case workload.Settling:
		t.Release.Record(o.Released.Sub(o.Acquired), failed)
	case workload.Ring, workload.Transfer:
		if !failed {
			t.Victims[o.Victims]++
		}
	}
}

// addDetail notes when a bystander came and went.
func (ts *Tallies) addDetail(o *workload.Outcome, start clock.Time) {
	due, ended := o.Due.Sub(start), Flow{Completed: 1}
	if o.Err != nil {
		ended = Flow{Failed: 1}
	}
	element(&ts.Ticks, int(due/tick)).Due++
	element(&ts.Ticks, int(o.Released.Sub(start)/tick)).add(ended)
	if !o.NeedsLost {
		element(&ts.Elsewhere, int(due/halfSecond)).Record(o.Acquired.Sub(o.Due), o.Err != nil)
	}
}

// widen takes one more time into FirstAcquired and LastReleased. Zero stands for none.
func (t *Tally) widen(acquired, released time.Duration) {
	t.FirstAcquired = min(cmp.Or(t.FirstAcquired, acquired), cmp.Or(acquired, t.FirstAcquired))
	t.LastReleased = max(t.LastReleased, released)
}

func addCounts[K comparable](sums, counts map[K]int64) {
	for k, n := range counts {
		sums[k] += n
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
		t.Call.Merge(o.Call)
		t.Release.Merge(o.Release)
		t.InTime, t.Waited, t.Calls, t.Keys = t.InTime+o.InTime, t.Waited+o.Waited, t.Calls+o.Calls, t.Keys+o.Keys
		t.Entries = max(t.Entries, o.Entries)
		t.Yields, t.LongestCall = t.Yields+o.Yields, max(t.LongestCall, o.LongestCall)
		t.Timeouts += o.Timeouts
		t.widen(o.FirstAcquired, o.LastReleased)
		addCounts(t.Victims, o.Victims)
		addCounts(t.Failures, o.Failures)
		addCounts(t.Retries, o.Retries)
		for text, n := range o.Errors {
			t.addError(text, n)
		}
	}
	ts.Breakdown.merge(other.Breakdown)
	for i, h := range other.Seconds {
		element(&ts.Seconds, i).Merge(h)
	}
	for i, h := range other.Elsewhere {
		element(&ts.Elsewhere, i).Merge(h)
	}
	for i, f := range other.Ticks {
		element(&ts.Ticks, i).add(f)
	}
}

// A Meter tallies outcomes as they are reported. It gathers them in batches, so that
// a million transactions a second do not all queue for one lock.
type Meter struct {
	Start, End clock.Time
	Detailed   bool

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
	b.outcomes = append(b.outcomes, o)
	if len(b.outcomes) >= 64 {
		m.flush(b)
	}
}

func (m *Meter) flush(b *batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range b.outcomes {
		o := &b.outcomes[i]
		m.tallies.add(o, m.Start, m.End)
		if m.Detailed && o.Class == workload.Bystander {
			m.tallies.addDetail(o, m.Start)
		}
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
