package holder

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/net/wire"
)

// A client knows three instants of each shard. It is trusted until the first: the owner has promised that nobody else is granted
// the client's locks. They are kept until the second: the lock table will not take them back, but a failover may replace the table.
// At the third, the client's own lease ends.
//
// From the first on a transaction is in doubt: it may have its locks or not. Nothing that would let its caller rely on them
// finishes until that is over, and that includes Release, whose nil says that they lasted.
//
// Until the second, any new promise for the same table ends the doubt of all, because a table that has a lease has never been
// replaced (see package lease). With a short lease that is common, and costs no message. After it, each transaction must ask.

// checkTrust must come before anything that relies on a lock in s, and before the trust in s is extended.
func (h *Holder) checkTrust(s *shard) {
	if s.believers > 0 && h.now >= s.trustedUntil() {
		s.unchecked = true
		for _, br := range s.branches {
			if br.belief == held {
				br.believe(doubted)
			}
		}
	}
	if s.unchecked {
		s.doubtEnds = s.leasedUntil()
		if h.now >= s.keptUntil() {
			h.checkBranches(s)
		}
	}
	if s.doubters > 0 && h.now >= s.doubtEnds {
		cause := fmt.Errorf("its lease on shard %d ran out", s.number)
		for _, br := range slices.Clone(s.branches) {
			if br.belief == doubted {
				h.lose(br, cause)
			}
		}
	}
}

func (h *Holder) checkBranches(s *shard) {
	s.unchecked = false
	for _, br := range s.branches {
		if br.belief == doubted && !br.checking && h.now < s.doubtEnds {
			br.checking = true
			h.ask(&request{branch: br, op: wire.Op_CHECK})
		}
	}
}

// resumeTrust follows an extension of the trust in s, which checkTrust came before.
func (h *Holder) resumeTrust(s *shard) {
	if !s.unchecked || h.now >= s.trustedUntil() {
		return
	}
	s.unchecked = false
	for _, br := range slices.Clone(s.branches) {
		if br.belief == doubted && !br.checking {
			h.endDoubt(br)
		}
	}
}

// endDoubt follows the owner's word that it has kept the locks of br.
func (h *Holder) endDoubt(br *branch) {
	t := br.txn
	if br.emptied {
		br.believe(none)
	} else {
		br.believe(held)
	}
	if t.releasing {
		h.release(br)
		return
	}
	for _, c := range slices.Clone(t.calls) {
		if c.answered && c.txn != nil {
			h.finishIfAnswered(c)
		}
	}
}

// tendRelease gives up the doubts that have held up a release for a lease, or a victim's for its time to undo.
// Over a slow route every reply renews the lease and is too old to be trusted, so nothing else would end them.
func (h *Holder) tendRelease(t *Txn) {
	if t.doubts > 0 && h.now < t.releaseAt {
		h.watch(t)
		return
	}
	for br := t.doubt(); br != nil; br = t.doubt() {
		h.giveUpDoubt(br)
	}
}

func (h *Holder) giveUpDoubt(br *branch) {
	h.lose(br, fmt.Errorf("shard %d did not say in time whether it kept its locks", br.shard.number))
}

// doubt returns a branch that is in doubt, or nil.
func (t *Txn) doubt() *branch {
	for _, br := range t.branches {
		if br.belief == doubted {
			return br
		}
	}
	return nil
}

// finishIfAnswered ends a call that has succeeded, once nothing of it is unanswered and no lock is in doubt.
func (h *Holder) finishIfAnswered(c *Call) {
	if len(c.requests) > 0 {
		return
	}
	t := c.txn
	if !c.answered {
		c.answered = true
		t.heldUp.calls++
	}
	if t.Safe(h.now) {
		h.finish(c, nil)
	} else if err := h.ended(t); err == nil && t.doubt() == nil { // ended can abort t, which finishes c
		h.finish(c, nil)
	} else if err == nil {
		h.watch(t)
	}
}

// heldUp is about the calls of a transaction that have succeeded, and wait only for the end of its doubts.
type heldUp struct {
	calls int
	by    map[*shard]time.Duration // how long each shard has been in doubt since there was no such call
}

func (u *heldUp) remove() {
	if u.calls--; u.calls == 0 {
		u.by = nil
	}
}

// tendHeldUp gives up a doubt once its shard has held up calls for a lease, as tendRelease does. They cannot just fail,
// since what they were granted is the transaction's by now, and a call that fails must leave nothing.
//
// A shard's doubts add up: owners that are each trusted only for a moment after an answer may never all be trusted at once.
// Those of different shards do not, or short breaks to one owner after another would cost the locks (rule 17).
func (h *Holder) tendHeldUp(t *Txn) {
	u := &t.heldUp
	if u.calls == 0 {
		return
	}
	if u.by == nil {
		u.by = map[*shard]time.Duration{}
	}
	h.watch(t)
	for _, br := range t.branches {
		if br.belief != doubted {
			continue
		}
		u.by[br.shard] += TickEvery // and not the time since the last tick, which may have been the client's own pause
		if u.by[br.shard] > h.config.Lease {
			h.giveUpDoubt(br)
			return
		}
	}
}
