package workload

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

// maxOpen bounds the goroutines of an open loop whose service has stopped answering.
const maxOpen = 300_000

// ErrBacklog fails a transaction that was due while too many others were open.
var ErrBacklog = errors.New("not begun: the generator has too many transactions open")

// A job runs transaction number n.
type job func(ctx context.Context, n uint64, due clock.Time)

// openLoop starts jobs at Poisson arrivals, whether or not earlier ones have ended.
// When it falls behind it skips none, and each keeps the time at which it was due.
func (e *Env) openLoop(ctx context.Context, class Class, rate float64, run job) {
	if rate <= 0 {
		return
	}
	var wg sync.WaitGroup
	var open atomic.Int64
	alarm := newAlarm()
	defer alarm.close()
	// Every call selects on its context, which takes that context's lock.
	var contexts [64]context.Context
	for i := range contexts {
		c, cancel := context.WithCancel(ctx)
		defer cancel()
		contexts[i] = c
	}
	gaps, meanGap := dice(e.stream(class), math.MaxUint64), float64(time.Second)*float64(e.parts())/rate
	for n, next := uint64(0), e.Start; ; n++ {
		next += clock.Time(gaps.ExpFloat64() * meanGap / e.shareOfRateAt(next))
		if e.LullStart <= next && next < e.LullEnd {
			next += e.LullEnd - e.LullStart
		}
		if next >= e.End || !alarm.await(ctx, next) {
			break
		}
		due := next
		if open.Load() >= maxOpen {
			now := clock.Now()
			e.report(Outcome{Class: class, Due: due, Begun: now, Acquired: now, Released: now, Err: ErrBacklog})
			continue
		}
		open.Add(1)
		wg.Go(func() {
			run(contexts[n%uint64(len(contexts))], n, due)
			open.Add(-1)
		})
	}
	wg.Wait()
}

func (e *Env) shareOfRateAt(t clock.Time) float64 {
	if since := t.Sub(e.Start); since < e.ramp {
		return 0.1 + 0.9*float64(since)/float64(e.ramp)
	}
	return 1
}

// closedLoop has each caller run one job after another. Caller i runs those with n % callers == i.
func (e *Env) closedLoop(ctx context.Context, callers int, run job) {
	var wg sync.WaitGroup
	Sleep(ctx, e.Start.Sub(clock.Now()))
	for i := range callers {
		wg.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for n, now := i, clock.Now(); now < e.End && ctx.Err() == nil; n, now = n+callers, clock.Now() {
				run(ctx, uint64(n), now)
			}
		})
	}
	wg.Wait()
}

// await returns true at time t, or false soon after ctx ends.
func (a *alarm) await(ctx context.Context, t clock.Time) bool {
	for ctx.Err() == nil {
		left := t.Sub(clock.Now())
		if left <= 0 {
			return true
		}
		a.sleep(min(left, 50*time.Millisecond))
	}
	return false
}
