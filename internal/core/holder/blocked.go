package holder

import (
	"fmt"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// An owner names who is in the way when it refuses a call that may not wait, and when it withdraws a wait.
// Both are answers that it sends anyway, so a call that is granted pays nothing for this.

// A Blocker is what a call was found to wait for.
type Blocker struct {
	deadlock.Wait
	HolderLabel string
	Queued      bool
}

// A Share is a part of a traced call's waiting, which lasts until the next begins or the call ends.
type Share struct {
	From    clock.Time
	Blocker *Blocker // nil if nobody is known to have been in the way
}

// mostShares bounds a call's memory, and its trace. The last is for all the rest, and so names nobody.
const mostShares = 64

// blocked handles BLOCKER.
func (h *Holder) blocked(reply *wire.Reply) {
	q := h.out.get(reply.Id)
	if q == nil || q.op != wire.Op_LOCK || q.call == nil || len(q.call.Shares) == mostShares {
		return
	}
	c, share := q.call, Share{max(q.call.since, h.now.Add(-time.Duration(reply.WaitedNs))), blockerOf(reply.Blocker)}
	if n := len(c.Shares); n > 0 {
		share.From = max(share.From, c.Shares[n-1].From)
	}
	if len(c.Shares) == mostShares-1 {
		share.Blocker = nil
	}
	c.Shares = append(c.Shares, share)
}

// blockerOf returns nil for nil.
func blockerOf(b *wire.Blocker) *Blocker {
	if b == nil {
		return nil
	}
	return &Blocker{deadlock.WaitOf(b.Wait), strings.Clone(b.HolderLabel), b.Queued}
}

// A BlockedError says who was in the way of a call. The root package exports and documents it.
type BlockedError struct {
	Table  keyspace.Table
	Key    keyspace.Key
	Holder deadlock.TxnID
	Label  string
	Mode   keyspace.Mode
	Gap    bool
	Queued bool
	Err    error
}

func (e *BlockedError) Error() string {
	where := deadlock.Wait{Table: e.Table, Mode: e.Mode, Keys: keyspace.Range{Lo: e.Key, Hi: e.Key}, Gap: e.Gap}.Where()
	why := "is blocked by " + e.Holder.Labelled(e.Label)
	switch {
	case e.Holder == deadlock.TxnID{}:
		why = "waits outside, because the table is jammed"
	case e.Queued:
		why = "is queued behind " + e.Holder.Labelled(e.Label)
	}
	if e.Gap {
		why += "; " + deadlock.GapAdvice
	}
	return fmt.Sprintf("%v: the call for %s %s", e.Err, where, why)
}

func (e *BlockedError) Unwrap() error { return e.Err }

// Explain returns err as a BlockedError, or as it is if b is nil.
func (b *Blocker) Explain(err error) error {
	if b == nil {
		return err
	}
	return &BlockedError{Table: b.Table, Key: b.Keys.Lo, Holder: b.Holder, Label: b.HolderLabel, Mode: b.Mode, Gap: b.Gap, Queued: b.Queued, Err: err}
}
