package driver

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/transport"
)

// Many calls are in the inbox together, and each is slow to begin. Replies and a tick come while the first one does.
func TestRepliesAndTicksDoNotWaitForAllTheCallsInTheInbox(t *testing.T) {
	const calls = 100
	d := &Driver{holder: holder.New(holder.Config{}, nil)}
	var begun, beforeReplies, beforeTick int
	var out sync.WaitGroup
	submit := func(c *Call) {
		d.submit(c)
		out.Go(func() { <-c.done })
	}
	d.turns.Store(1)
	for i := range calls {
		c := NewCall()
		c.step = func(*holder.Holder, clock.Time) {
			if i != begun {
				t.Errorf("call %d began after %d others", i, begun)
			}
			if begun++; i == 0 {
				replies, tick := NewCall(), NewCall()
				replies.receive = func(clock.Time) { beforeReplies = begun }
				tick.step, tick.urgent = func(*holder.Holder, clock.Time) { beforeTick = begun }, true
				submit(replies)
				submit(tick)
			}
			time.Sleep(longestTurn / 10)
		}
		submit(c)
	}
	d.turns.Store(0)
	d.takeTurn()
	out.Wait()
	if begun != calls || max(beforeReplies, beforeTick) > 11 {
		t.Errorf("of %d calls that began, the replies waited for %d, and the tick for %d", begun, beforeReplies, beforeTick)
	}
}

// Nobody else writes a turn's connections meanwhile, not even their renewals. In a busy process each yield takes a tenth of a second.
func TestATurnDoesNotYieldForEachConnectionThatItWrites(t *testing.T) {
	const conns = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stop atomic.Bool
	var rounds atomic.Int64 // of the scheduler
	var other sync.WaitGroup
	defer other.Wait()
	defer stop.Store(true)
	other.Go(func() {
		for ; !stop.Load(); runtime.Gosched() {
			rounds.Add(1)
		}
	})
	d, fewest := &Driver{holder: holder.New(holder.Config{}, nil)}, int64(math.MaxInt64)
	for range 10 { // the runtime may take the processor away too
		for range conns {
			d.riders.board(&pipe{driver: d, stream: new(transport.Conn)}, true, clock.Now())
		}
		before := rounds.Load()
		d.takeTurn()
		fewest = min(fewest, rounds.Load()-before)
	}
	if fewest > conns/10 {
		t.Errorf("the last of %d connections was written after %d rounds of the scheduler", conns, fewest)
	}
}
