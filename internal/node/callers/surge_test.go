package callers

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/suite"
)

// beginners come on a connection that is behind, at a node with room for 1,000 of them.
type beginners struct {
	conn              *webConn
	waited            atomic.Int64 // the time.Duration before each has its turn
	admitted, refused atomic.Int64
}

func newBeginners(t *testing.T) *beginners {
	b := &beginners{conn: newBench(16_000*requestCost, 1<<20).connectHTTP2(t)}
	b.waited.Store(int64(lateAfter))
	b.conn.account.pool.spooled.Store(surgeBytes)
	return b
}

func (b *beginners) come(t *testing.T, count int, gap time.Duration) {
	for range count {
		go func() {
			request := b.conn.account.request(requestCost)
			defer request.Free()
			b.conn.account.caller.line.noteTurn(clock.Now() - clock.Time(b.waited.Load()))
			if err := errors.Join(request.Reserve(), request.AwaitAdmission(t.Context())); err == nil {
				b.admitted.Add(1)
			} else if errors.Is(err, ErrSurge) {
				b.refused.Add(1)
			}
		}()
		time.Sleep(gap)
	}
}

func (b *beginners) catchUp() {
	b.waited.Store(0)
	time.Sleep(time.Second)
}

func TestABurstOfBeginsWaitsForItsConnectionAndNoneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBeginners(t)
		if b.come(t, 900, 100*time.Microsecond); b.admitted.Load() > 900/admitEvery {
			t.Errorf("%d were admitted on a connection that is behind", b.admitted.Load())
		}
		b.come(t, 4100, 100*time.Microsecond)
		if b.catchUp(); b.admitted.Load() != 5000 {
			t.Errorf("%d of 5,000 were admitted", b.admitted.Load())
		}
	})
}

func TestNoBeginIsRefusedOnAConnectionThatStaysALittleBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBeginners(t)
		b.conn.account.pool.spooled.Store(surgeBytes / 2)
		b.come(t, 5000, time.Millisecond)
		if b.catchUp(); b.admitted.Load() != 5000 {
			t.Errorf("%d of 5,000 were admitted", b.admitted.Load())
		}
	})
}

func TestASurgeOfBeginsIsMostlyRefusedAndLeavesNoPile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBeginners(t)
		b.come(t, 5000, time.Millisecond)
		admitted, refused := b.admitted.Load(), b.refused.Load()
		if pile := 5000 - admitted - refused; pile > surgeRoom || admitted < 200 || admitted > 500 {
			t.Errorf("%d were admitted, %d refused, and %d wait", admitted, refused, pile)
		}
		b.catchUp()
		if b.come(t, 1000, time.Millisecond); b.admitted.Load() != 6000-refused {
			t.Errorf("after the surge, %d more were not admitted", 6000-refused-b.admitted.Load())
		}
	})
}

func TestASurgeOfBeginsInHTTP1IsHeldBack(t *testing.T) {
	suite.KnownIssue(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBeginners(t)
		b.conn.account.http2.Store(false)
		if b.come(t, 5000, time.Millisecond); b.admitted.Load() > 500 {
			t.Errorf("%d of 5,000 were admitted while the node was behind", b.admitted.Load())
		}
		b.catchUp()
	})
}
