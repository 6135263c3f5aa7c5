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
)

// The holder asks for another attempt every 80 ms until one succeeds, because TCP takes a second to send a lost SYN again.
// But an attempt that has reached the node costs it a handshake, about a millisecond with TLS. A thousand clients that
// began together would each add to its queue faster than it drains, for ever. So the driver keeps two rules:
//
//  1. While the node has accepted an attempt and has yet to answer it, the next waits for handshakePatience.
//     That does not go for a node at which the client may still have locks, where every moment counts against their lease.
//  2. Once an attempt succeeds the others are given up.
const (
	handshakePatience = time.Second           // as long as TCP waits for the answer to a SYN
	connectTimeout    = 3 * handshakePatience // by then TCP has sent it again, and later attempts have begun
	// An attempt that is given up loses its place in the node's queue, so this is long enough for several thousand to go first.
	handshakeTimeout = 10 * time.Second
)

var errNeedless = errors.New("another attempt has succeeded")

// attempts knows how the attempts to reach each address stand.
type attempts struct {
	mu     sync.Mutex
	byAddr map[string]*target
}

type target struct {
	pending  map[*attempt]struct{}
	open     int        // connections
	hurryEnd clock.Time // until when locks may outlive the last of those
}

// idle reports whether t is as good as new.
func (t *target) idle(now clock.Time) bool {
	return len(t.pending) == 0 && t.open == 0 && now >= t.hurryEnd
}

type attempt struct {
	cancel   context.CancelCauseFunc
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
		now := clock.Now()
		maps.DeleteFunc(a.byAddr, func(_ string, t *target) bool { return t.idle(now) })
		a.byAddr[addr] = &target{pending: map[*attempt]struct{}{}}
	}
	f(a.byAddr[addr])
}

// inQueue reports whether rule 1 holds back another attempt.
func (a *attempts) inQueue(addr string, now clock.Time) (queued bool) {
	a.with(addr, func(t *target) {
		if t.open > 0 || now < t.hurryEnd {
			return
		}
		for p := range t.pending {
			queued = queued || p.accepted != 0 && now.Sub(p.accepted) < handshakePatience
		}
	})
	return queued
}

// connect makes one attempt to reach addr, and if the holder wants the connection, reads it until it ends.
func (d *Driver) connect(addr string) {
	defer d.answer.Send()
	began := time.Now()
	stream, err := d.attempt(addr)
	if err == errNeedless {
		return
	}
	c := &conn{driver: d, stream: stream}
	d.With(func(h *holder.Holder, now clock.Time) {
		if err != nil {
			h.DialFailed(addr, err)
		} else if d.ctx.Err() == nil {
			c.link = h.Connected(addr, c, time.Since(began), now)
		}
	})
	if c.link != nil {
		d.attempts.with(addr, func(t *target) { t.open++ })
		err = c.read()
		d.attempts.with(addr, func(t *target) { t.open, t.hurryEnd = t.open-1, clock.Now().Add(d.config.Lease) })
		d.With(func(h *holder.Holder, now clock.Time) { h.Disconnected(c.link, c, err, now) })
	} else if err == nil {
		stream.Close()
	}
}

// attempt is open under rule 2.
func (d *Driver) attempt(addr string) (*transport.Conn, error) {
	ctx, cancel := context.WithCancelCause(d.ctx)
	defer cancel(nil)
	own := &attempt{cancel: cancel}
	d.attempts.with(addr, func(t *target) { t.pending[own] = struct{}{} })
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

func (d *Driver) open(ctx context.Context, addr string, accepted func()) (_ *transport.Conn, err error) {
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var raw net.Conn
	if d.config.Dial != nil {
		raw, err = d.config.Dial(connecting, addr)
	} else {
		// No keep-alives: a link that is in use has its lease, and one that is not should be silent.
		raw, err = (&net.Dialer{KeepAlive: -1}).DialContext(connecting, "tcp", addr)
	}
	if err != nil {
		return nil, err
	}
	accepted()
	var config *tls.Config
	if d.config.TLS != nil {
		config = d.config.TLS()
	}
	if config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	greeting, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return transport.Client(greeting, raw, config)
}
