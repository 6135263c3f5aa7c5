package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/lab/history"
)

// judgeVictim is given each call that failed with ErrDeadlock. It does not read the cycle that the error names.
func (c *Checker) judgeVictim(k *call) {
	t := k.txn
	if t.judged {
		return
	}
	c.timeCycle(k)
	t.victim, t.judged = true, true
	waiting := append(slices.Clone(t.open), k)
	wait := period{waiting[0].ask.At.Earliest, k.answer.At.Latest}
	wait.from = min(wait.from, k.ask.At.Earliest)
	// By then it is known which of the other members' calls were granted. A victim that was paused for long
	// may have been on a cycle that is forgotten.
	c.after(wait.to.Add(time.Second), func() {
		if c.isBlind(wait) || wait.to.Sub(max(wait.from, t.believedAt())) > linger-2*time.Second {
			c.report.Unjudged++
			return
		}
		c.report.Verdicts[RealVictim].Evidence++
		closes, ring := explore(t, wait)
		if !closes {
			proof := []*history.Event{k.ask, k.answer}
			for _, b := range k.blockers[:min(len(k.blockers), 3)] {
				proof = append(proof, b.ask, b.answer)
			}
			c.violate(RealVictim, fmt.Sprintf("%v was aborted, but was on no possible cycle of two or more", t.id), proof...)
		}
		c.countVictim(k, ring)
	})
}

// explore follows every possible edge from a victim during its wait. It reports whether one leads back,
// and if there was never more than one way to go, the calls of that lone ring.
func explore(victim *txn, wait period) (closes bool, ring []*call) {
	seen, lone := map[*call]bool{}, true
	visit := func(t *txn, holding *claim) {
		for _, k := range t.waits {
			if !seen[k] && k.possiblyWaiting().overlaps(wait) && holding.possiblyHeldDuring(k) {
				seen[k], ring = true, append(ring, k)
			}
		}
	}
	visit(victim, nil)
	own := len(ring)
	for i := 0; i < len(ring) && (lone || !closes); i++ {
		k, before := ring[i], len(ring)
		for _, b := range k.blockers {
			if !wait.overlaps(period{b.ask.At.Earliest, b.txn.gone}) {
				continue
			}
			if b.txn != victim {
				visit(b.txn, b)
			} else if slices.ContainsFunc(ring[:own], b.possiblyHeldDuring) {
				closes = true
			}
			lone = lone && b.txn == k.blockers[0].txn
		}
		lone = lone && len(ring) <= before+1
	}
	if !closes || !lone || own > 1 {
		return closes, nil
	}
	return true, ring
}

// possiblyHeldDuring reports whether cl may have been granted while k, a call of the same transaction, waited.
// A call holds nothing while it waits, so a cycle of queue order alone is no cycle here.
func (cl *claim) possiblyHeldDuring(k *call) bool {
	switch {
	case cl == nil:
		return true
	case cl.kind == reach: // it stands for the reach of earlier calls too
		return cl.call != k || k.overlapped
	}
	return cl.call != k && cl.ask.At.Earliest <= k.possiblyWaiting().to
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
