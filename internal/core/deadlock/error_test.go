package deadlock

import (
	"testing"

	"rowlock/internal/net/wire"
)

// A search that has reached a member in two ways is confirmed by the first, which need not be as long as the one that closed the cycle.
func TestAnErrorCountsTheMembersThatItLists(t *testing.T) {
	const members = 3
	var report wire.Report
	for i := range uint64(members) {
		report.Waits = append(report.Waits, Wait{Waiter: TxnID{Seq: members - i}, Holder: TxnID{Seq: (members-i)%members + 1}}.Wire())
	}
	whole, _ := report.MarshalVT()
	report.Waits = report.Waits[:2]
	part, _ := report.MarshalVT()
	for _, searched := range []uint32{2, 3, 4} {
		if e := ErrorOf(&wire.Probe{Length: searched, Confirmation: &wire.Confirmation{Report: whole}}); e.Length != members {
			t.Errorf("after a search of %d edges: %v", searched, e)
		}
	}
	if e := ErrorOf(&wire.Probe{Length: 200, Confirmation: &wire.Confirmation{Report: part}}); e.Length != 200 {
		t.Errorf("of a long cycle: %v", e)
	}
}
