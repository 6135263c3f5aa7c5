package driver

import (
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// To wait for a context and a timer too costs a call about as much as the holder does, and callers that share a context queue for its lock.
// Nearly every call is over long before either could matter. So at a busy driver a caller first sleeps soundly, and hears only the driver.
// That rouses it if the call lasts this long.
const soundSleep = holder.TickEvery

// A call that has less time than this cannot leave it to ticks.
const nearDeadline = 4 * soundSleep

// maySleep is false if there is nothing to save, or a deadline would be met late.
func maySleep(ctx context.Context, timeout time.Duration) bool {
	if deadline, has := ctx.Deadline(); has && time.Until(deadline) < nearDeadline {
		return false
	}
	return timeout >= nearDeadline || timeout <= 0 && ctx.Done() != nil
}

// A sleep is a call's part in that.
type sleep struct {
	sound  bool // until it has finished or been roused
	roused bool
	since  clock.Time
	number uint // among all the sleepers that there have been
}

// sleepThrough reports whether c has finished before its caller was roused. Otherwise it takes the time off the timeout.
func (c *Call) sleepThrough(timeout *time.Duration) bool {
	if <-c.done; c.sleep.roused && *timeout > 0 {
		*timeout = max(*timeout-clock.Now().Sub(c.sleep.since), 1)
	}
	return !c.sleep.roused
}

// sleepers belong to whoever has the turn.
type sleepers struct {
	calls  []*Call // oldest first; nil for those that have finished or been roused
	oldest int     // all before it are nil
	first  uint    // the number of calls[0]
}

func (s *sleepers) any() bool { return s.oldest < len(s.calls) }

func (s *sleepers) add(c *Call, now clock.Time) {
	if c.sleep.sound {
		c.sleep.since, c.sleep.number = now, s.first+uint(len(s.calls))
		s.calls = append(s.calls, c)
	}
}

func (s *sleepers) remove(c *Call) {
	if c.sleep.sound {
		s.calls[c.sleep.number-s.first], c.sleep.sound = nil, false
	}
}

// rouse comes within the turn, so no call can finish first.
func (s *sleepers) rouse(now clock.Time) {
	for ; s.any(); s.oldest++ {
		if c := s.calls[s.oldest]; c != nil {
			if now.Sub(c.sleep.since) < soundSleep {
				break
			}
			s.remove(c)
			c.sleep.roused = true
			c.done <- struct{}{}
		}
	}
	if 2*s.oldest > len(s.calls) {
		s.calls, s.oldest, s.first = slices.Delete(s.calls, 0, s.oldest), 0, s.first+uint(s.oldest)
	}
}
