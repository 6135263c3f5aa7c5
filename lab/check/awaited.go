package check

import (
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
)

// Whatever its lease, a silent client loses the locks that could be on a cycle: those that a holder waits for.
// Prepared locks stay, and so do those of the public API, whose client is a node.
const (
	longestSilence = 1500 * time.Millisecond
	// renewEvery is how long before a fault an idle client may have been heard last.
	renewEvery = 200 * time.Millisecond
)

// mayHaveLostAwaited reports whether f silenced t's client for long enough, and a holder may then have waited for t.
func (c *Checker) mayHaveLostAwaited(t *txn, f *fault, by clock.Time) bool {
	const least = longestSilence - renewEvery
	silent := period{f.from.Add(least), min(f.to, by)}
	if f.host != t.host || t.via != "" || t.prepared || f.Silence < least || silent.length() < 0 || t.began > silent.to {
		return false
	}
	var calls []*call
	seen := map[*call]bool{}
	add := func(k *call) {
		if !seen[k] && k.queues() && k.possiblyWaiting().overlaps(silent) {
			seen[k], calls = true, append(calls, k)
		}
	}
	for _, o := range slices.AppendSeq(slices.Clone(c.retired), maps.Values(c.txns)) {
		for _, k := range o.waits {
			// An owner cannot tell whether a silent client's newcomer has become a holder.
			if k.mayBeHolders() || o.host == f.host && o.via == "" {
				add(k)
			}
		}
	}
	for i := 0; i < len(calls); i++ {
		for b := range calls[i].blockers {
			if b.txn == t {
				return true
			}
			add(b.call) // it may be queued behind that
		}
	}
	return false
}

// mayBeHolders reports whether k's transaction may have had a lock or a part while k waited.
func (k *call) mayBeHolders() bool {
	return !k.opening || k.concurrent || k.joined() || k.table.id.IsSharded()
}

// lapsedFor is by when b must be out of k's way because b's client is silent; else never.
func (c *Checker) lapsedFor(k *call, b *claim) clock.Time {
	p := c.pulses[b.txn.source]
	if p == nil {
		return never
	}
	awaits := k.txn.holdsSince < k.asked && k.txn.freeing == nil && !k.joined() && b.held() && k.certainlyWants(b)
	if !awaits || b.txn.via != "" || b.txn.preparing || c.faultFeltBy(k.txn, period{k.asked, c.now}, stallLimit) {
		return p.lapsed
	}
	return min(p.lapsed, max(p.silenced, link{k, b}.since().Add(c.limit()-grantSlack)))
}
