package holder

import (
	"fmt"
	"time"

	"rowlock/internal/clock"
)

// A transaction that holds locks elsewhere needs room in the window too when it comes to a new shard, or an owner of
// tables that are seldom locked first could be buried. It waits at the link's gate, ahead of the backlogs, and not
// for long: others may be waiting for what it holds, and a cycle that its call closes cannot be found meanwhile.
const (
	// Once the oldest has waited this long for an owner that is behind, newcomers are refused.
	gatePatience = 100 * time.Millisecond
	// Backlogs get one turn in this many, so that they do not starve.
	gateTurns = 4
	// A transaction that has locked this many keys is let straight in. There are few, and each has much to lose.
	heavy = 1000
)

type gate struct {
	line  []atGate // oldest first
	turns int
}

// An atGate can outlive its request, and even its stake, which is reused.
type atGate struct {
	stake *stake
	id    uint64
	since clock.Time
}

// oldest returns the request that is next, or nil.
func (g *gate) oldest() *request {
	for ; len(g.line) > 0; g.line = g.line[1:] {
		if a := g.line[0]; !a.stake.asked && len(a.stake.requests) > 0 && a.stake.requests[0].id == a.id && a.stake.shard.bound {
			return a.stake.requests[0]
		}
	}
	g.line = nil
	return nil
}

// stopAtGate reports whether r, the first request of its stake, has to wait or has been refused.
func (h *Holder) stopAtGate(r *request) bool {
	st, l := r.stake, r.stake.shard.link
	w := &l.window
	if !w.full() || len(st.requests) > 1 || st.txn.Locked() >= heavy || !st.txn.holdsBeside(st.shard) {
		return false
	}
	w.gate.line = append(w.gate.line, atGate{st, r.id, h.now})
	h.askForEcho(l)
	return true
}

// gateIsJammed reports whether a transaction that holds locks elsewhere is not even to wait.
func (s *shard) gateIsJammed(now clock.Time) bool {
	if !s.bound || now >= s.link.window.strained {
		return false
	}
	g := &s.link.window.gate
	return g.oldest() != nil && now.Sub(g.line[0].since) > gatePatience
}

// clearGate fails the calls that have waited there as long as any may for a shard that is away.
func (h *Holder) clearGate(l *Link) {
	for r := l.window.gate.oldest(); r != nil && h.now.Sub(r.since) >= giveUpAfter; r = l.window.gate.oldest() {
		h.abandon(r.call, r.stake.shard.overload())
	}
}

func (s *shard) overload() error {
	if s.link.overload == nil {
		s.link.overload = fmt.Errorf("%w: the node at %s is overloaded", ErrUnavailable, s.link.addr)
	}
	return s.link.overload
}
