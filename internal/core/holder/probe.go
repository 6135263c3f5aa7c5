package holder

import (
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// Periodic probes start at ticks, and only so many at each. A long chain would otherwise keep thousands going,
// and the grants that end it would queue behind them. A tick that is late shows that the client is short of CPU.
const (
	startsPerTick     = 64 // 3,200 a second, a sixth of what one owner's allowance pays for
	startsPerLateTick = 1  // so that the line still moves
	lateTick          = TickEvery * 3 / 2
	// A line that would take more ticks than this, which is over a round, calls for a sweep.
	longestLine = 16
)

// waitingAt reports whether the transaction may be standing in a queue of the branch's shard.
func (br *branch) waitingAt() bool { return slices.ContainsFunc(br.requests, (*request).waits) }

// asksAgainLater reports whether a part waits for credit to be asked for again. A probe sends it, and then follows it.
func (br *branch) asksAgainLater() bool {
	mayWait := func(r *request) bool { return r.putOff && r.part != nil && r.call != nil && !r.call.noWait }
	return br.asked && br.somePutOff && slices.ContainsFunc(br.requests, mayWait)
}

// waitingBranches is how many messages a probe from t takes: a call that spans has a part in each of its shards.
func (t *Txn) waitingBranches() (n int) {
	for _, br := range t.branches {
		if br.waitingAt() {
			n++
		}
	}
	return n
}

// member returns t as probes know it, or nil if it is not waiting and so is on no cycle.
func (h *Holder) member(t *Txn) *wire.Member {
	if !slices.ContainsFunc(t.branches, (*branch).waitingAt) && !slices.ContainsFunc(t.branches, (*branch).asksAgainLater) {
		return nil
	}
	if t.tracker == nil {
		t.tracker = &deadlock.Tracker{Secret: h.config.Token}
	}
	return &wire.Member{Id: &wire.TxnID{Client: h.id, Seq: t.Seq}, Priority: t.Priority, Locked: h.weight(t), Born: t.Born}
}

// notified handles an owner's word that t blocks someone.
func (h *Holder) notified(t *Txn, fresh bool) {
	h.letInBlocker(t)
	switch self := h.member(t); {
	case self == nil:
	case fresh:
		h.sendProbe(t, t.tracker.Start(self, true, h.now))
	case !t.inLine:
		t.inLine, h.probeLine = true, append(h.probeLine, t)
	}
}

// startProbes starts one tick's share of the periodic probes. gap is the time since the last tick.
func (h *Holder) startProbes(gap time.Duration) {
	share := startsPerTick
	if gap > lateTick {
		share = startsPerLateTick
	}
	crowded := len(h.probeLine) > share*longestLine
	for looks := 4 * startsPerTick; share > 0 && looks > 0 && len(h.probeLine) > 0; looks-- {
		t := h.probeLine[0]
		t.inLine, h.probeLine[0], h.probeLine = false, nil, h.probeLine[1:]
		self := h.member(t)
		if self == nil {
			continue
		}
		if t.missedProbes {
			// The top member of its cycle may not try again for two rounds, and a long break leaves only one. A fresh probe passes every rank.
			t.missedProbes = false
			share -= max(1, t.waitingBranches())
			h.sendProbe(t, t.tracker.Start(self, true, h.now))
		}
		if p := t.tracker.Start(self, false, h.now); p != nil {
			cost := max(1, t.waitingBranches())
			p.Crowded = crowded || len(h.probeLine)*cost > startsPerTick*longestLine
			share -= cost
			h.sendProbe(t, p)
		}
	}
}

func (h *Holder) relayProbe(t *Txn, p *wire.Probe) {
	h.letInBlocker(t)
	self := h.member(t)
	if self == nil || p == nil {
		return
	}
	// The owner has confirmed this call, but a withdrawal may be on its way there.
	if r := t.request(p.Hop.GetCall()); p.Confirmation != nil && (r == nil || !r.waits()) {
		return
	}
	if p = t.tracker.Receive(self, p, h.now); p.GetConfirmation() != nil {
		t.stopSwapping()
	}
	h.sendProbe(t, p)
}

// tellSpared follows a verdict on r that was refused, so that operators are not shown a victim that lived.
func (h *Holder) tellSpared(r *request) {
	out := h.newRequest(wire.Op_PROBE)
	out.Id = r.id
	h.sendFor(r.branch, out)
}

func (h *Holder) sendProbe(t *Txn, p *wire.Probe) {
	if p == nil {
		return
	}
	crowded := t.crowdedLinks(p)
	for _, br := range t.branches {
		if br.asked {
			h.letIn(br) // a passive part here may be waiting for credit, or have been lost in a break, and can be followed only once it has left
		}
		switch {
		case !br.isNextFor(p):
		case br.shard.bound && slices.Contains(crowded, br.shard.link):
			h.askForSweep(br, p)
		default:
			out := h.newRequest(wire.Op_PROBE)
			out.Probe = p
			h.sendFor(br, out)
		}
	}
}

// crowdedLinks returns those that have no room for p. A search multiplies at a transaction that waits in many shards. When dozens
// of those deadlock, their searches would keep the verdicts and releases that end it waiting for seconds, and a sweep is quicker.
func (t *Txn) crowdedLinks(p *wire.Probe) (links []*Link) {
	if p.Confirmation != nil || t.waitingBranches() < 2 {
		return nil
	}
	for _, br := range t.branches {
		if s := br.shard; s.bound && s.link.window.searches >= probeCredit && !slices.Contains(links, s.link) {
			links = append(links, s.link)
		}
	}
	return links
}

// askForSweep takes the place of a search, once a tick. An owner follows no probe that is both fresh and crowded.
func (h *Holder) askForSweep(br *branch, p *wire.Probe) {
	if w := &br.shard.link.window; h.now.Sub(w.askedForSweep) >= TickEvery {
		w.askedForSweep = h.now
		out := h.newRequest(wire.Op_PROBE)
		out.Probe = &wire.Probe{Origin: p.Origin, Fresh: true, Crowded: true}
		h.sendFor(br, out)
	}
}

// isNextFor reports whether p goes on to the shard of br. A search goes to wherever the transaction waits,
// and a confirmation back to where the search came from.
func (br *branch) isNextFor(p *wire.Probe) bool {
	if p.Confirmation != nil {
		return br.shard.number == p.Hop.GetShard()
	}
	return br.waitingAt()
}

// answerTime is how long a call may be out before it is taken for one that waits. An overloaded owner gets longer,
// or it would be sent forks and probes for every call that it has not come to yet.
func (s *shard) answerTime() time.Duration {
	if s.bound && s.link.overloaded {
		return wire.LongAfter
	}
	return TickEvery / 2
}

// tendWaits looks after a transaction that has several calls out. Such a one can close
// a cycle with no new wait, by gaining a lock. Calls that are merely on their way cost no message.
func (h *Holder) tendWaits(t *Txn) {
	var old, young, unheard int
	for _, br := range t.branches {
		for _, r := range br.tellingWaits() {
			switch {
			case r == nil:
			case h.now.Sub(r.since) < br.shard.answerTime():
				young++
			case br.shard.bound && br.shard.link.silent(h.now):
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
	t.changed = t.changed && young > 0
	if young > 0 && (t.changed || old+young > 1) {
		h.watch(t)
	}
}

// tellingWaits returns the two oldest requests that may be waiting and the latest, or nil for each that there is not.
// That is enough to tell whether none, one or several have waited for long, and whether any has not.
func (br *branch) tellingWaits() (waits [3]*request) {
	rest := br.requests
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

// owesFork reports whether a call has begun to wait here since the last FORK.
func (br *branch) owesFork() bool {
	for i := len(br.requests) - 1; i >= 0 && br.requests[i].id > br.forkedUpTo; i-- {
		if r := br.requests[i]; r.waits() {
			return true
		}
	}
	return false
}

// owesWeight reports whether the transaction waits here, and the owner may know it by a lesser weight.
func (br *branch) owesWeight(weight int64) bool {
	oldest := br.tellingWaits()[0]
	return oldest != nil && max(oldest.locked, br.forkedWeight) < weight
}

// fork tells owners that the transaction has other calls, since those who queue behind it may be waiting for what it
// awaits elsewhere, and what it weighs now. A weight that keeps changing is sent once a tick.
func (h *Holder) fork(t *Txn) {
	weight, soon := h.weight(t), h.now.Sub(t.forked) < TickEvery/2
	for _, br := range t.branches {
		switch {
		case (len(t.calls) > 1 || t.failedBeside) && br.owesFork():
		case !br.owesWeight(weight):
			continue
		case soon:
			h.watch(t)
			continue
		}
		if br.forkedUpTo == 0 && br.isBehindBurst() {
			h.sendHurried(br, h.newFork(t)) // for the calls that have left; the others need one that follows them
		}
		br.forkedUpTo, br.forkedWeight = h.lastID, weight
		h.sendFor(br, h.newFork(t))
		t.forked = h.now
	}
}

func (h *Holder) newFork(t *Txn) *wire.Request {
	out := h.newRequest(wire.Op_FORK)
	h.weigh(t, out)
	return out
}
