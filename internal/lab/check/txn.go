package check

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

type txn struct {
	id       history.TxnID
	source   int
	holdings []*holding
	open     []*call // asked and not answered
	waits    []*call // those that had a possible hold in their way
	victim   bool
	judged   bool // as a victim, though several of its calls may fail

	belief   *history.Event // its last nil from Err or Validate
	lost     *history.Event // when it was first told of its abort
	overtake *overtake      // the earliest proof that it has lost a lock
	suspects []suspect      // waits that were wrong, if it turns out to have held its range throughout

	release *history.Event
	gone    clock.Time // from when it can block nobody
}

// believedAt is the time until which t certainly counted on its locks.
func (t *txn) believedAt() clock.Time {
	if t.belief == nil {
		return 0
	}
	return t.belief.At.Earliest.Add(-t.belief.Ago)
}

type call struct {
	*holding
	ask, answer *history.Event
	overlapped  bool     // another call of its transaction in its table was open, or had an unknown outcome
	blockers    []*claim // all that was possibly in its way
	first       bool     // of its transaction
	ringVictim  *call    // of the lone ring that it waited in
	reported    bool     // as part of a cycle that stood too long
}

func (k *call) granted() bool { return k.answer != nil && k.answer.Outcome == history.OK }

// possiblyWaiting is when k may have been queued. Unless its owner answered, it may be until the transaction is gone.
func (k *call) possiblyWaiting() period {
	if k.granted() || k.answer != nil && k.answer.Outcome == history.Conflict {
		return period{k.ask.At.Earliest, k.answer.At.Latest}
	}
	return period{k.ask.At.Earliest, k.txn.gone}
}

func (c *Checker) ask(t *txn, e *history.Event) {
	first := t == nil
	if first {
		t = &txn{id: e.Txn, source: e.Source, gone: never}
		c.txns[e.Txn] = t
		c.report.Transactions++
		c.report.PeakTransactions = max(c.report.PeakTransactions, len(c.txns))
	}
	h := c.holding(t, e.Table)
	k := &call{holding: h, ask: e, overlapped: h.unsure, first: first}
	for _, other := range t.open {
		if other.holding == h {
			k.overlapped, other.overlapped = true, true
		}
	}
	t.open = append(t.open, k)
	claims := make([]claim, len(e.Keys)+len(e.Ranges))
	for i, key := range e.Keys {
		claims[i] = claim{call: k, span: keyspace.Range{Lo: key, Hi: key}, mode: e.Mode}
	}
	for i, r := range e.Ranges {
		claims[len(e.Keys)+i] = claim{call: k, span: r, mode: e.Mode, kind: explicit}
		h.explicit = true
	}
	for i := range claims {
		c.stake(&claims[i])
	}
	c.anticipateCoarsening(k)
}

func (c *Checker) answer(t *txn, e *history.Event) {
	i := slices.IndexFunc(t.open, func(k *call) bool { return k.ask.Call == e.Call })
	if i < 0 {
		return
	}
	k := t.open[i]
	t.open, k.answer = slices.Delete(t.open, i, i+1), e
	if e.Outcome == history.OK {
		c.grant(k)
	} else if e.Outcome != history.Conflict && e.Outcome != history.Limit {
		k.unsure = true
	}
	c.judgeWait(k)
	if e.Outcome == history.Deadlock {
		c.judgeVictim(k)
	}
}

func (c *Checker) grant(k *call) {
	if lost := k.txn.lost; lost != nil && lost.At.Before(k.ask.At) {
		c.violate(LossReported, "an aborted transaction was granted more", lost, k.ask, k.answer)
	}
	// A call's claims are together, and nearly always last.
	for i, seen := len(k.claims)-1, false; i >= 0 && (!seen || k.claims[i].call == k); i-- {
		if cl := k.claims[i]; cl.call == k {
			seen = true
			c.hold(cl)
		}
	}
	c.checkRanges(k)
	c.checkBound(k)
	k.table.noteServed(k)
}

func (c *Checker) released(t *txn, e *history.Event) {
	if e.Outcome != history.OK {
		c.retireAfter(t, e.At.Latest.Add(linger))
		return
	}
	c.checkSilentLoss(t, e)
	c.retireAfter(t, e.At.Latest)
}

func (c *Checker) retireAfter(t *txn, gone clock.Time) {
	if gone >= t.gone {
		return
	}
	t.gone = gone
	c.after(gone, func() {
		if c.txns[t.id] != t {
			return
		}
		delete(c.txns, t.id)
		for _, h := range t.holdings {
			c.dropHolding(h)
		}
		// A victim that was paused learns of its cycle after the other members have finished.
		if len(t.waits) > 0 {
			c.after(gone.Add(linger), t.forgetWaits)
		}
	})
}

// forgetWaits keeps a busy key's transactions from holding each other in memory, back to the first.
func (t *txn) forgetWaits() {
	for _, k := range t.waits {
		k.blockers, k.ringVictim = nil, nil
	}
	t.waits = nil
}
