package server

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// This file is the trial of journal/a-nodes-cores.md. ROWLOCK_WORKERS must be the same on every node, and ROWLOCK_CORES is one of
//
//	independent  each worker has its own links and its own poller
//	one-poller   each has its own links, and they share a poller
//	locks        they share the links too: whichever thread reads a request takes the mutex of its shard's worker
var (
	trial           = cmp.Or(os.Getenv("ROWLOCK_CORES"), "independent")
	trialWorkers, _ = strconv.Atoi(cmp.Or(os.Getenv("ROWLOCK_WORKERS"), "1"))
)

func workerOf(shard, workers int) int {
	return (shard + shard/workers + shard/workers/workers) % workers
}

func (s *Server) addrOf(r Route) string {
	if w := workerOf(r.Shard, len(s.workers)); w > 0 && r.Addr != "" && trial != "locks" {
		return fmt.Sprintf("%s#%d", r.Addr, w)
	}
	return r.Addr
}

// A dealer makes all the owners look like one to a link. The lease on each reply is the least that any of them has promised.
// It does not charge lock memory for unread replies, so it is only for measuring.
type dealer struct {
	link    *link
	hands   []*hand
	renewed int64 // on the client's clock

	mu      sync.Mutex
	echo    int64
	serving []*wire.Served
}

// A hand is one owner's side of a link.
type hand struct {
	*dealer
	worker      *worker
	state       *owner.Link
	quiet       bool // its reply is to the dealer
	until, kept int64
}

func (h *hand) Congested() bool { return h.link.Congested() }
func (h *hand) Close()          { h.link.conn.Close() }

func (h *hand) Send(r *wire.Reply) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.until, h.kept = max(h.until, r.Echo+r.LeaseNs), max(h.kept, r.Echo+r.KeptMs*1e6)
	if r.Kind == wire.Kind_WELCOME {
		h.serving = append(h.serving, r.Serving...)
		r.Serving = h.serving
	}
	if h.quiet && r.Kind != wire.Kind_SERVING {
		return
	}
	until, kept := h.until, h.kept
	for _, other := range h.hands {
		until, kept = min(until, other.until), min(kept, other.kept)
	}
	h.echo = max(h.echo, r.Echo)
	r.Echo, r.LeaseNs, r.KeptMs, r.OnlyChanges = h.echo, max(0, until-h.echo), max(0, kept-h.echo)/1e6, true
	if r.Kind == wire.Kind_WELCOME {
		r.OnlyChanges = false
	}
	if h.link.conn.Queue(r) {
		h.worker.dirty = append(h.worker.dirty, h.link)
	}
}

func (l *link) deal(hello []byte) error {
	d := &dealer{link: l}
	for _, w := range l.server.workers {
		h := &hand{dealer: d, worker: w}
		h.state = owner.NewLink(h)
		d.hands = append(d.hands, h)
	}
	l.dealer = d
	if err := d.handle(hello); err != nil {
		return err
	}
	return l.server.workers[0].poller.Each(l.conn, d.handle)
}

func (d *dealer) disconnect() {
	for _, h := range d.hands {
		h.worker.with(func(o *owner.Owner, _ clock.Time) { o.Disconnect(h.state) })
	}
}

func (d *dealer) handle(message []byte) error {
	request, now, dirty := &d.link.request, clock.Now(), []*link{}
	receive := func(h *hand, r *wire.Request, quiet bool) {
		w := h.worker
		if !w.mu.TryLock() {
			now = w.lockSoon()
		}
		w.last = max(w.last, now)
		h.quiet = quiet
		w.owner.NoteIdle(w.poller.Idle(now), w.last)
		w.owner.Receive(h.state, r, w.last)
		h.quiet = false
		dirty = append(dirty, w.dirty...) // one write for the whole batch
		w.dirty = w.dirty[:0]
		w.unlock()
	}
	d.link.heard.Store(int64(now))
	for n, more := 1, true; more; n++ {
		*request = wire.Request{}
		if err := request.UnmarshalVTUnsafe(message); err != nil {
			return refusal("malformed request: " + err.Error())
		}
		own := d.hands[workerOf(int(request.Shard), len(d.hands))]
		if request.Op == wire.Op_HELLO || request.Op == wire.Op_RENEW || request.Sent-d.renewed > int64(20*time.Millisecond) {
			d.renewed = request.Sent
			renewal := &wire.Request{Op: wire.Op_RENEW, Sent: request.Sent, UnheardNs: request.UnheardNs}
			if request.Op == wire.Op_HELLO {
				renewal = request
			}
			for _, h := range d.hands {
				if h != own {
					receive(h, renewal, true)
				}
			}
		}
		if receive(own, request, false); n == maxBatch {
			break
		}
		message, more = d.link.conn.Next()
	}
	for l := range slices.Values(dirty) {
		l.flush()
	}
	return nil
}
