package sim

import (
	"slices"
	"strings"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A silencing is what rules 12.6 and 12.7 allow against a transaction.
type silencing struct {
	endedForSilence bool                  // a branch has ended while it was awaited, and its client was cut off from that owner
	toldCutOff      time.Duration         // when an owner last had reason to fail its calls for another shard
	unreached       map[int]time.Duration // by shard: when its client last told an owner that it cannot reach that one
}

// questionLasts is how long word that a shard is out of reach may take through a searcher, and then be remembered.
const questionLasts = time.Second

func (s *silencing) noteUnreached(shard int, now time.Duration) {
	if s.unreached == nil {
		s.unreached = map[int]time.Duration{}
	}
	s.unreached[shard] = now
}

func (t *txn) wasAwaited(shard int, since time.Duration) bool {
	return slices.ContainsFunc(t.blocked, func(e *edge) bool { return e.shard == shard && e.stoodSince(since) })
}

// noteSilenced is rule 12.6, for the branches that a shard had before its latest step.
func (r *run) noteSilenced(shard int, before []branch) {
	for _, b := range before {
		if !r.views[shard].has(b.txn) && r.mayBeSilencedIn(b.txn, shard) {
			b.txn.endedForSilence = true
		}
	}
}

func (r *run) mayBeSilencedIn(t *txn, shard int) bool {
	decided := r.Now - wire.Tick
	if t.mayBeMirrored() { // rule 26.7
		stalled, _ := r.outageSince(t.began, 1<<shard, true)
		decided -= oneFailover + stalled
	}
	return t.wasAwaited(shard, decided) && r.cutOffFrom(r.views[shard].owners, t.client, decided-wire.StretchedLease)
}

// isEndingForSilence is for a mirrored branch whose end waits for a silent standby. Its client can hear of that end first.
func (r *run) isEndingForSilence(t *txn) bool {
	isToldSo := t.cause != nil && strings.Contains(t.cause.Error(), "was silent while others waited")
	for shard := range r.views {
		if stalled, _ := r.outageSince(t.began, 1<<shard, true); (stalled > 0 || isToldSo) && t.mayBeMirrored() && r.views[shard].has(t) && r.mayBeSilencedIn(t, shard) {
			return true
		}
	}
	return false
}

// noteCutOff is rule 12.7, for a node that tells the client of t to give up its calls for a shard.
func (r *run) noteCutOff(t *txn, by *world.Node, unreached int) {
	if !r.cutOffFrom(r.views[unreached].owners, t.client, r.Now-wire.StretchedLease) {
		return
	}
	for shard := range r.views {
		seeks := func(o *txn) bool { return o.unreached[shard] >= max(r.Now-questionLasts, 1) }
		if v := &r.views[shard]; shard != unreached && v.node == by && v.has(t) && (t.wasAwaited(shard, r.Now) || slices.ContainsFunc(r.txns, seeks)) {
			t.toldCutOff = r.Now
		}
	}
}

func (r *run) reaches(t *txn, shard int) bool {
	v := &r.views[shard]
	return v.node != nil && !r.cutOffFrom(v.node.Host, t.client, r.Now)
}

// reachesItsLocks reports whether t has locks in other shards than the given one, and its client reaches them all.
func (r *run) reachesItsLocks(t *txn, but int) bool {
	held := r.shardsHeld(t) &^ (1 << but)
	for shard := range r.views {
		if held&(1<<shard) != 0 && !r.reaches(t, shard) {
			return false
		}
	}
	return held != 0 && !t.wasAwaited(but, r.Now)
}

// isOutOfSight is rule 12.5. No owner can have a call of the cycle, and no waiter and its holder can both say what they cannot reach.
func (r *run) isOutOfSight(cycle []timedNeed) bool {
	canTell := func(t *txn) bool {
		return slices.ContainsFunc(cycle, func(n timedNeed) bool { return n.holder == t && r.reaches(t, n.shard) })
	}
	return !slices.ContainsFunc(cycle, func(n timedNeed) bool {
		return r.shown(n.need) || r.reaches(n.call.txn, n.shard) || canTell(n.call.txn) && r.reaches(n.holder, n.shard)
	})
}
