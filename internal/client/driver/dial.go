package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// The holder asks for another attempt every 80 ms until one succeeds, because TCP takes a second to send a lost SYN again.
// But an attempt that reaches the node costs it ten packets, and about a millisecond with TLS. Hundreds of clients that find
// it slow would add to its queue faster than it drains, for ever. So the driver keeps three rules. The first two are waived
// while the client's lease there may still be saved, when every moment counts.
//
//  1. Each attempt that is still under way doubles the wait for the next. Once the node's kernel has accepted one,
//     that wait is at least handshakePatience.
//  2. A connection that was slow to make will be slow to answer. It is given patiencePerHandshake times as long before
//     another is tried, or each would be replaced before the node had read anything from it.
//  3. Once an attempt succeeds the others are given up.
//
// The clients of a process also share a bound on their handshakes (handshakes.go), which is waived likewise.
//
// Even while a lease may be saved, attempts are few if the old connection is sound. Most likely only the node's process is silent,
// and those of hundreds of clients would cost a node that has paused for a second the rest of their leases. But it may be a proxy that
// acknowledges, whose own connection is dead, and which accepts attempts that lead nowhere. So one is made when the longest break would be over,
// and another a little later, since the break may have begun after the request arrived. Then the three rules hold.
//
// A client that cannot ask its kernel whether the connection is sound dials at the holder's pace, as after a break, until an attempt is accepted.
// That shows as much as its kernel could have. It must not wait for that moment first: nothing tells it how long its next dial will take.
const (
	handshakePatience = time.Second           // as long as TCP waits for the answer to a SYN
	connectTimeout    = 3 * handshakePatience // by then TCP has sent it again, and later attempts have begun
	// An attempt that is given up loses its place in the node's queue, so this is long enough for several thousand to go first.
	handshakeTimeout = 10 * time.Second
	// A new connection needs a round trip for its HELLO and one for the requests that go again, while the queue may double.
	patiencePerHandshake = 4
)

var errNeedless = errors.New("another attempt has succeeded")

// attempts knows how the attempts to reach each address stand.
type attempts struct {
	mu     sync.Mutex
	byAddr map[string]*target
}

type target struct {
	pending  map[*attempt]struct{}
	latest   *conn      // the connection in use, if any
	open     int        // connections
	trialEnd clock.Time // until when rule 2 spares the latest of those

	invited    clock.Time // see follow
	relayPause time.Duration
}

// idle reports whether t is as good as new.
func (t *target) idle() bool { return len(t.pending) == 0 && t.open == 0 }

type attempt struct {
	addr     string
	ctx      context.Context
	cancel   context.CancelCauseFunc
	began    clock.Time
	accepted clock.Time // 0 until the node's kernel has answered
}

func (a *attempts) with(addr string, f func(*target)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byAddr == nil {
		a.byAddr = map[string]*target{}
	}
	if a.byAddr[addr] == nil {
		// Nodes may get a new address with every restart.
		maps.DeleteFunc(a.byAddr, func(_ string, t *target) bool { return t.idle() })
		a.byAddr[addr] = &target{pending: map[*attempt]struct{}{}}
	}
	f(a.byAddr[addr])
}

// inQueue reports whether rule 1 or 2 holds back another attempt.
func (a *attempts) inQueue(addr string, now clock.Time) (queued bool) {
	a.with(addr, func(t *target) {
		queued = t.open > 0 && now < t.trialEnd
		oldest, latest := now, clock.Time(0)
		for p := range t.pending {
			oldest, latest = min(oldest, p.began), max(latest, p.began)
			queued = queued || p.accepted != 0 && now.Sub(p.accepted) < handshakePatience
		}
		queued = queued || now.Sub(latest) < latest.Sub(oldest)
	})
	return queued
}

// maySave reports whether another attempt is worth its cost while a lease may be saved. It must be called with the holder.
func (a *attempts) maySave(addr string, lease time.Duration, now clock.Time) bool {
	var c *conn
	a.with(addr, func(t *target) { c = t.latest })
	if c == nil || c.echo == 0 || c.closing.Load() {
		return true
	}
	if path, known := c.stream.Path(); known && c.relay == nil {
		return !c.sound(path) || a.mayHelp(addr, c, now)
	}
	// A shorter lease would be over before the longest break.
	return lease < wire.DefaultLease || a.mayHelpUnseen(addr, c, now)
}

// mayHelpUnseen is mayHelp for a connection of which the kernel says nothing.
func (a *attempts) mayHelpUnseen(addr string, c *conn, now clock.Time) bool {
	accepted := false
	a.with(addr, func(t *target) {
		for p := range t.pending {
			accepted = accepted || p.accepted != 0
		}
	})
	return !accepted || a.mayHelp(addr, c, now)
}

// breakOver is when a break that has silenced c would end at the latest, if it began before the first request that is unanswered.
func (c *conn) breakOver() clock.Time {
	return min(c.asked, c.echo.Add(wire.RenewEvery)).Add(wire.LongestBreak)
}

