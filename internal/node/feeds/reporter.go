package feeds

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/notify"
)

// An Owner is server.Server.
type Owner interface {
	Each(func(*owner.Owner, clock.Time))
}

// A Reporter is an owner's end of all its feeds. The zero value is ready.
type Reporter struct {
	// LeaseHeard returns when a searcher last spoke on its lease link. It may be nil.
	LeaseHeard func(searcher string) clock.Time

	mu    sync.Mutex
	feeds []*outgoing // by the searcher's address
	first *outgoing
}

type outgoing struct {
	searcher string
	owner    Owner
	feed     *owner.Feed
	link     Link
	wake     notify.Signal
	ping     atomic.Bool // one is to be sent
	reported atomic.Bool // something since the last ping
	pong     notify.Signal
	late     bool // under the Reporter's mutex
}

// Serve reports to the searcher at the given address, until the link fails or ctx ends.
func (r *Reporter) Serve(ctx context.Context, o Owner, searcher string, link Link) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { link.Close() })
	f := &outgoing{searcher: searcher, owner: o, link: link, wake: notify.New(), pong: notify.New()}
	o.Each(func(o *owner.Owner, now clock.Time) { f.feed = o.OpenFeed(f.wake.Send, now) })
	r.change(func() {
		i, _ := slices.BinarySearchFunc(r.feeds, f, func(a, b *outgoing) int { return cmp.Compare(a.searcher, b.searcher) })
		r.feeds = slices.Insert(r.feeds, i, f) // ahead of an earlier link from there, which is closed or will time out
	})

	var tasks sync.WaitGroup
	tasks.Go(func() { f.write(ctx); hangUp() })
	tasks.Go(func() { r.watch(ctx, f) })
	f.read()
	hangUp()
	tasks.Wait()

	r.change(func() { r.feeds = slices.DeleteFunc(r.feeds, func(g *outgoing) bool { return g == f }) })
	o.Each(func(_ *owner.Owner, now clock.Time) { f.feed.Close(now) })
}

// change applies rule 2 after a change to the feeds.
func (r *Reporter) change(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if change(); len(r.feeds) == 0 {
		r.first = nil
		return
	}
	if f := r.feeds[max(0, slices.IndexFunc(r.feeds, func(f *outgoing) bool { return !f.late }))]; f != r.first {
		r.first = f
		f.owner.Each(func(_ *owner.Owner, now clock.Time) { f.feed.SetFirst(now) })
	}
}

// watch pings the searcher. It does not write itself, since a write to one that is paused can block.
// The pings go on without pongs, so that a searcher that was paused finds the owner alive.
func (r *Reporter) watch(ctx context.Context, f *outgoing) {
	tick, late := time.NewTimer(pingEvery), time.NewTimer(time.Hour)
	defer tick.Stop()
	defer late.Stop()
	for pinged := clock.Now(); ; {
		select {
		case <-tick.C:
			if now := clock.Now(); f.reported.Swap(false) || now.Sub(pinged) >= idlePingEvery || !r.mayIdle(f, now) {
				pinged = now
				f.ping.Store(true)
				f.wake.Send()
				late.Reset(lateAfter)
			}
			tick.Reset(clock.ToBeat(pingEvery))
		case <-late.C:
			r.change(func() { f.late = true })
		case <-f.pong:
			late.Stop()
			r.change(func() { f.late = false })
		case <-ctx.Done():
			return
		}
	}
}

// mayIdle is the owner's half of rule 5.
func (r *Reporter) mayIdle(f *outgoing, now clock.Time) bool {
	if r.LeaseHeard == nil || now.Sub(r.LeaseHeard(f.searcher)) > vouchesFor {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.feeds) >= severalSearchers && !f.late
}

func (f *outgoing) read() {
	for order := new(wire.Order); f.link.Receive(order) == nil; order = new(wire.Order) {
		if order.Step == wire.Order_PONG {
			f.pong.Send()
		} else {
			f.owner.Each(func(_ *owner.Owner, now clock.Time) { f.feed.Receive(order, now) })
		}
	}
}

func (f *outgoing) write(ctx context.Context) {
	for {
		for report := f.next(); report != nil; report = f.next() {
			if f.link.Queue(report) != nil {
				return
			}
		}
		if f.link.Flush() != nil {
			return
		}
		select {
		case <-f.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (f *outgoing) next() *wire.Report {
	if f.ping.Swap(false) {
		return &wire.Report{Ping: true}
	}
	report := f.feed.Next(clock.Now())
	if report != nil {
		f.reported.Store(true)
	}
	return report
}
