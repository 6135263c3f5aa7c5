package holder

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
)

// A transaction that has asked elsewhere needs room in the window too when it comes to a new shard, or an owner of
// tables that are seldom locked first could be buried. It waits at the link's gate, ahead of the backlogs, and not
// for long: others may be waiting for what it holds, and a cycle that its call closes cannot be found meanwhile.
const (
	// When a line has stood for jamAfter at an owner that is behind, newcomers are refused while the oldest has waited gatePatience.
	jamAfter     = 500 * time.Millisecond
	gatePatience = 100 * time.Millisecond
	// The others get one turn in this many, so that they do not starve.
	gateTurns = 4
	// A transaction that has locked this many keys is let straight in. There are few, and each has much to lose.
	heavy = 1000
)

// A gate has the requests that wait for room in a link's window.
type gate struct {
	holders line // of transactions that hold locks elsewhere, or may at any moment
	// The calls that go again on a new connection and are all that their transactions have asked. There can be tens
	// of thousands, standing in queues. They keep their places there, and are on no cycle, so they need not hurry.
	again    line
	turns    int
	standing clock.Time // since when there has been a line of holders, but for gaps that refusals made
	refused  clock.Time // when the last was
}

// A line is oldest first. A place in it can outlive its request, and even its stake, which is reused.
type line []place

type place struct {
	stake *stake
	id    uint64
	since clock.Time
	asked clock.Time // when the request was made: it may have waited for its shard before
}

func (l *line) join(r *request, now clock.Time) {
	r.putOff, r.stake.atGate, *l = true, true, append(*l, place{r.stake, r.id, now, r.since})
}

// oldest returns the request that is next, or nil.
func (l *line) oldest() *request {
	for ; len(*l) > 0; *l = (*l)[1:] {
		if p := (*l)[0]; len(p.stake.requests) > 0 && p.stake.shard.bound {
			if r := p.stake.requests[0]; r.id == p.id && r.putOff {
				return r
			}
		}
	}
	*l = nil
	return nil
}

// stopAtGate reports whether r has to wait there.
func (h *Holder) stopAtGate(r *request) bool {
	st, l := r.stake, r.stake.shard.link
	if st.asked || r.scout != nil || !l.window.full() && !st.requests[0].putOff || !st.txn.stopsFor(st.shard) {
		return false
	}
	g := &l.window.gate
	if g.holders.oldest() == nil && h.now.Sub(g.refused) > jamAfter {
		g.standing = h.now
	}
	g.holders.join(r, h.now)
	h.askForEcho(l)
	return true
}

func (t *Txn) stopsFor(s *shard) bool {
	begun := len(t.calls) > 1 || slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard != s })
	return begun && t.Locked() < heavy && !slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard == s && st.asked })
}

// gateIsJammed reports whether a transaction that has begun is not even to wait.
func (s *shard) gateIsJammed(now clock.Time) bool {
	if !s.bound || now >= s.link.window.strained {
		return false
	}
	g := &s.link.window.gate
	return g.holders.oldest() != nil && now.Sub(g.holders[0].since) > gatePatience && now.Sub(g.standing) > jamAfter
}

// clearGate fails the calls that have waited as long as any may for a shard that is away. If the owner is behind
// they get less, since it will also be slow to find a cycle. Two kinds are sent instead: those that hold nothing,
// which would wait for a shard that is away, and those that lost their time to a broken connection and not to a jam.
func (h *Holder) clearGate(w *window) {
	for r := w.gate.holders.oldest(); r != nil; r = w.gate.holders.oldest() {
		p, st := w.gate.holders[0], r.stake
		strained, stuck := h.now < w.strained, h.now.Sub(p.since) >= jamAfter
		switch {
		case h.now.Sub(p.asked) < giveUpAfter && !(strained && stuck):
			return
		case st.txn.holdsBeside(st.shard) && (strained || stuck):
			h.refuse(r.call, st.shard, st.shard.overload())
		default:
			h.letIn(st)
		}
	}
}

// letThrough sends what waits at the gate, and begins those in backlogs whose time has come, as far as the window has room.
// It stops after one slice. The owner answers at least one request in every few, and the next reply brings the next slice.
func (h *Holder) letThrough(l *Link) {
	l.window.review(&l.roundTrips, h.now)
	for w, left := &l.window, defaultSlice; left > 0 && !w.full() && !l.silent(h.now); w.gate.turns, left = w.gate.turns+1, left-1 {
		r := w.gate.holders.oldest()
		if (r == nil || w.gate.turns%gateTurns == 0) && (h.sendAgain(w) || h.beginNext(w)) {
			continue
		} else if r == nil {
			break
		}
		h.letIn(r.stake)
	}
	h.askForEcho(l)
}

// letIn sends all that a stake has at the gate, in order.
func (h *Holder) letIn(st *stake) {
	if !st.atGate {
		return
	}
	st.atGate = false
	for _, r := range st.requests {
		if r.putOff {
			h.resend(r)
		}
	}
}

func (h *Holder) sendAgain(w *window) bool {
	r := w.gate.again.oldest()
	if r != nil {
		if r.stake.asked { // or it counts itself
			w.sent(h.now)
		}
		h.resend(r)
	}
	return r != nil
}

// noLongerAlone must come before any further call of t.
func (h *Holder) noLongerAlone(t *Txn) {
	if len(t.stakes) == 0 || len(t.stakes[0].requests) == 0 {
		return
	}
	r := t.stakes[0].requests[0]
	hurry := r.alone && r.putOff && r.stake.shard.bound
	if r.alone = false; hurry {
		h.resend(r)
	}
}

func (s *shard) overload() error {
	if s.link.overload == nil {
		s.link.overload = fmt.Errorf("%w: the node at %s is overloaded", ErrUnavailable, s.link.addr)
	}
	return s.link.overload
}
