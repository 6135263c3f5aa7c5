package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// probing caps what a client spends on probes, so that they cannot bury its renewals.
type probing struct {
	relaying deadlock.Allowance // for fresh starts, and all that is passed on
	rounds   deadlock.Allowance // for periodic starts
	nudged   []*Txn             // those whose periodic start waits its turn
	lag      time.Duration      // of the last reply
	crowded  clock.Time         // when an owner was last told that some had to give way
	late     time.Duration      // by how much ticks have lately been overdue
	ticking  bool               // the next one is due in TickEvery
}

// noteTick learns whether the client is starved of CPU. Its replies may not show that: while it does not run, it sends nothing to echo.
func (p *probing) noteTick(gap time.Duration) {
	if p.ticking {
		p.late += (min(max(gap-TickEvery, 0), 2*TickEvery) - p.late) / 8
	} else {
		p.late = 0
	}
}

// Ticks that are later than usualLate show a starved client, and replies later than buried that probes are piling up there.
const usualLate, buried = 2 * time.Millisecond, 50 * time.Millisecond

// surcharge is what a starved client pays for the messages that a search of its own will bring back to it.
func (p *probing) surcharge() time.Duration { return max(p.late-usualLate, 0) / 2 }

func (p *probing) pay(probe *wire.Probe, payer *deadlock.Allowance, now clock.Time) {
	if payer.Spend(deadlock.CostWhenBehind(max(p.lag, p.late)), now); probe.Confirmation != nil {
		return
	}
	// In a tangle, each comes back many times over.
	if p.lag > buried {
		payer.Spend(p.surcharge(), now)
	}
	// A long chain keeps thousands of periodic ones going, and the grants that would end it queue behind them.
	if !probe.Fresh && p.rounds.Allows(now.Add(longestLine)) {
		p.rounds.Spend(p.surcharge(), now)
	}
}

// waitingAt reports whether the transaction may be standing in a queue of the stake's shard.
func (st *stake) waitingAt() bool { return slices.ContainsFunc(st.requests, (*request).waits) }

// member returns t as probes know it, or nil if it is not waiting and so is on no cycle.
func (h *Holder) member(t *Txn) *wire.Member {
	if !slices.ContainsFunc(t.stakes, (*stake).waitingAt) {
		return nil
	}
	if t.tracker == nil {
		t.tracker = new(deadlock.Tracker)
	}
	return &wire.Member{Id: &wire.TxnID{Client: h.id, Seq: t.Seq}, Priority: t.Priority, Locked: h.weight(t), Born: t.Born}
}

func (h *Holder) startProbe(t *Txn, fresh bool) {
	switch self := h.member(t); {
	case self == nil:
	case !fresh:
		if !t.inLine {
			t.inLine, h.probing.nudged = true, append(h.probing.nudged, t)
		}
		h.startRounds(0)
	case h.admits(t, &wire.Probe{}):
		h.sendProbe(t, t.tracker.Start(self, true, h.now), &h.probing.relaying)
	}
}

// startRounds starts what is allowed, and at least so many, lest others' probes use it all up for good.
func (h *Holder) startRounds(least int) {
	for p := &h.probing; len(p.nudged) > 0 && (least > 0 || p.rounds.Allows(h.now)); least-- {
		t := p.nudged[0]
		t.inLine, p.nudged[0], p.nudged = false, nil, p.nudged[1:]
		if self := h.member(t); self != nil {
			h.sendProbe(t, t.tracker.Start(self, false, h.now), &p.rounds)
			if time.Duration(len(p.nudged))*(deadlock.MessageCost+p.surcharge()) > longestLine {
				h.complain(t)
			}
		}
	}
}

// Periodic starts that must wait for longer than this call for a sweep.
const longestLine = time.Second / 4

func (h *Holder) admits(t *Txn, p *wire.Probe) bool {
	admitted := h.probing.relaying.Admits(p, h.now)
	if !admitted {
		h.complain(t)
	}
	return admitted
}

// complain has the owners where t waits ask for a sweep. They cannot see that the client is short of time.
func (h *Holder) complain(t *Txn) {
	if h.now.Sub(h.probing.crowded) >= deadlock.SweepGap {
		h.probing.crowded = h.now
		h.sendProbe(t, &wire.Probe{Crowded: true}, &h.probing.relaying)
	}
}

