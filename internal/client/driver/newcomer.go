package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"rowlock/internal/clock"
)

// A newcomer is an admission.Caller. Its goroutine sleeps on until the call has finished, so the lobby costs it no wake-up.
type newcomer struct {
	driver *Driver
	call   *Call
	lateAt clock.Time // 0 for never
}

func (d *Driver) newcomer(c *Call, timeout time.Duration) *newcomer {
	n, now, deadline := &newcomer{driver: d, call: c}, clock.Now(), c.Deadline
	if timeout > 0 {
		timesOut := now.Add(min(timeout, farAhead))
		deadline = min(cmp.Or(deadline, timesOut), timesOut)
	}
	if deadline != 0 {
		n.lateAt = now.Add(deadline.Sub(now) / 8 * 7)
	}
	return n
}

func (n *newcomer) IsLate() bool { return n.lateAt != 0 && clock.Now() >= n.lateAt }

// LetIn is submitInCompany for a goroutine that may not take the turn: it has a mutex, and perhaps another driver's turn.
func (n *newcomer) LetIn() {
	if d := n.driver; d.gather(n.call) && !d.prolongTurn() {
		go d.takeTurn()
	}
}

// GiveWay is for a caller that has been refused. Such callers can fill the run queues, where the admitted ones would wait
// behind them at every step. So every few of them read the replies, whose callers then run next on that core.
func (d *Driver) GiveWay() {
	const helpsOneIn, yieldsOneIn = 8, 256
	n := rand.N(yieldsOneIn)
	if n%helpsOneIn == 0 {
		d.refusing.Store(true)
		d.help()
	}
	if n == 0 {
		runtime.Gosched() // or one that tries again at once would keep its core from those whom it has woken
	}
}

// Sleep waits for so long, or until it is woken, the driver closes or ctx ends, and returns the error of ctx.
// Very many refused callers may sleep at once, so a caller whose deadline comes first gets no timer.
func (d *Driver) Sleep(ctx context.Context, pause time.Duration, wake <-chan struct{}) error {
	var over <-chan time.Time
	if deadline, has := ctx.Deadline(); !has || time.Until(deadline) > pause {
		over = time.After(pause)
	}
	select {
	case <-over:
	case <-wake:
	case <-ctx.Done():
	case <-d.ctx.Done():
	}
	return ctx.Err()
}

// joinLobby has a few of a burst's callers read the replies, for the same reason.
func (d *Driver) joinLobby(c *Call, timeout time.Duration) {
	const helpsOneIn = 16
	if c.Entry.Join(d.newcomer(c, timeout)); rand.N(helpsOneIn) == 0 {
		d.help()
	}
}

func (d *Driver) help() {
	if d.turns.Load() > 0 { // it would sleep until that turn's end and then queue for a core, while nobody else could read
		return
	}
	if d.readers != nil {
		d.readers.Help()
	}
	if d.inbox.Load() != nil {
		d.takeTurn()
	}
}
