package holder

import (
	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Withdraw takes back a call whose caller is tired of waiting. If its grant may be on the way, the call finishes when the owners
// have said who won the race; until then the caller may still Abandon it.
func (h *Holder) Withdraw(c *Call, now clock.Time) {
	h.now = now
	if c.txn == nil || c.state == cancelling {
		return
	}
	if c.op.locks() {
		c.assumePause()
	}
	if p := c.waitingPart(); p != nil && p.request.staysInRush() {
		h.leaveRush(c, p.request)
	}
	if c.state != asking || !c.keepsLateGrant() || !c.hasAllOut() {
		h.fail(c, ErrWithdrawn)
		return
	}
	c.state = cancelling
	if p := c.waitingPart(); p != nil {
		h.sendUndo(c, p.branch, undo{first: c.number, last: c.number, scope: waitsInTable, table: p.ask.table})
	}
	h.step(c)
}

// keepsLateGrant leaves out a LockAvailable on a sharded table, which mostly needs further rounds, and can give all its keys back.
func (c *Call) keepsLateGrant() bool {
	return c.op <= tryOp || c.op == pickOp && !c.asks[0].table.IsSharded()
}

// hasAllOut reports whether nothing more need be sent for c to succeed.
func (c *Call) hasAllOut() bool {
	return c.firstIn(func(p *part) bool { return p.request != nil && !p.request.hasLeft() }) == nil
}

func (h *Holder) stepCancel(c *Call) {
	switch out := c.count[trying] + c.count[waiting]; {
	case int(out+c.count[held]) < len(c.parts) || h.absentAt(c) != nil:
		h.fail(c, ErrWithdrawn)
	case out > 0:
	case c.op == pickOp:
		h.stopPicking(c)
	default:
		h.succeed(c)
	}
}

// undone handles the answer to an UNDO that c waits for. A wait that has had no answer by then has been withdrawn.
func (h *Holder) undone(c *Call, u undo, reply *wire.Reply) {
	if !c.op.locks() {
		return
	}
	if b := blockerOf(reply.Blocker); b != nil && c.state != asking {
		c.StoppedBy = b
	}
	if p := c.waitingPart(); p != nil && u.scope == waitsInTable {
		h.forget(p.request)
		c.set(p, idle)
	}
}
