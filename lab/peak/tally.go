package peak

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/bench"
	"rowlock/lab/workload"
)

const tallySuffix = ".tally"

// A Second is how the bystanders fared that were due in one second of the day, and the hot account.
type Second struct {
	Acquire bench.Histogram // from when each was due until it had its locks
	Worst   time.Duration   // and until Run had returned, whatever it returned
	Late    int64           // those that committed, but after commitLimit
	Retried int64
	Lag     time.Duration // the most that a generator was late in beginning one. It is part of the other times

	Failures map[workload.Cause]int64 `json:",omitempty"`
	Failure  string                   `json:",omitempty"` // one of them

	FeesOffered, FeesCarried int64 // the latter by when they committed
}

func (s *Second) merge(o Second) {
	s.Acquire.Merge(o.Acquire)
	s.Worst, s.Lag = max(s.Worst, o.Worst), max(s.Lag, o.Lag)
	s.Late, s.Retried = s.Late+o.Late, s.Retried+o.Retried
	s.FeesOffered, s.FeesCarried = s.FeesOffered+o.FeesOffered, s.FeesCarried+o.FeesCarried
	for cause, n := range o.Failures {
		s.fail(cause, n, o.Failure)
	}
}

func (s *Second) fail(cause workload.Cause, n int64, example string) {
	if s.Failures == nil {
		s.Failures, s.Failure = map[workload.Cause]int64{}, example
	}
	s.Failures[cause] += n
}

func (s *Second) addBystander(o workload.Outcome) {
	took := o.Released.Sub(o.Due)
	s.Acquire.Record(o.Acquired.Sub(o.Due), o.Err != nil)
	s.Worst, s.Lag = max(s.Worst, took), max(s.Lag, o.Begun.Sub(o.Due))
	if len(o.Retries) > 0 {
		s.Retried++
	}
	if o.Err != nil {
		s.fail(workload.CauseOf(o.Err), 1, o.Err.Error())
	} else if took > commitLimit {
		s.Late++
	}
}

// An attempt is one at a whole settlement.
type attempt struct {
	Table uint64
	Rows  int
	Ended time.Duration // into the day
	Cause workload.Cause
	Error string
}

// A tally is what one generator saw.
type tally struct {
	Day      Day
	Part     int
	Zone     string
	Seconds  []Second
	Slowest  [][]*straggler // of each second, the slowest first
	Attempts []attempt
	// Of the short transactions that want a row in a settlement's span, and so must wait until that ends:
	Waited, WaitedInVain int64

	mu    sync.Mutex
	start clock.Time
}

func newTally(g Generator, start clock.Time) *tally {
	seconds := (g.Duration + time.Second - 1) / time.Second
	return &tally{Day: g.Day, Part: g.Part, Zone: g.Zone, Seconds: make([]Second, seconds), Slowest: make([][]*straggler, seconds), start: start}
}

func (t *tally) add(o workload.Outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch o.Class {
	case workload.Bystander:
		t.at(o.Due).addBystander(o)
		t.noteStraggler(o)
	case workload.Fee:
		t.at(o.Due).FeesOffered++
		if o.Err == nil && o.Released.Sub(t.start) < t.Day.Duration {
			t.at(o.Released).FeesCarried++
		}
	case workload.WantedRow, workload.WantedGap:
		t.Waited++
		if o.Err != nil {
			t.WaitedInVain++
		}
	case workload.Settling:
		a := attempt{Table: uint64(o.Table), Rows: o.Keys, Ended: o.Released.Sub(t.start)}
		if o.Err != nil {
			a.Cause, a.Error = workload.CauseOf(o.Err), o.Err.Error()
		}
		t.Attempts = append(t.Attempts, a)
	}
}

func (t *tally) at(when clock.Time) *Second { return &t.Seconds[when.Sub(t.start)/time.Second] }

func (t *tally) save(path string) error {
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func loadTally(path string) (*tally, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := new(tally)
	if err := json.Unmarshal(text, t); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}
