package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// judgeVictim is given each call that failed with ErrDeadlock. It does not read the cycle that the error names.
func (c *Checker) judgeVictim(k *call) {
	t := k.txn
	if t.judged {
		return
	}
	certain := c.timeCycle(k)
	t.victim, t.judged = true, true
	waiting := append(slices.Clone(t.open), k)
	wait := period{waiting[0].ask.At.Earliest, k.answer.At.Latest}
	wait.from = min(wait.from, k.ask.At.Earliest)
	// By then it is known which of the other members' calls were granted. A victim that was paused for long
	// may have been on a cycle that is forgotten.
	c.agenda.Add(wait.to.Add(time.Second), func() {
		if c.isBlind(wait) || wait.to.Sub(max(wait.from, t.believedAt())) > linger-2*time.Second {
			c.report.Unjudged++
			return
		}
		c.report.Verdicts[RealVictim].Evidence++
		// A crowd can make millions of possible edges, and those to holders are usually enough to close the cycle.
		if !certain {
			certain, _ = c.seekCycle(t, wait, false, (*call).likelyBlockers)
		}
		closes, ring := c.seekCycle(t, wait, certain, (*call).blockers)
		if !closes {
			proof := []*history.Event{k.ask, k.answer}
			for b := range k.blockers {
				if proof = append(proof, b.ask, b.answer); len(proof) >= 8 {
					break
				}
			}
			c.violate(RealVictim, fmt.Sprintf("%v was aborted, but was on no possible cycle of two or more", t.id), proof...)
		}
		c.countVictim(k, ring)
	})
}

// seekCycle explores from each shard at which a sharded call of the victim may have stood, until a cycle closes.
func (c *Checker) seekCycle(victim *txn, wait period, known bool, edges func(*call, func(*claim) bool)) (closes bool, ring []*call) {
	stops := []int{0}
	for _, k := range victim.waits {
		if k.table.id.IsSharded() {
			for _, key := range k.ask.Keys {
				stops = append(stops, k.table.shardOf(key))
			}
		}
	}
	slices.Sort(stops)
	for _, at := range slices.Compact(stops) {
		if closes, ring = c.explore(victim, at, wait, known, edges); closes {
			break
		}
	}
	return closes, ring
}

// explore follows every possible edge from a victim during its wait, taking its sharded calls to have come to shard at.
// It reports whether one leads back, if that is not known, and if there was never more than one way to go, the calls of that lone ring.
func (c *Checker) explore(victim *txn, at int, wait period, known bool, edges func(*call, func(*claim) bool)) (closes bool, ring []*call) {
	closes = known
	lone, search := true, c.newSearch()
	visit := func(t *txn, holding *claim) {
		for _, k := range t.waits {
			from, possible := at, true
			if holding != nil {
				from, possible = holding.possiblyHeldDuring(k)
			}
			if possible && (k.search != search || from < k.from) && k.possiblyWaiting().overlaps(wait) && k.firstBlocker() != nil {
				k.search, k.from, ring = search, from, append(ring, k)
			}
		}
	}
	visit(victim, nil)
	own := len(ring)
	for i := 0; i < len(ring) && (lone || !closes); i++ {
		k, before := ring[i], len(ring)
		var first *txn
		for b := range func(yield func(*claim) bool) { edges(k, yield) } {
			switch {
			case !wait.overlaps(period{b.asked, b.txn.gone}):
				continue
			case k.table.id.IsSharded() && k.table.shardOf(b.span.Lo) < k.from: // it has that key already
			case b.txn != victim:
				visit(b.txn, b)
			default:
				closes = closes || slices.ContainsFunc(ring[:own], func(k *call) bool {
					from, possible := b.possiblyHeldDuring(k)
					return possible && from <= at
				})
			}
			first = cmp.Or(first, b.txn)
			if lone = lone && b.txn == first; closes && !lone {
				break
			}
		}
		lone = lone && len(ring) <= before+1
	}
	if !closes || !lone || own > 1 {
		return closes, nil
	}
	return true, ring
}

// possiblyHeldDuring reports whether cl may have been granted while k, a call of the same transaction, waited.
// A call holds nothing while it waits, so a cycle of queue order alone is no cycle here. But on a sharded table it
// asks the shards in rising order and holds its keys in those that it has passed, so it then waits only from the next on.
func (cl *claim) possiblyHeldDuring(k *call) (from int, possible bool) {
	switch {
	case cl.kind == reach: // it stands for the reach of earlier calls too
		return 0, cl.call != k || k.overlapped
	case cl.call != k:
		return 0, cl.asked <= k.possiblyWaiting().to
	case !k.table.id.IsSharded():
		return 0, false
	}
	from = k.table.shardOf(cl.span.Lo) + 1
	return from, slices.ContainsFunc(k.ask.Keys, func(key keyspace.Key) bool { return k.table.shardOf(key) >= from })
}

func (c *Checker) countVictim(k *call, ring []*call) {
	if ring == nil {
		return
	}
	if first := ring[0].ringVictim; first != nil && !slices.ContainsFunc(ring, func(o *call) bool { return o.ringVictim != first }) {
		c.violate(OneVictim, fmt.Sprintf("a lone ring of %d had a second victim", len(ring)), first.ask, first.answer, k.ask, k.answer)
		return
	}
	c.report.Verdicts[OneVictim].Evidence++
	for _, o := range ring {
		o.ringVictim = k
	}
}