func (h *Holder) relayProbe(t *Txn, p *wire.Probe) {
	self := h.member(t)
	if self == nil || p == nil || !h.admits(t, p) {
		return
	}
	// The owner has confirmed this call, but a withdrawal may be on its way there.
	if r := t.request(p.Hop.GetCall()); p.Confirmation != nil && (r == nil || !r.waits()) {
		return
	}
	h.sendProbe(t, t.tracker.Receive(self, p, h.now), &h.probing.relaying)
}

func (h *Holder) sendProbe(t *Txn, p *wire.Probe, payer *deadlock.Allowance) {
	if t.tracker.Owed() {
		h.watch(t)
	}
	if p == nil {
		return
	}
	for _, st := range t.stakes {
		if p.Confirmation == nil && st.waitingAt() || p.Confirmation != nil && st.shard.number == p.Hop.GetShard() {
			out := h.newRequest(wire.Op_PROBE)
			out.Probe = p
			h.probing.pay(p, payer, h.now)
			h.sendFor(st, out)
		}
	}
}

// answerTime is how long a call may be out before it is taken for one that waits. An overloaded owner gets longer,
// or it would be sent forks and probes for every call that it has not come to yet.
func (s *shard) answerTime() time.Duration {
	if s.bound && s.link.overloaded {
		return wire.LongAfter
	}
	return TickEvery / 2
}

// tendWaits looks after a transaction that owes a probe, or that has several calls out. Such a one can close
// a cycle with no new wait, by gaining a lock. Calls that are merely on their way cost no message.
func (h *Holder) tendWaits(t *Txn) {
	var old, young, unheard int
	for _, st := range t.stakes {
		for _, r := range st.tellingWaits() {
			switch {
			case r == nil:
			case h.now.Sub(r.since) < st.shard.answerTime():
				young++
			case st.shard.bound && st.shard.link.silent(h.now):
				unheard++
			default:
				old++
			}
		}
	}
	// A silent link explains why a call has no answer. Unless another call waits, the transaction is looked at again when that ends.
	if old > 0 {
		old += unheard
	} else {
		young += unheard
	}
	if old > 1 || old > 0 && (t.changed || t.forked != 0) {
		h.fork(t)
	}
	if old > 0 && t.changed || t.tracker != nil && t.tracker.Owed() {
		h.startProbe(t, true)
	}
	if t.changed = t.changed && young > 0; young > 0 && (t.changed || old+young > 1) {
		h.watch(t)
	}
}

// tellingWaits returns the two oldest requests that may be waiting and the latest, or nil for each that there is not.
// That is enough to tell whether none, one or several have waited for long, and whether any has not.
func (st *stake) tellingWaits() (waits [3]*request) {
	rest := st.requests
	for n := 0; n < 2 && len(rest) > 0; rest = rest[1:] {
		if rest[0].waits() {
			waits[n], n = rest[0], n+1
		}
	}
	for i := len(rest) - 1; i >= 0 && waits[2] == nil; i-- {
		if rest[i].waits() {
			waits[2] = rest[i]
		}
	}
	return waits
}

// owesFork reports whether a call has begun to wait here since the last FORK. Nobody queues behind a scout, so that needs none.
func (st *stake) owesFork() bool {
	for i := len(st.requests) - 1; i >= 0 && st.requests[i].id > st.forkedUpTo; i-- {
		if r := st.requests[i]; r.waits() && r.scout == nil {
			return true
		}
	}
	return false
}

// owesWeight reports whether the transaction waits here, and the owner may know it by a lesser weight.
func (st *stake) owesWeight(weight int64) bool {
	oldest := st.tellingWaits()[0]
	return oldest != nil && max(oldest.locked, st.forkedWeight) < weight
}

// fork tells owners that the transaction has other calls, since those who queue behind it may be waiting for what it
// awaits elsewhere, and what it weighs now. A weight that keeps changing is sent once a tick.
func (h *Holder) fork(t *Txn) {
	weight, soon := h.weight(t), h.now.Sub(t.forked) < TickEvery/2
	scoutsToo := t.reweighsScouts(h.now)
	for _, st := range t.stakes {
		switch {
		case len(t.calls) > 1 && st.owesFork():
		case !st.owesWeight(weight):
			continue
		case !scoutsToo && !slices.ContainsFunc(st.requests, func(r *request) bool { return r.waits() && r.scout == nil }):
			continue
		case soon:
			h.watch(t)
			continue
		}
		st.forkedUpTo, st.forkedWeight = h.lastID, weight
		out := h.newRequest(wire.Op_FORK)
		h.weigh(t, out)
		h.sendFor(st, out)
		t.forked = h.now
	}
}
