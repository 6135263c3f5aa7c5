// Package probes gives a grantor's health.Observer its connections and its clock.
//
//  1. A probe is the ping of package streams, on a connection of its own. So it takes turns with the node's clients.
//  2. A connection has one probe under way at most. A second would have TCP repeat a lost packet early, and so hide the loss.
//  3. Probes leave at random times, or they could miss stalls that keep time with them, as those of a CPU quota do.
//  4. The grantor does not blame others for its own stalls.
package probes

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/node/streams"
)

const (
	reviewEvery = health.CalmGap
	// giveUpAfter ends a dial, or a connection that TCP may be backing off from.
	giveUpAfter = 2 * time.Second
	// dialEvery keeps a thousand handshakes out of the way of those for leases. A node that refuses is tried again after giveUpAfter.
	dialEvery = 20 * time.Millisecond
	// ownStall is how late the grantor itself may wake before it distrusts the probes that were under way.
	ownStall = 100 * time.Millisecond
)

// A Target is an incarnation to probe.
type Target struct {
	health.Node
	Owner record.Owner
}

// Config is what Run needs from its node.
type Config struct {
	Server streams.Server
	Dial   streams.Dialer
	// Survey returns the other nodes, and what the other grantors have found.
	Survey func() ([]Target, []record.Finding)
	Report func([]record.Finding)
}

type prober struct {
	Config
	observer health.Observer
	links    map[string]*link // by incarnation
	running  sync.WaitGroup
	dialled  clock.Time
}

// A link is the connection to one Target.
type link struct {
	to       record.Owner
	hangUp   context.CancelFunc
	dialled  clock.Time
	sent     clock.Time // the latest probe
	awaited  bool       // that probe has yet to be noted
	conn     atomic.Pointer[transport.Conn]
	answered atomic.Int64 // a clock.Time, or 0 until that probe is
	ended    atomic.Bool
}

// Run probes until ctx ends.
func Run(ctx context.Context, cfg Config) {
	p := &prober{Config: cfg, links: map[string]*link{}}
	defer cfg.Report(nil)
	defer p.running.Wait()
	var reviewed, awake clock.Time // awake is when its own latest stall ended
	for pause := time.Duration(0); ; {
		due := clock.Now().Add(pause)
		if clock.Sleep(ctx, pause) != nil {
			return
		}
		now, shortest := clock.Now(), health.CalmGap
		if now.Sub(due) > ownStall {
			awake = now
		}
		for _, l := range p.links {
			gap := p.observer.Gap(l.to.Addr)
			p.collect(l, awake, now)
			p.advance(ctx, l, gap, now)
			shortest = min(shortest, gap)
		}
		if now.Sub(reviewed) >= reviewEvery {
			reviewed = now
			p.review(awake, now)
		}
		tick := min(shortest, health.CalmGap/2)
		pause = tick/2 + rand.N(tick)
	}
}

// collect notes the link's probe, if that has been answered or is overdue.
func (p *prober) collect(l *link, awake, now clock.Time) {
	if answered := clock.Time(l.answered.Load()); answered != 0 {
		p.note(l, awake, answered)
	} else if l.awaited && (l.ended.Load() || now.Sub(l.sent) >= giveUpAfter) {
		p.giveUp(l, awake, now)
	}
}

func (p *prober) note(l *link, awake, until clock.Time) {
	if l.awaited && l.sent >= awake {
		p.observer.Note(l.to.Addr, until.Sub(l.sent), until)
	}
	l.awaited = false
}

// giveUp notes only a long silence. A connection that has ended soon after a probe says nothing of how quickly the node answers.
func (p *prober) giveUp(l *link, awake, now clock.Time) {
	if now.Sub(l.sent) > 2*health.CalmGap {
		p.note(l, awake, now)
	}
	l.awaited = false
	l.conn.Store(nil)
	l.hangUp()
}

// forget is for an incarnation that has ended. If it is silent and its connection stands, it was ended for standing still.
// That is a long stall, though the probe may have left too late to see all of it.
func (p *prober) forget(l *link, awake, now clock.Time) {
	if silence := now.Sub(l.sent); l.awaited && l.sent >= awake && !l.ended.Load() && silence > ownStall {
		p.observer.Note(l.to.Addr, max(silence, health.LongStall+ownStall), now)
	}
	l.hangUp()
}

// advance sends the link's next probe, or dials, if that is due.
func (p *prober) advance(ctx context.Context, l *link, gap time.Duration, now clock.Time) {
	switch conn := l.conn.Load(); {
	case conn != nil && l.sent == l.dialled && l.awaited: // its first dial has been answered, which takes longer than a probe
		l.awaited = false
	case conn != nil && !l.awaited && now.Sub(l.sent) >= gap-health.QuickestGap/2:
		l.answered.Store(0)
		l.sent, l.awaited = clock.Now(), true
		streams.Ping(conn)
	case l.ended.Load() && !l.awaited && now.Sub(l.dialled) >= giveUpAfter && now.Sub(p.dialled) >= 0:
		l.dialled, p.dialled = now, max(p.dialled, now.Add(-health.CalmGap)).Add(dialEvery)
		if l.sent == 0 { // the node may stand still from the start. Later dials would count one outage again and again
			l.sent, l.awaited = now, true
		}
		l.hangUp() // or the context of a connection that has ended by itself would stay with its parent
		ctx, l.hangUp = context.WithCancel(ctx)
		l.ended.Store(false)
		p.running.Go(func() { p.listen(ctx, l) })
	}
}

// listen takes in the answers on one connection.
func (p *prober) listen(ctx context.Context, l *link) {
	defer l.ended.Store(true)
	dialling, cancel := context.WithTimeout(ctx, giveUpAfter)
	conn, err := p.Dial(dialling, l.to)
	if cancel(); err != nil {
		return
	}
	defer conn.Free()
	defer context.AfterFunc(ctx, conn.Close)()
	l.conn.Store(conn)
	defer l.conn.Store(nil)
	_ = p.Server.Poll(conn, func([]byte) error { // whatever has ended it, the remedy is another
		l.answered.Store(int64(clock.Now()))
		return nil
	})
}

func (p *prober) review(awake, now clock.Time) {
	targets, others := p.Survey()
	nodes, listed := make([]health.Node, len(targets)), make(map[string]bool, len(targets))
	for i, t := range targets {
		nodes[i], listed[t.Owner.ID] = t.Node, true
		if p.links[t.Owner.ID] == nil {
			l := &link{to: t.Owner, hangUp: func() {}, dialled: now.Add(-giveUpAfter)}
			l.ended.Store(true)
			p.links[t.Owner.ID] = l
		}
	}
	for id, l := range p.links {
		if !listed[id] {
			p.forget(l, awake, now)
			delete(p.links, id)
		}
	}
	p.Report(p.observer.Review(nodes, others, now))
}
