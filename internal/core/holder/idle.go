package holder

import (
	"fmt"
	"time"

	"rowlock/internal/net/wire"
)

// Owners notify a blocker in every round, though a busy one may skip a few. After this long without a blocking notice, it had stopped blocking,
// unless the owner says otherwise: with tens of thousands of blockers, a round takes longer than that.
const noticeGap = 4 * wire.Round

// enforceIdleLimit ends a transaction that has kept others waiting for the whole limit, and made no call in that time.
// An owner cannot judge that: a transaction that is quiet there may be busy, or waiting, somewhere else.
func (h *Holder) enforceIdleLimit(t *Txn, limit, blocking time.Duration) {
	if limit <= 0 {
		return
	}
	if t.idleSince == 0 || len(t.calls) > 0 {
		t.idleSince = h.now
	} else if h.now.Sub(t.notified) > noticeGap {
		t.idleSince = max(t.idleSince, h.now.Add(-blocking))
	}
	if t.RelayedAnswer != nil {
		t.idleSince = max(t.idleSince, t.RelayedAnswer())
	}
	t.notified = h.now
	if h.now.Sub(t.idleSince) >= limit {
		h.abort(t, fmt.Errorf("it sat idle for %v, the idle limit, while others waited for it", limit))
	}
}
