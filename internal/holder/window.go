package holder

import (
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/wire"
)

// An owner that is sent more than it can read would fall further and further behind, until the renewals
// and releases in its queue came too late. So new transactions wait here instead, where they hold nothing,
// and when that wait grows long they are refused. Those that have begun are never held back.
const (
	windowSize  = 512
	refuseAfter = 500 * time.Millisecond
	// A burst is not an overload, so nobody is refused until the queue has stood this long.
	burstPatience = 2 * time.Second
)

// A window bounds the first calls that a node has not read yet. Any reply says how far it has read, by its echo.
// Other requests are not counted, or enough of them could keep the window shut for good.
type window struct {
	before, after int        // sent up to mark, and since
	mark, latest  clock.Time // when they were
	asked, heard  clock.Time
	waiting       []*request
	queuing       clock.Time // since when that has not been empty
}

func (w *window) open() bool { return w.before+w.after < windowSize }

func (w *window) sent(now clock.Time) { w.after, w.latest = w.after+1, now }

func (w *window) echoed(echo, now clock.Time) {
	if w.heard = now; echo >= w.asked {
		w.asked = 0
	}
	if echo >= w.latest {
		w.before, w.after = 0, 0
	} else if echo >= w.mark {
		w.before, w.after, w.mark = w.after, 0, w.latest
	}
}

// holdBack reports whether r, whose shard is bound, has been put aside to be sent later.
func (h *Holder) holdBack(r *request) bool {
	st, l := r.stake, r.stake.shard.link
	switch w := &l.window; {
	case st.asked || len(st.txn.stakes) > 1:
		return false
	case len(w.waiting) > 0:
	case w.open():
		w.sent(h.now)
		return false
	default:
		w.queuing = h.now
	}
	r.since, st.heldBack, l.window.waiting = h.now, true, append(l.window.waiting, r)
	h.askForEcho(l)
	return true
}

// askForEcho is needed because calls that stand in a queue get no reply. One request for it is out at a time.
func (h *Holder) askForEcho(l *Link) {
	if w := &l.window; len(w.waiting) > 0 && w.asked == 0 {
		w.asked = h.now
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}

// letThrough sends what there is room for now.
func (h *Holder) letThrough(l *Link) {
	w := &l.window
	for len(w.waiting) > 0 && w.open() {
		r := w.waiting[0]
		w.waiting[0], w.waiting = nil, w.waiting[1:]
		// It may have been withdrawn since, or its shard may have moved.
		if s := r.stake.shard; !r.sent && r.stake.txn.request(r.id) == r && s.bound && s.link == l {
			w.sent(h.now)
			h.sendRequest(r)
		}
	}
	h.askForEcho(l)
}

// overloaded refuses a new transaction only for a node that is alive: one that is not, it waits for.
func (h *Holder) overloaded(t *Txn, s *shard) error {
	if len(t.stakes) > 0 || !s.bound {
		return nil
	}
	w := &s.link.window
	if len(w.waiting) == 0 || w.heard.Sub(w.waiting[0].since) < refuseAfter ||
		w.heard.Sub(w.queuing) < burstPatience || h.now.Sub(w.heard) > silentAfter {
		return nil
	}
	return fmt.Errorf("%w: the owner of shard %d, at %s, is overloaded", ErrUnavailable, s.number, s.link.addr)
}
