package deadlock

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Err is what every Error unwraps to.
var Err = errors.New("rowlock: deadlock")

// A Wait is one step of a cycle.
type Wait struct {
	Waiter, Holder TxnID
	Label          string // the waiter's
	Table          keyspace.Table
	Mode           keyspace.Mode  // what the waiter asked for
	Keys           keyspace.Range // a key or range on which the two meet; in a cycle, keys are cut to 64 bytes
	// Gap says that they meet in a coarsened range: the holder's, or the one that the waiter needs. So they may share no row.
	Gap bool
}

// GapAdvice ends the text of an error that has a wait in a gap.
const GapAdvice = "a coarsened range holds the gaps between its keys too, so raise the table's budget or the lock memory, or split the work by ranges of this table's own keys"

// Where says what w waits for.
func (w Wait) Where() string {
	where := fmt.Sprintf("%s %s in table %s", w.Mode, w.Keys, w.Table)
	if w.Gap {
		where += " (in a coarsened range)"
	}
	return where
}

func (w Wait) String() string {
	return fmt.Sprintf("%s waits for %s, held by %s", w.Waiter.Labelled(w.Label), w.Where(), w.Holder)
}

// Wire is the inverse of WaitOf.
func (w Wait) Wire() *wire.Wait {
	return &wire.Wait{
		Waiter: w.Waiter.Wire(), Holder: w.Holder.Wire(), Label: w.Label,
		Table: uint64(w.Table), Mode: uint32(w.Mode), Lo: w.Keys.Lo.Append(nil), Hi: w.Keys.Hi.Append(nil), Gap: w.Gap,
	}
}

// WaitOf reads a wait off the wire.
func WaitOf(w *wire.Wait) Wait {
	return Wait{
		Waiter: IDOf(w.GetWaiter()), Holder: IDOf(w.GetHolder()), Label: strings.Clone(w.GetLabel()),
		Table: keyspace.Table(w.GetTable()), Mode: keyspace.Mode(w.GetMode()),
		Keys: keyspace.Range{Lo: keyspace.Bytes(w.GetLo()), Hi: keyspace.Bytes(w.GetHi())}, Gap: w.GetGap(),
	}
}

// An Error tells a victim which cycle it was on.
type Error struct {
	Cycle  []Wait // the victim's first; of a very long cycle, only some
	Length int    // how many transactions were on it
}

// ErrorOf reads a cycle off the wire.
func ErrorOf(c *wire.Cycle) *Error {
	e := &Error{Length: max(int(c.GetLength()), len(c.GetWaits()))}
	for _, w := range c.GetWaits() {
		e.Cycle = append(e.Cycle, WaitOf(w))
	}
	return e
}

func (e *Error) Error() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v of %d transactions", Err, e.Length)
	separator := ": "
	for _, w := range e.Cycle {
		b.WriteString(separator + w.String())
		separator = "; "
	}
	if more := e.Length - len(e.Cycle); more > 0 {
		fmt.Fprintf(&b, "; and %d more", more)
	}
	if slices.ContainsFunc(e.Cycle, func(w Wait) bool { return w.Gap }) {
		b.WriteString("; " + GapAdvice)
	}
	return b.String()
}

func (e *Error) Unwrap() error { return Err }