// mayHelp reports whether another attempt is worth its cost though c, the silent connection, is sound.
func (a *attempts) mayHelp(addr string, c *conn, now clock.Time) bool {
	breakOver := c.breakOver()
	latest, since := clock.Time(0), 0 // of the attempts that are under way: the last to begin, and how many did after breakOver
	a.with(addr, func(t *target) {
		for p := range t.pending {
			latest = max(latest, p.began)
			if p.began >= breakOver {
				since++
			}
		}
	})
	switch {
	case now < breakOver:
		// Over a long route a connection takes too long to make. So attempts begin earlier, in case the way is open already.
		// One would not do: a proxy accepts it even during the break.
		return breakOver.Sub(now) <= patiencePerHandshake*c.roundTrip
	case since >= 2 || now.Sub(breakOver) >= handshakePatience:
		return !a.inQueue(addr, now)
	}
	return since == 0 || now.Sub(latest) >= wire.RenewEvery
}

// A silent link is sent a renewal every wire.RenewEvery, and TCP may delay its acknowledgement.
const ackPatience = wire.RenewEvery + wire.LongAfter

// sound reports whether the node's kernel, or a proxy, has acknowledged all that c has carried, with no loss, since before the node fell silent.
// After a loss, TCP may keep the node's answers back for longer than a lease has left.
func (c *conn) sound(p transport.Path) bool {
	return !p.Stalled && p.Losses <= c.losses && p.Unacknowledged < ackPatience
}

// noteLosses follows replies, and forgets the losses that came before them. It costs a system call, so it is not done for each.
func (c *conn) noteLosses(now clock.Time) {
	if now.Sub(c.lossesAt) >= wire.LongestBreak {
		p, _ := c.stream.Path()
		c.losses, c.lossesAt = p.Losses, now
	}
}

// connect makes one attempt, and if the holder wants the connection, reads it until it ends.
func (d *Driver) connect(own *attempt) {
	defer d.answer.Send()
	addr, began := own.addr, clock.Now()
	stream, err := d.attempt(own)
	if d.config.TLS != nil {
		handshakes.remove(addr)
	}
	if err != nil {
		if err != errNeedless {
			d.withUrgency(func(h *holder.Holder, _ clock.Time) { h.DialFailed(addr, err) })
		}
		return
	}
	c, took := &conn{pipe: &pipe{driver: d, stream: stream}, addr: addr}, clock.Now().Sub(began)
	d.giveRelayAChance(addr, took)
	d.withUrgency(func(h *holder.Holder, now clock.Time) {
		if d.ctx.Err() == nil {
			c.link = h.Connected(addr, c, took, now)
		}
	})
	if c.link == nil {
		stream.Close()
		return
	}
	d.attempts.noteInUse(c, began)
	err = c.read(c.receive)
	d.attempts.noteEnded(c)
	d.withUrgency(func(h *holder.Holder, now clock.Time) { h.Disconnected(c.link, c, err, now) })
}

// noteInUse is for a conn that the holder has taken, and whose making began at that time. noteEnded must follow.
func (a *attempts) noteInUse(c *conn, began clock.Time) {
	now := clock.Now()
	trial := min(patiencePerHandshake*now.Sub(began), handshakeTimeout)
	a.with(c.addr, func(t *target) { t.latest, t.open, t.trialEnd = c, t.open+1, now.Add(trial) })
}

func (a *attempts) noteEnded(c *conn) {
	a.with(c.addr, func(t *target) {
		if t.open--; t.latest == c {
			t.latest = nil
		}
	})
}

// begin returns a new attempt, which counts as under way until it has been made.
func (d *Driver) begin(addr string) *attempt {
	own := &attempt{addr: addr, began: clock.Now()}
	own.ctx, own.cancel = context.WithCancelCause(d.ctx)
	d.attempts.with(addr, func(t *target) { t.pending[own] = struct{}{} })
	return own
}

// attempt is open under rule 3.
func (d *Driver) attempt(own *attempt) (*transport.Conn, error) {
	defer own.cancel(nil)
	ctx, addr := own.ctx, own.addr
	stream, err := d.open(ctx, addr, func() { d.attempts.with(addr, func(*target) { own.accepted = clock.Now() }) })
	d.attempts.with(addr, func(t *target) {
		delete(t.pending, own)
		if err == nil {
			for other := range t.pending {
				other.cancel(errNeedless)
			}
		}
	})
	if err != nil && context.Cause(ctx) == errNeedless {
		return nil, errNeedless
	}
	return stream, err
}

func (d *Driver) open(ctx context.Context, addr string, accepted func()) (*transport.Conn, error) {
	raw, config, err := d.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	accepted()
	greeting, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return transport.Client(greeting, raw, config)
}

// dial returns a new connection, and the TLS to speak on it, which is nil for none.
func (d *Driver) dial(ctx context.Context, addr string) (raw net.Conn, config *tls.Config, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if d.config.Dial != nil {
		raw, err = d.config.Dial(ctx, addr)
	} else {
		// No keep-alives: a link that is in use has its lease, and one that is not should be silent.
		raw, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
	}
	if err != nil || d.config.TLS == nil {
		return raw, nil, err
	}
	if config = d.config.TLS(); config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return raw, config, nil
}
