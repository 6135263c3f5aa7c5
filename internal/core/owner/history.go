package owner

import (
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A history remembers what is too short for a survey to meet. A call that does not wait never touches it.
type history struct {
	mu        sync.Mutex
	deadlocks []Deadlock
	yields    []Yield

	// The long waits that have ended, by length: under 1 s, under 10 s, and more. So a flood of short ones leaves the worst alone.
	past     [3][]*PastWait
	lastLoss clock.Time // when one was missed, or the latest that has been forgotten ended

	samples []WaitSample // a ring
	taken   int          // samples, ever
	window  clock.Time   // when the present window ends
	waits   int          // in the present window
}

// recent is how many deadlocks, and how many yields, are kept: more than operators would read at once.
const recent = 64

// A Deadlock is one that this node broke.
type Deadlock struct {
	At clock.Time
	*deadlock.Error
}

func (h *history) addDeadlock(d Deadlock) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.deadlocks = append(h.deadlocks[max(0, len(h.deadlocks)+1-recent):], d)
}

func (h *history) addYield(y Yield) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.yields = append(h.yields[max(0, len(h.yields)+1-recent):], y)
}

// pastPerLength of each length are kept. With the longest keys and labels that is 4 MiB in all, and usually a tenth of it.
const pastPerLength = 512

// Lasted returns how long the call waited.
func (w *PastWait) Lasted() time.Duration { return w.Ended.Sub(w.Began) }

func (h *history) addWait(w *PastWait) {
	if w.Lasted() < wire.LongAfter || w.Mode == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	kept := &h.past[0]
	if w.Lasted() >= 10*time.Second {
		kept = &h.past[2]
	} else if w.Lasted() >= time.Second {
		kept = &h.past[1]
	}
	if len(*kept) == pastPerLength {
		h.lastLoss, *kept = max(h.lastLoss, (*kept)[0].Ended), slices.Delete(*kept, 0, 1)
	}
	*kept = append(*kept, w)
}

func (h *history) miss(now clock.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastLoss = max(h.lastLoss, now)
}

// PastWaits returns those that are remembered, in no order, and the last time that one was left out, or 0.
func (o *Owner) PastWaits() (_ []*PastWait, lastLoss clock.Time) {
	o.history.mu.Lock()
	defer o.history.mu.Unlock()
	return slices.Concat(o.history.past[:]...), o.history.lastLoss
}

// Deadlocks returns the most recent ones, oldest first.
func (o *Owner) Deadlocks() []Deadlock {
	o.history.mu.Lock()
	defer o.history.mu.Unlock()
	return slices.Clone(o.history.deadlocks)
}

// Yields returns the most recent ones, oldest first.
func (o *Owner) Yields() []Yield {
	o.history.mu.Lock()
	defer o.history.mu.Unlock()
	return slices.Clone(o.history.yields)
}

// A Coarsening says why a transaction's keys in a table have been replaced.
type Coarsening struct {
	Txn    deadlock.TxnID
	Label  string
	Table  keyspace.Table
	Cause  held.Cause
	Budget int
	Locked int64 // its weight in the shard
}

func (s *shard) noteCoarsening(b *branch, table keyspace.Table, result *locktable.Result) {
	if s.counts.Coarsenings++; !result.NewCause {
		return
	}
	if s.counts.Coarsened[result.Cause]++; s.o.config.Coarsened != nil {
		s.o.config.Coarsened(Coarsening{b.id, b.label, table, result.Cause, result.Budget, b.weight()})
	}
}

// A WaitSample stands for some calls that began to wait.
type WaitSample struct {
	At      clock.Time
	Table   keyspace.Table
	Blocker deadlock.TxnID
	Claim   keyspace.Range // the key, or the blocker's range
	Calls   int
}

// Finding what a call waits for costs a search, so only the first few of each window pay, and stand for the rest.
const (
	// That is 320 searches a second at most, and still enough to rank the hottest keys.
	sampleWindow     = 100 * time.Millisecond
	samplesPerWindow = 32
	// SampledFor is how far back the samples are sure to reach.
	SampledFor = 10 * time.Second
	// MaxWaitSamples is how many are kept.
	MaxWaitSamples = samplesPerWindow * int(SampledFor/sampleWindow)
)

func (s *shard) sampleWait(w *locktable.Wait) {
	h := &s.o.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.now >= h.window {
		h.window, h.waits = s.now.Add(sampleWindow), 0
	}
	if h.waits >= samplesPerWindow {
		h.samples[(h.taken-1-h.waits%samplesPerWindow)%MaxWaitSamples].Calls++
		h.waits++
	} else if b := s.firstBlock(w); b != nil && b.Blocker != nil {
		if len(h.samples) < MaxWaitSamples {
			h.samples = append(h.samples, WaitSample{})
		}
		h.samples[h.taken%MaxWaitSamples] = WaitSample{s.now, b.Table, b.Blocker.ID, b.Claim, 1}
		h.taken++
		h.waits++
	}
}

// WaitSamples appends the latest to buf, in no order.
func (o *Owner) WaitSamples(buf []WaitSample) []WaitSample {
	o.history.mu.Lock()
	defer o.history.mu.Unlock()
	return append(buf, o.history.samples...)
}
