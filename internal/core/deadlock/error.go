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

// The report of a long cycle is cut short, and so are long keys, so that a confirmation is small beside a link's buffers.
// That leaves room for about a hundred waits.
const (
	maxReportBytes = 8 << 10
	maxReportKey   = 64
	maxReportWaits = maxReportBytes / 24 // no real wait is shorter
)

func appendWait(report []byte, w Wait, always bool) []byte {
	if len(report) > maxReportBytes && !always {
		return report
	}
	// Encoded messages, one after the other, read as one with their lists joined.
	more, _ := (&wire.Report{Waits: []*wire.Wait{w.Wire()}}).MarshalVT()
	return append(report[:len(report):len(report)], more...)
}

// Wire returns w as a report tells it.
func (w Wait) Wire() *wire.Wait {
	short := func(k keyspace.Key) []byte { return k.Append(nil)[:min(k.Len(), maxReportKey)] }
	return &wire.Wait{
		Waiter: w.Waiter.Wire(), Holder: w.Holder.Wire(), Label: w.Label,
		Table: uint64(w.Table), Mode: uint32(w.Mode), Lo: short(w.Keys.Lo), Hi: short(w.Keys.Hi),
	}
}

// WaitOf is the inverse of Wire.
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
	var report wire.Report
	_ = report.UnmarshalVT(p.GetConfirmation().GetReport()) // a garbled report leaves the verdict as it is
	var waits []Wait
	for _, w := range slices.Backward(report.Waits[:min(len(report.Waits), maxReportWaits)]) {
		waits = append(waits, WaitOf(w))
	}
	victim := IDOf(p.GetTarget().GetId())
	first := max(0, slices.IndexFunc(waits, func(w Wait) bool { return w.Waiter == victim }))
	length := max(int(p.GetLength()), len(waits))
	if isWhole(waits) {
		length = len(waits) // the confirmation may have gone back by another way than the one that the search counted
	}
	return &Error{Cycle: slices.Concat(waits[first:], waits[:first]), Length: length}
}

// Members names the cycle as wire.Sighting.Members does. It returns 0 if the report has been cut short.
func (e *Error) Members() (members uint64) {
	if !isWhole(e.Cycle) {
		return 0
	}
	for _, w := range e.Cycle {
		members += w.Waiter.hash()
	}
	return members
}

// isWhole reports whether each wait leads to the next, and the last to the first.
func isWhole(cycle []Wait) bool {
	for i, w := range cycle {
		if w.Holder != cycle[(i+1)%len(cycle)].Waiter {
			return false
		}
	}
	return len(cycle) > 1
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
