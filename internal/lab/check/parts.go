package check

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/lab/history"
)

// A part is a stretch of a history with a Checker of its own, whose findings count only from the stretch's start.
//
// The Checker takes a run-up, long enough to see the whole of every transaction that is running at the start, and of
// every other that those can have met. A few things are remembered for longer, such as the fence of a cold key.
// So a part is used only if it then knows what the part before it knows at its end; otherwise that one carries on.
type part struct {
	reading
	start, end clock.Time
	knew       uint64 // its digest at the start
	err        error
}

// undecided is longer than any judgement waits on the agenda after its transaction is gone.
const undecided = 3 * time.Second

func runInParts(ctx context.Context, m *history.Merge, stalls time.Duration, count int) (*Report, error) {
	var all lifetimes
	index, err := history.NewIndex(ctx, m, all.watch)
	if err != nil {
		return nil, err
	}
	parts := make([]*part, count)
	var checking sync.WaitGroup
	for i := range parts {
		p := &part{start: all.cut(i, count), end: all.cut(i+1, count)}
		p.Checker, parts[i] = New(Config{Settings: index.Header.Settings, Stalls: stalls}), p
		if p.merge, p.err = index.Open(all.runUp(p.start)); p.err == nil {
			defer p.merge.Close()
			checking.Go(func() { p.err = p.run(ctx) })
		}
	}
	checking.Wait()
	return join(ctx, parts)
}

func (p *part) run(ctx context.Context) error {
	if err := p.until(ctx, p.start); err != nil {
		return err
	}
	p.knew, p.report = p.digest(), newReport()
	return p.until(ctx, p.end)
}

func join(ctx context.Context, parts []*part) (*Report, error) {
	total, p := newReport(), parts[0]
	for _, next := range parts[1:] {
		if err := errors.Join(p.err, next.err); err != nil {
			return nil, err
		}
		if p.digest() != next.knew {
			p.err = p.until(ctx, next.end)
			continue
		}
		total.add(&p.report)
		p = next
	}
	if p.err != nil {
		return nil, p.err
	}
	total.add(p.Finish())
	return &total, nil
}

var digestSeed = maphash.MakeSeed()

// digest sums up what c knows of the running transactions, and all that it keeps for longer than those.
func (c *Checker) digest() (sum uint64) {
	type fact struct {
		id      history.TxnID
		numbers [4]int64
	}
	add := func(id history.TxnID, numbers ...int64) {
		f := fact{id: id}
		copy(f.numbers[:], numbers)
		sum += maphash.Comparable(digestSeed, f)
	}
	for t := range c.txns.all {
		if add(t.id, int64(t.believedAt()), int64(t.gone), int64(len(t.open)), int64(len(t.waits))); t.overtake != nil {
			add(t.id, int64(t.overtake.at))
		}
	}
	for _, tb := range c.tables {
		for _, r := range tb.past {
			add(r.txn.id, r.answer.Fence)
		}
	}
	for i, slot := range c.fences.slots {
		if add(history.TxnID{Seq: slot.hash}, slot.exclusive.fence); slot.hasShared {
			add(history.TxnID{Seq: slot.hash}, 0, c.fences.shared[i].fence)
		}
	}
	return sum
}

// lifetimes has, for each file, when its transactions began and were gone.
type lifetimes []*[]cohort

// A cohort is the transactions that began in about a second.
type cohort struct {
	begun, gone clock.Time // the first of them, and the last
}

// watch returns a function to be shown the events of one more file.
func (l *lifetimes) watch() func(*history.Event) {
	cohorts, open := new([]cohort), map[history.TxnID]int{}
	*l = append(*l, cohorts)
	retire := func(id history.TxnID, gone clock.Time) {
		if i, ok := open[id]; ok {
			(*cohorts)[i].gone = max((*cohorts)[i].gone, gone)
			delete(open, id)
		}
	}
	return func(e *history.Event) {
		switch {
		case e.Kind == history.Ask:
			if n := len(*cohorts); n == 0 || e.At.Earliest.Sub((*cohorts)[n-1].begun) > time.Second {
				*cohorts = append(*cohorts, cohort{begun: e.At.Earliest})
			}
			if _, ok := open[e.Txn]; !ok {
				open[e.Txn] = len(*cohorts) - 1
			}
		case e.Kind == history.Released && e.Outcome == history.OK:
			retire(e.Txn, e.At.Latest)
		case e.Kind == history.Released:
			retire(e.Txn, e.At.Latest.Add(linger))
		case e.Kind == history.End:
			for id := range open {
				retire(id, e.At.Latest.Add(linger))
			}
		}
	}
}

// cut returns when the ith of n parts of equal length starts.
func (l lifetimes) cut(i, n int) clock.Time {
	first, last := never, clock.Time(0)
	for _, cohorts := range l {
		for _, c := range *cohorts {
			first, last = min(first, c.begun), max(last, c.begun)
		}
	}
	switch {
	case i == 0:
		return 0
	case i == n || first > last:
		return never
	}
	return first + (last-first)/clock.Time(n)*clock.Time(i)
}

func (l lifetimes) runUp(start clock.Time) clock.Time {
	return l.oldest(l.oldest(start.Add(-undecided)))
}

// oldest returns a time before which no transaction began that is running at the given one.
func (l lifetimes) oldest(at clock.Time) clock.Time {
	oldest := at
	for _, cohorts := range l {
		for _, c := range *cohorts {
			if c.gone >= at {
				oldest = min(oldest, c.begun)
			}
		}
	}
	return oldest
}
