package deadlock

import (
	"testing"

	"rowlock/internal/net/wire"
)

// namesOfHub returns what the checks of one call are named, if it is on a cycle of two with each of the others.
func namesOfHub(stamp uint32, others ...uint64) (names []uint64) {
	member := func(seq uint64) *wire.Member {
		return &wire.Member{Id: TxnID{1, seq}.Wire(), Born: int64(seq)}
	}
	hub := &wire.Waiter{Member: member(1), Call: 1, PerCycle: true}
	var spokes []*wire.Waiter
	for _, seq := range others {
		hub.HolderClients, hub.HolderSeqs, hub.Stamps = append(hub.HolderClients, 1), append(hub.HolderSeqs, seq), append(hub.Stamps, 0)
		spokes = append(spokes, &wire.Waiter{Member: member(seq), Call: seq, HolderClients: []uint64{1}, HolderSeqs: []uint64{1}, Stamps: []uint32{stamp}})
	}
	for _, check := range newPlan([]*wire.SweepReply{{Waiters: []*wire.Waiter{hub}}, {Waiters: spokes}}).checks[0].Checks {
		names = append(names, check.Edges)
	}
	return names
}

func TestACycleKeepsItsNameUntilOneOfItsEdgesMayHaveLapsed(t *testing.T) {
	alone := namesOfHub(0, 2)
	if beside := namesOfHub(0, 2, 3); len(beside) != 2 || beside[0] != alone[0] || beside[1] == alone[0] {
		t.Errorf("alone it is named %x, and beside another %x", alone, beside)
	}
	if lapsed := namesOfHub(1, 2); lapsed[0] == alone[0] {
		t.Error("an edge at another owner has a new stamp, and the name is the same")
	}
}

// 1 waits for 2, which is on a ring of three with it and each of the others.
func TestCyclesShareNoCheckOfACallWhoseAnswerIsLate(t *testing.T) {
	waiter := func(seq uint64, holders ...uint64) *wire.Waiter {
		w := &wire.Waiter{Member: &wire.Member{Id: TxnID{0, seq}.Wire(), Born: int64(seq)}, Call: seq, HolderSeqs: holders}
		w.HolderClients, w.Stamps = make([]uint64, len(holders)), make([]uint32, len(holders))
		return w
	}
	for late, want := range map[bool]int{false: 1, true: 2} {
		first := waiter(1, 2)
		first.PerCycle = late
		p := newPlan([]*wire.SweepReply{{Waiters: []*wire.Waiter{first}}, {Waiters: []*wire.Waiter{waiter(2, 3, 4), waiter(3, 1), waiter(4, 1)}}})
		if got := len(p.checks[0].Checks); got != want {
			t.Errorf("late: %t; the call has %d checks", late, got)
		}
	}
}
