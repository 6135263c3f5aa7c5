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
	Keys           keyspace.Range // a key or range on which the two meet; keys are cut to 64 bytes
}

func (w Wait) String() string {
	waiter := w.Waiter.String()
	if w.Label != "" {
		waiter += fmt.Sprintf(" (%q)", w.Label)
	}
	return fmt.Sprintf("%s waits for %s %s in table %s, held by %s", waiter, w.Mode, w.Keys, w.Table, w.Holder)
}

// WaitOf reads a Wait off the wire.
func WaitOf(w *wire.Wait) Wait {
	return Wait{
		Waiter: IDOf(w.GetWaiter()), Holder: IDOf(w.GetHolder()), Label: w.GetLabel(),
		Table: keyspace.Table(w.GetTable()), Mode: keyspace.Mode(w.GetMode()),
		Keys: keyspace.Range{Lo: keyspace.Bytes(w.GetLo()), Hi: keyspace.Bytes(w.GetHi())},
	}
}

// An Error tells a victim which cycle it was on.
type Error struct {
	Cycle  []Wait // the victim's first; of a very long cycle, only some
	Length int    // how many transactions were on it
}

// ErrorOf reads the cycle off a confirmation that has reached its victim.
func ErrorOf(p *wire.Probe) *Error {
	var story wire.Story
	_ = story.UnmarshalVT(p.GetConfirmation().GetStory()) // a garbled story leaves the verdict as it is
	var waits []Wait
	for _, w := range slices.Backward(story.Waits[:min(len(story.Waits), maxStoryWaits)]) {
		waits = append(waits, WaitOf(w))
	}
	victim := IDOf(p.GetTarget().GetId())
	first := max(0, slices.IndexFunc(waits, func(w Wait) bool { return w.Waiter == victim }))
	return &Error{Cycle: slices.Concat(waits[first:], waits[:first]), Length: int(p.GetLength())}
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
	return b.String()
}

func (e *Error) Unwrap() error { return Err }
