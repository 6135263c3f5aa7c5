package holder

import (
	"cmp"
	"errors"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A transaction can have any number of calls out when it ends, and while the Holder fails them it renews no lease.
// So a step fails only so many. The others stay with their transaction until Work comes to them, and ask for nothing more.
// A slice takes some tens of microseconds, as an owner's does, and bounds the other loops over calls too.
const defaultSlice = 256

// failAll fails the calls of a transaction that has just ended, all but those that release it.
func (h *Holder) failAll(t *Txn, err error) {
	t.failure = err
	if more := h.failSome(t); more {
		h.failing = append(h.failing, t)
	}
}

func (h *Holder) failSome(t *Txn) (more bool) {
	// A client that is closing has nobody left to hold up.
	for n := cmp.Or(h.config.Slice, defaultSlice); n > 0 || h.closed; n-- {
		c := t.lastToFail()
		if c == nil {
			return false
		}
		if errors.Is(t.failure, deadlock.Err) && !h.closed {
			h.noteLeftovers(c)
		}
		h.abandon(c, t.failure)
	}
	return t.lastToFail() != nil
}

func (t *Txn) lastToFail() *Call {
	for i := len(t.calls) - 1; i >= 0; i-- {
		if t.calls[i].op != wire.Op_RELEASE {
			return t.calls[i]
		}
	}
	return nil
}

// isFailing reports whether c is only waiting for Work to fail it.
func (c *Call) isFailing() bool { return c.txn != nil && c.txn.err != nil && c.op != wire.Op_RELEASE }

// Busy reports whether Work has something to do.
func (h *Holder) Busy() bool { return len(h.failing) > 0 }

// Work does one short slice of what was put off so as not to hold up other transactions.
func (h *Holder) Work(now clock.Time) {
	h.now = now
	if len(h.failing) == 0 {
		return
	}
	if more := h.failSome(h.failing[0]); !more {
		h.failing[0], h.failing = nil, h.failing[1:]
	}
}
