package holder

import (
	"math"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Credit decides which calls may begin, and much is exempt from it: withdrawals, releases, probes, a holder's further calls.
// The window bounds all that an owner has yet to read. What does not fit waits in the client, and renewals pass it.
// So a renewal never waits behind more than a window, whatever the client's transactions do. To every other rule,
// a request that waits here has been sent: each transaction's requests keep their order, but for what waiting.go lets pass.
type window struct {
	unread []unread   // oldest first
	used   int        // the sum of their sizes
	asked  clock.Time // when the last renewal left

	waiting  waitingRoom
	spending int // how many of those will spend credit

	searches      int // the probes among all these, other than confirmations
	askedForSweep clock.Time
}

type unread struct {
	sent   clock.Time
	size   int
	search bool
}

const (
	// The window is so much wider than the link's credit. An owner that is starved of CPU reads that in a fifth of a second,
	// and it is many times what an owner reads without replying.
	windowMargin = 1024
	// A request has a size of 1, and 1 more for so many bytes of keys and for each piggyback.
	bytesPerSize = 128
)

func (l *Link) windowIsFull() bool { return l.window.used >= windowMargin+l.credit.limit }

// send keeps the order of each transaction's requests, as far as that matters.
func (h *Holder) send(l *Link, r *wire.Request) {
	// In order too: more probes would only make the line longer.
	l.credit.giveProbeCredit(r)
	w := &l.window
	if isSearch(r) {
		w.searches++
	}
	if w.waiting.empty() && !l.windowIsFull() {
		h.write(l, r)
		return
	}
	encoded, _ := r.MarshalVT() // it never fails
	w.waiting.push(waiter{txn: r.Txn, request: encoded, op: r.Op, spends: r.SpendsCredit(), search: isSearch(r), hurried: h.hurrying})
	r.Keys = nil
	if r.SpendsCredit() {
		w.spending++
	}
	h.askForRoom(l)
}

// sendAhead is for a RENEW on which the lease depends.
func (h *Holder) sendAhead(l *Link, r *wire.Request) {
	if l.window.waiting.empty() {
		l.credit.giveProbeCredit(r)
	}
	h.write(l, r)
	l.window.asked = l.sent
}

// askForRoom makes sure that a reply will come. Calls that wait get none, and a few large ones fill the window.
func (h *Holder) askForRoom(l *Link) {
	if !l.window.waiting.empty() && l.window.asked <= l.echo {
		h.sendAhead(l, h.newRequest(wire.Op_RENEW))
	}
}

// markResent follows the requests that have gone again to s. The answer to this one shows that the owner has read them all.
func (h *Holder) markResent(s *shard) {
	if w := &s.link.window; !w.waiting.empty() {
		s.resent = math.MaxInt64
		w.waiting.push(waiter{resent: s})
		return
	}
	h.sendAhead(s.link, h.newRequest(wire.Op_RENEW))
	s.resent = s.link.sent
}

func isSearch(r *wire.Request) bool { return r.Op == wire.Op_PROBE && r.Probe.GetConfirmation() == nil }

func (w *window) fill(r *wire.Request) {
	size := 1 + len(r.Keys)/bytesPerSize
	for range wire.Piggybacks(r.Also) {
		size++
	}
	w.unread, w.used = append(w.unread, unread{clock.Time(r.Sent), size, isSearch(r)}), w.used+size
}

// empty takes out what the owner has read.
func (w *window) empty(echo clock.Time) {
	read := 0
	for ; read < len(w.unread) && w.unread[read].sent <= echo; read++ {
		w.used -= w.unread[read].size
		if w.unread[read].search {
			w.searches--
		}
	}
	if read == len(w.unread) {
		w.unread = w.unread[:0]
	} else {
		w.unread = w.unread[read:]
	}
}

// discard follows when a request that has waited is not to leave.
func (l *Link) discard(r waiter) {
	if r.search {
		l.window.searches--
	}
	l.credit.probesLeft = 0 // it may have carried credit for probes, so the next request does
}

// slideWindow follows a reply, and sends as many of the waiting requests as fit.
func (h *Holder) slideWindow(l *Link) {
	w := &l.window
	w.empty(l.echo)
	for !w.waiting.empty() && !l.windowIsFull() {
		next, void := w.waiting.pop()
		if next.spends {
			w.spending--
		}
		if void {
			l.discard(next)
		} else if s := next.resent; s == nil {
			r := h.newRequest(0)
			_ = r.UnmarshalVTUnsafe(next.request) // send has encoded it
			if r.ProbeCredit < l.credit.probeLimit {
				r.ProbeCredit = 0 // a later grant has passed this one, which would take it back
			}
			r.KeptBack = true
			h.write(l, r)
		} else if s.bound && s.link == l {
			h.sendAhead(l, h.newRequest(wire.Op_RENEW))
			s.resent = l.sent
		}
	}
	h.askForRoom(l)
}
