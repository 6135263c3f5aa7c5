package check

import (
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// inTransit is the longest that a message between a client and an owner takes, if no fault holds it up.
func (c *Checker) inTransit() time.Duration { return idleAfter + c.config.Stalls }

// wasPrompt reports whether nothing is known that can have held up the messages of t's client during p.
func (c *Checker) wasPrompt(t *txn, p period) bool {
	if pulse := c.pulses[t.source]; pulse != nil && pulse.dead && pulse.ticked <= p.to {
		return false
	}
	return !c.faultFeltBy(t, p, stallLimit) && !c.causes.starved(p, longAfter)
}

// possiblyOut is when k may have counted as waiting: until its owner heard that it was withdrawn (rules 13.2 and 24.1).
// Behind the public API in HTTP/1, which the traffic uses, a call that has failed for its caller can go on.
func (c *Checker) possiblyOut(k *call) period {
	p := k.possiblyWaiting()
	if k.answer == nil || k.txn.via != "" {
		return p
	}
	if way := (period{k.answer.At.Earliest, k.answer.At.Latest.Add(c.inTransit())}); way.to < p.to && c.wasPrompt(k.txn, way) {
		p.to = way.to
	}
	p.to = min(p.to, k.withdrawn)
	return p
}

// withdrawals are the calls that have failed, and whose owners are not yet known to have heard of it. An owner reads a client's
// requests in order, so it has once it grants that client a later call. That holds under any fault.
type withdrawals map[route][]*call

type route struct {
	caller
	shard int
}

// noteWithdrawal is given each call that has returned.
func (c *Checker) noteWithdrawal(k *call) {
	failed := k.dequeued == never
	if k.table.id.IsSharded() || k.txn.via != "" || !failed && (len(c.withdrawals) == 0 || k.answer.Outcome != history.OK) {
		return
	}
	r := route{k.txn.caller(), k.table.id.Shard(c.config.Shards)}
	pending := c.withdrawals[r]
	if failed {
		c.withdrawals[r] = append(pending, k)
		return
	}
	for ; len(pending) > 0 && pending[0].answer.At.Before(k.ask.At); pending = pending[1:] {
		pending[0].withdrawn, pending[0] = k.answer.At.Latest, nil
		c.withdrawals[r] = pending[1:]
	}
}

// forget drops the calls that can block nobody any more.
func (ws withdrawals) forget(now clock.Time) {
	for r, pending := range ws {
		ws[r] = slices.DeleteFunc(pending, func(k *call) bool { return k.txn.gone < now })
	}
	maps.DeleteFunc(ws, func(_ route, pending []*call) bool { return len(pending) == 0 })
}
