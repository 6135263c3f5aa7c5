package demo

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"rowlock/internal/clock"
	"rowlock/lab/bench"
	"rowlock/lab/workload"
)

// A screen prints a line a second, which reads the same in a terminal and in a log.
type screen struct {
	out   io.Writer
	start clock.Time

	settling chan struct{} // closed once the first settlement holds rows
	once     sync.Once

	mu          sync.Mutex
	rows        [2]int64 // of each settlement's latest attempt
	entries     [2]int
	bystanders  bench.Histogram // that succeeded since the last line
	failed      int64
	startedOver error // the first settlement to fail
}

const columns = "%6s  %12s  %16s  %10s  %13s  %6s\n"

// note is the workloads' Report.
func (s *screen) note(o workload.Outcome) {
	if o.Class == workload.Settling {
		s.settled(o)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case o.Class == workload.SettleCall:
		s.rows[o.Table] += int64(o.Keys)
		s.entries[o.Table] = o.Entries
		if s.rows[0] > 0 {
			s.once.Do(func() { close(s.settling) })
		}
	case o.Err != nil:
		s.failed++
	case o.Class == workload.Bystander:
		s.bystanders.Record(o.Acquired.Sub(o.Due), false)
	}
}

func (s *screen) settled(o workload.Outcome) {
	if o.Err != nil {
		s.say("The settlement in table %v failed: %v", o.Table, o.Err)
	} else {
		s.say("Table %v is settled: %s rows, never more than %s entries, released in %s.",
			o.Table, humanize.Comma(int64(o.Keys)), humanize.Comma(int64(o.Entries)), took(o.Acquired, o.Released))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries[o.Table] = 0
	if o.Err != nil {
		s.rows[o.Table], s.startedOver = 0, cmp.Or(s.startedOver, fmt.Errorf("the settlement in table %v had to start over: %w", o.Table, o.Err))
	}
}

func (s *screen) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, "     >  %s\n", strings.ReplaceAll(fmt.Sprintf(format, args...), "\n", "\n          "))
}

// show prints progress until stop is called.
func (s *screen) show() (stop func()) {
	fmt.Fprintf(s.out, columns, "time", "rows settled", "entries retained", "bystanders", "bystander p99", "failed")
	var wg sync.WaitGroup
	ticker, done := time.NewTicker(time.Second), make(chan struct{})
	wg.Go(func() {
		for {
			select {
			case <-ticker.C:
				s.line()
			case <-done:
				return
			}
		}
	})
	return func() {
		close(done)
		wg.Wait()
	}
}

func (s *screen) line() {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, columns, clock.Now().Sub(s.start).Round(time.Second), humanize.Comma(s.rows[0]+s.rows[1]),
		fmt.Sprintf("%d + %d", s.entries[0], s.entries[1]), humanize.Comma(s.bystanders.Count()), bench.Latency(s.bystanders.Micros(0.99)), humanize.Comma(s.failed))
	s.bystanders, s.failed = bench.Histogram{}, 0
}
