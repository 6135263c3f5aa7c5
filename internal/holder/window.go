package holder

import (
	"cmp"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/wire"
)

// An owner that is sent more than it can read would fall further and further behind, until the renewals
// and releases in its queue came too late. So new transactions wait here instead, where they hold nothing,
// and when that wait grows long they are refused. Those that have begun are never held back.
const (
	// A full window doubles while the node keeps up and halves while it does not. A fixed one is either too big for
	// a node with 200 clients, or too small for one busy client whose round trip has grown for reasons of its own.
	firstWindow              = 2048
	leastWindow, mostWindow  = 128, 32768
	keepingUp, fallingBehind = 100 * time.Millisecond, 250 * time.Millisecond

	refuseAfter = 500 * time.Millisecond
	// A burst is not an overload, so nobody is refused until a backlog has stood this long.
	burstPatience = 2 * time.Second
)

// A window bounds the first calls that a node has not read yet. Any reply says how far it has read, by its echo.
// Other requests are not counted, or enough of them could keep the window shut for good.
type window struct {
	before, after firstCalls // sent up to mark, and since
	mark, latest  clock.Time // when they were
	size          int
	asked, heard  clock.Time
	backlogs      []*shard // those that have one, in the order of their turns
}

type firstCalls struct {
	all  int
	late int // those that came from a backlog
}

// A backlog is the first calls that wait to be sent to one shard.
type backlog struct {
	requests []*request
	since    clock.Time
}

func (w *window) unread() int { return w.before.all + w.after.all }

func (w *window) sent(now clock.Time) { w.after.all, w.latest = w.after.all+1, now }

func (w *window) limit() int { return cmp.Or(w.size, firstWindow) }

func (w *window) echoed(echo, now clock.Time) {
	if w.heard = now; echo >= w.asked {
		w.asked = 0
	}
	if echo < w.mark {
		return
	}
	switch lag := now.Sub(echo); {
	case len(w.backlogs) == 0 || w.before.all == 0:
	case lag < keepingUp:
		w.size = min(2*w.limit(), mostWindow)
	case lag > fallingBehind:
		w.size = max(w.limit()/2, leastWindow)
	}
	w.before, w.after, w.mark = w.after, firstCalls{}, w.latest
	if echo >= w.latest {
		w.before = firstCalls{}
	}
}

// holdBack reports whether r, whose shard is bound, has been put aside to be sent later.
func (h *Holder) holdBack(r *request) bool {
	st, s := r.stake, r.stake.shard
	switch w := &s.link.window; {
	case st.asked || len(st.txn.stakes) > 1:
		return false
	case len(s.backlog.requests) > 0:
	case w.unread() < w.limit():
		w.sent(h.now)
		return false
	default:
		s.backlog.since, w.backlogs = h.now, append(w.backlogs, s)
	}
	r.since, st.heldBack, s.backlog.requests = h.now, true, append(s.backlog.requests, r)
	h.askForEcho(s.link)
	return true
}

// askForEcho is needed because calls that stand in a queue get no reply. One request for it is out at a time.
func (h *Holder) askForEcho(l *Link) {
	if w := &l.window; len(w.backlogs) > 0 && w.asked == 0 {
		w.asked = h.now
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}

// letThrough sends what there is room for now. Backlogs get half the window: after a failover one shard has one,
// and the others should not notice. Nor can those keep it shut, for if they fill the window they come to have one too.
func (h *Holder) letThrough(l *Link) {
	w := &l.window
	for len(w.backlogs) > 0 && w.before.late+w.after.late < w.limit()/2 && w.unread() < w.limit() {
		s := w.backlogs[0]
		r := s.backlog.requests[0]
		s.backlog.requests[0], s.backlog.requests = nil, s.backlog.requests[1:]
		if w.backlogs = w.backlogs[1:]; len(s.backlog.requests) > 0 {
			w.backlogs = append(w.backlogs, s)
		}
		if !r.sent && r.stake.txn.request(r.id) == r { // else it has been withdrawn
			w.sent(h.now)
			w.after.late++
			h.sendRequest(r)
		}
	}
	h.askForEcho(l)
}

// overloaded refuses a new transaction only for a node that is alive: one that is not, it waits for.
func (h *Holder) overloaded(t *Txn, s *shard) error {
	if len(t.stakes) > 0 || len(s.backlog.requests) == 0 {
		return nil
	}
	heard := s.link.window.heard
	if heard.Sub(s.backlog.requests[0].since) < refuseAfter || heard.Sub(s.backlog.since) < burstPatience || h.now.Sub(heard) > silentAfter {
		return nil
	}
	return fmt.Errorf("%w: the owner of shard %d, at %s, is overloaded", ErrUnavailable, s.number, s.link.addr)
}
