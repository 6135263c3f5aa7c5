package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// A mirrored transaction outlives a fault that leaves each lost shard its standby. A history does not say who is mirrored,
// so only those count that the contract says must be. That none comes back, and no release is undone, is judged as for any other.
const (
	// mirroredAfter is how long a transaction holds locks, without waiting, before it is mirrored.
	mirroredAfter = time.Second
	// copiedWithin is how long it may then take until all its shards' standbys have it.
	copiedWithin = onset
	// longestDoubt is how long a transaction may wait to hear of locks that another node may have (rule 17.8).
	longestDoubt = 10 * time.Second
	// victimGrace is the least time from a client's last request until its owner takes a lock away, unless its lease is shorter.
	victimGrace = 800 * time.Millisecond
)

// noteMirroring is given each grant.
func (k *call) noteMirroring() {
	t, coarsened := k.txn, len(k.answer.Ranges) > 0 && !k.askedRange
	if t.durable {
		t.mirrored = min(t.mirrored, k.answer.At.Latest)
	} else if coarsened {
		t.mirrored = min(t.mirrored, k.answer.At.Latest.Add(copiedWithin))
	}
}

func (t *txn) isMirroredAt(now clock.Time) bool {
	rested := len(t.open) == 0 && now.Sub(max(t.active, t.holdsSince)) > mirroredAfter+copiedWithin
	return t.mirrored < now || rested
}

func (t *txn) mayBeMirroredAt(at clock.Time) bool {
	return t.durable || at.Sub(t.began) >= mirroredAfter || slices.ContainsFunc(t.holdings, func(h *holding) bool { return h.passedBudget })
}

// awaitsStandbyUntil is rule 26.7. An owner without etcd cannot drop a failed standby, so a mirrored call waits although its table serves others.
// Any fault of a node may have struck the standby, which a history does not name. One that was killed stays away after its fault has ended.
func (c *Checker) awaitsStandbyUntil(k *call) clock.Time {
	until := c.noEtcd[k.table.id.Shard(c.config.Shards)]
	if until > k.asked && k.txn.mayBeMirroredAt(k.asked) && c.nodeFaultNear(period{k.asked, until}, linger) {
		return until
	}
	return k.asked
}

// patience returns how long t may stay in doubt, if its owners last heard of it no later than heard.
func (c *Checker) patience(t *txn, heard clock.Time) time.Duration {
	mayHaveMoved := c.config.Moves
	for _, o := range c.stalls {
		mayHaveMoved = mayHaveMoved || o.host == 0 && o.to > heard.Add(-stallLimit)
	}
	lease := c.leaseOf(c.pulses[t.source])
	if t.mayBeMirroredAt(heard) || mayHaveMoved {
		return max(lease, longestDoubt)
	}
	return lease
}

// shield notes who must outlive a fault that begins now.
func (c *Checker) shield(f *fault) {
	for _, t := range c.txns {
		if f.Standbys && f.takesAnyOf(t.shards) && t.release == nil && t.isMirroredAt(f.from) {
			t.outlives = append(t.outlives, f)
			c.report.Verdicts[Survival].Evidence++
		}
	}
}

// takesAnyOf is given a txn's shards.
func (f *fault) takesAnyOf(shards []int) bool {
	return slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(f.Shards, shard) || shard < 0 && len(f.Shards) > 0 })
}

func (c *Checker) judgeAbort(t *txn, e *history.Event) {
	if t.isUndecidedAt(e.At.Latest) {
		return // see judgePreparedAbort
	}
	life := period{t.began, e.At.Latest}
	cause := func(f *fault) bool {
		return f.takesAnyOf(t.shards) && !slices.Contains(t.outlives, f) || f.strikesClient(t.host, t.via) || c.mayHaveLostAwaited(t, f, life.to)
	}
	if c.causes.during(life, cause) {
		return
	}
	promise, why := AbortCause, fmt.Sprintf("%v, which had asked shards %v, was aborted", t.id, t.shards)
	if len(t.outlives) > 0 {
		promise, why = Survival, why+", though it was mirrored before "+t.outlives[len(t.outlives)-1].note
	}
	c.accuse(promise, why, func() bool {
		takenByRecovery := t.preparing && c.recoveries.ended[t.id] >= t.takenAt
		return takenByRecovery || c.causes.starved(life, harmfulStarvation)
	}, e)
}
