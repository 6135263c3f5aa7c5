package holder

import (
	"time"

	"rowlock/internal/net/wire"
)

// An owner at which thousands give up waiting tells each how long to pause before it tries again (see locktable.Shard.GiveUp).
// No client can tell a retry from new work. So it is the release that returns late, once the locks have gone: see Call.Pause.

// assumePause is for a call that is being withdrawn. An owner that is far behind answers only after the release has been given up too.
// So until it does, the transaction takes the pause that the owner gave last.
func (c *Call) assumePause() {
	for _, br := range c.txn.branches {
		c.txn.retryAt = max(c.txn.retryAt, br.route.retryAt)
	}
}

// notePause handles the answer to an UNDO.
func (h *Holder) notePause(br *branch, reply *wire.Reply) {
	if endedAWait := reply.WaitedNs > 0; endedAWait {
		br.txn.retryAt = h.now.Add(min(time.Duration(reply.PauseNs), wire.LongestPause))
		if b := blockerOf(reply.Blocker); b != nil && br.route.link != nil {
			br.route.link.rush.noteTimeout(b, b.Holder.Client == h.id, h.now)
		}
	}
	if reply.PauseNs > 0 {
		br.route.retryAt = br.txn.retryAt
	}
}

// passOnPause is for a call that has finished. A transaction that has since had a grant or been validated has carried on, and will not retry.
func (h *Holder) passOnPause(t *Txn, c *Call) {
	switch {
	case c.op == releaseOp:
		c.Pause = max(t.retryAt.Sub(h.now), 0)
	case c.Err == nil && (c.op.locks() || c.op == validateOp):
		t.retryAt = 0
	}
}
