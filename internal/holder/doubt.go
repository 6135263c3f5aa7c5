package holder

import (
	"fmt"
	"slices"

	"rowlock/internal/wire"
)

// A client knows two instants of each shard. Until the first, its owner has promised that nobody else is granted the
// client's locks. At the second, the client's own lease ends. They differ if that lease is longer than the owner can vouch for.
//
// Between the two a transaction is in doubt: it may have its locks or not, and asks the owner. Nothing that would let
// its caller rely on them finishes until the answer has come, and that includes Release, whose nil says that they lasted.

// checkTrust must come before anything that relies on a lock in s, and before the trust in s is extended.
func (h *Holder) checkTrust(s *shard) {
	if s.believers > 0 && h.now >= s.trustedUntil() {
		s.doubtEnds = s.leasedUntil()
		for _, st := range s.stakes {
			if st.belief == held {
				h.doubt(st)
			}
		}
	}
	if s.doubters > 0 && h.now >= s.doubtEnds {
		cause := fmt.Errorf("its lease on shard %d ran out", s.number)
		for _, st := range slices.Clone(s.stakes) {
			if st.belief == doubted {
				h.lose(st, cause)
			}
		}
	}
}

func (h *Holder) doubt(st *stake) {
	if st.believe(doubted); h.now < st.shard.doubtEnds {
		h.ask(&request{stake: st, op: wire.Op_CHECK})
	}
}

// endDoubt follows the owner's word that it has kept the locks of st.
func (h *Holder) endDoubt(st *stake) {
	t := st.txn
	if st.believe(held); t.releasing {
		h.release(st)
		return
	}
	for _, c := range slices.Clone(t.calls) {
		if c.answered && c.txn != nil {
			h.finishIfAnswered(c)
		}
	}
}

// doubt returns a stake that is in doubt, or nil.
func (t *Txn) doubt() *stake {
	for _, st := range t.stakes {
		if st.belief == doubted {
			return st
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
	c.answered = true
	// Reading the clock can abort the transaction, which finishes c.
	if t.Safe(h.now) || h.ended(t) == nil && t.doubt() == nil {
		h.finish(c, nil)
	}
}
