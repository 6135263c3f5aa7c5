package holder

import (
	"fmt"
	"strings"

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

// noteBlocker returns whom a reply names as being in the way of c, or nil. Of a call that waits in several places, the first is traced.
func (c *Call) noteBlocker(reply *wire.Reply) *Blocker {
	if reply.Blocker == nil {
		return nil
	}
	b := blockerOf(reply.Blocker)
	if c.Blocker == nil && c.Traced {
		c.Blocker = b
	}
	return b
}

func blockerOf(b *wire.Blocker) *Blocker {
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
