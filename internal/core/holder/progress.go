package holder

import (
	"cmp"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Only the client knows both where a transaction holds locks and what it waits for. It tells the former about the latter,
// which is how an owner knows that a table is jammed, and whom to ask to yield.

// A progress is that of the call that is worst off. The zero value is that of a transaction that runs.
type progress struct {
	state wire.Progress
	call  uint64 // if it is YIELDING
	at    *route // otherwise where it waits. That owner can see for itself.

	hiddenSince clock.Time // unless 0, since when some call has waited for a shard that is away, where no owner sees it
}

// A jam makes every wait long. If its members called themselves stuck, no gate would see it.
func progressOf(queued *wire.Reply, mayYield bool) wire.Progress {
	switch stuck := queued.Long && (mayYield || !queued.Moving); {
	case stuck && queued.Deep:
		return wire.Progress_STUCK_DEEP
	case stuck:
		return wire.Progress_STUCK
	case queued.Deep:
		return wire.Progress_BLOCKED_DEEP
	}
	return wire.Progress_BLOCKED
}

// isLarge reports whether t has much to lose. Each call that is out counts as a key.
func (t *Txn) isLarge() bool { return t.weight+int64(t.locking.Len()) >= keyspace.ManyKeys }

// waitOf returns how c waits, if it could not yield, and where.
func (h *Holder) waitOf(c *Call) (wire.Progress, *route) {
	if c.state != asking {
		return wire.Progress_RUNNING, nil
	}
	if q := h.absentAt(c); q != nil {
		return wire.Progress_STUCK, q.branch.route
	}
	if c.progress == wire.Progress_RUNNING {
		return wire.Progress_RUNNING, nil
	}
	return c.progress, c.waitingPart().branch.route
}

func isStuck(p wire.Progress) bool { return p == wire.Progress_STUCK || p == wire.Progress_STUCK_DEEP }

func (h *Holder) progress(t *Txn) (worst progress) {
	if t.state != active || t.locking.Len() == 0 {
		return progress{}
	}
	if t.isLarge() { // so it soon counts as long, and stays so: thousands may be parked on it
		return progress{hiddenSince: h.hiddenSince(t.locking.First())}
	}
	for c := range t.locking.All {
		state, at := h.waitOf(c)
		if isStuck(state) && (t.mayYield() || c.mayYieldToQueue()) {
			return progress{state: wire.Progress_YIELDING, call: c.number, hiddenSince: cmp.Or(worst.hiddenSince, h.hiddenSince(c))}
		}
		if worst.hiddenSince = cmp.Or(worst.hiddenSince, h.hiddenSince(c)); state > worst.state {
			worst.state, worst.at = state, at
		}
	}
	return worst
}

func (h *Holder) hiddenSince(c *Call) clock.Time {
	if q := h.absentAt(c); q != nil && c.state == asking && q.branch.route.downSince != 0 {
		return max(c.since, q.branch.route.downSince)
	}
	return 0
}

// report follows whatever can have changed the progress of t.
func (h *Holder) report(t *Txn) {
	if p := h.progress(t); p != t.progress {
		t.progress = p
		for _, br := range t.branches {
			h.tell(br)
		}
	}
}

// tell brings the owner of br up to date. Where the transaction has nothing, nobody waits for it.
func (h *Holder) tell(br *branch) {
	p := br.txn.progress
	if p.at == br.route || br.weight == 0 {
		p = progress{}
	}
	if p.at = nil; p != br.told && br.txn.state < released {
		h.sendProgress(br, p, nil)
	}
}

func (h *Holder) sendProgress(br *branch, p progress, yieldedTo *wire.Blocker) {
	if br.route.state != open || br.state >= releasing {
		return
	}
	m := h.messageFor(br, wire.Op_PROGRESS)
	br.told, m.Progress, m.Call = p, p.state, p.call
	if calls := &br.txn.locking; p.call == 0 && calls.Len() == 1 {
		m.Call = calls.First().number
	}
	if p.hiddenSince != 0 {
		m.AgeNs = int64(max(h.now.Sub(p.hiddenSince), 1))
	}
	if yieldedTo != nil {
		m.Progress, m.Blocker = wire.Progress_YIELDED, yieldedTo
	}
	h.write(br.route.link, m)
}
