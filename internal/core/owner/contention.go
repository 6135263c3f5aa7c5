package owner

import (
	"math/bits"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
)

// contention remembers waits that are too short for a survey to meet. A call that does not wait never touches it.
type contention struct {
	times   WaitTimes
	samples []WaitSample // a ring
	taken   int          // samples, ever
	window  clock.Time   // when the present window ends
	waits   int          // in the present window
}

// WaitTimes is a histogram of the waits that have ended in a grant, a withdrawal or a deadlock.
type WaitTimes struct {
	Counts [WaitBuckets + 1]uint64 // by WaitBound; the last has no bound
	Sum    time.Duration
}

// WaitBuckets is how many buckets of WaitTimes have a bound.
const WaitBuckets = 22

// WaitBound returns the longest wait in a bucket: from 50 µs, doubling, to 105 s.
func WaitBound(bucket int) time.Duration { return 50 * time.Microsecond << bucket }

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

func (o *Owner) noteWait(rec *record, call uint64, table keyspace.Table) {
	c := &o.contention
	if o.now >= c.window {
		c.window, c.waits = o.now.Add(sampleWindow), 0
	}
	if c.waits >= samplesPerWindow {
		c.samples[(c.taken-1-c.waits%samplesPerWindow)%MaxWaitSamples].Calls++
		c.waits++
		return
	}
	var first [1]locktable.Block
	for _, b := range rec.locks.Blocks(first[:0], call, 1) {
		if len(c.samples) < MaxWaitSamples {
			c.samples = append(c.samples, WaitSample{})
		}
		c.samples[c.taken%MaxWaitSamples] = WaitSample{o.now, table, recordOf(b.Blocker).id(), b.Claim, 1}
		c.taken++
		c.waits++
	}
}

func (o *Owner) noteWaited(waited time.Duration) {
	t := &o.contention.times
	t.Counts[min(bits.Len64(uint64(max(0, waited-1)/WaitBound(0))), WaitBuckets)]++
	t.Sum += waited
}

// WaitTimes returns the totals since the node started.
func (o *Owner) WaitTimes() WaitTimes { return o.contention.times }

// WaitSamples appends the latest to buf, in no order.
func (o *Owner) WaitSamples(buf []WaitSample) []WaitSample {
	return append(buf, o.contention.samples...)
}
