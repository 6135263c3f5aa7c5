package callers

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// compute takes a turn for so long, and returns how long it waited for that.
func compute(a *account, d time.Duration) (waited time.Duration) {
	request, began := a.request(1), time.Now()
	defer request.Free()
	request.TakeTurn()
	defer request.EndTurn()
	waited = time.Since(began)
	time.Sleep(d)
	return waited
}

// flood has 20 connections take turns of 40 ms until it is stopped, and counts those.
func (b *bench) flood() (turns *atomic.Int64, stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	turns = new(atomic.Int64)
	for range 20 {
		conn := b.connect("flood", "flood")
		running.Go(func() {
			for ; ctx.Err() == nil; turns.Add(1) {
				compute(conn, 40*time.Millisecond)
			}
		})
	}
	return turns, func() { cancel(); running.Wait() }
}

func TestAFloodOfLongTurnsSeldomHoldsUpACallerThatAsksForLittle(t *testing.T) {
	for _, cores := range []int{3, 4, 8} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(1<<20, 1<<20)
			b.turns = newTurns(cores)
			_, stop := b.flood()
			defer stop()
			honest, late := b.connect("honest", "honest"), 0
			for range 1000 {
				if time.Sleep(3 * time.Millisecond); compute(honest, 100*time.Microsecond) >= lateAfter {
					late++
				}
			}
			if late > 20 {
				t.Errorf("on %d cores, %d of 1,000 requests waited for %v or more", cores, late, lateAfter)
			}
		})
	}
}

func TestACallerGetsEveryTurnAgainOnceItHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1<<20, 1<<20)
		b.turns = newTurns(4)
		turns, stop := b.flood()
		defer stop()
		time.Sleep(time.Second + time.Millisecond)
		compute(b.connect("honest", "honest"), 0)
		time.Sleep(time.Millisecond) // so that no turn ends just when they are counted

		for _, least := range []int64{24, 70, 74} { // each turn is had 25 times a second
			turns.Store(0)
			if time.Sleep(owedFor); turns.Load() < least {
				t.Errorf("it had %d turns in a second, and should have %d", turns.Load(), least)
			}
		}
	})
}
