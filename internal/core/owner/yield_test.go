package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestAClientSpeaksOnlyOfItsOwnYield(t *testing.T) {
	o := serving(t, time.Hour)
	holder, _ := connect(o, 1, at(0))
	waiter, _ := connect(o, 2, at(0))
	lock := func(l *Link, label string) {
		r := lockKey(5, 1)
		r.Label, r.MayYield, r.Alone = label, true, true
		o.Receive(l, r, at(0))
	}
	progress := func(p wire.Progress) {
		o.Receive(holder, &wire.Request{Op: wire.Op_PROGRESS, Txn: 1, Epoch: 1, Progress: p}, at(0))
	}
	forged := &wire.Request{Op: wire.Op_YIELD, Txn: 1, Epoch: 1, Obstacle: &wire.Obstacle{
		Wait: &wire.Wait{Waiter: deadlock.TxnID{Client: 9, Seq: 9}.Wire(), Label: "innocent", Lo: make([]byte, 8000)},
	}}
	lock(holder, "refund")
	progress(wire.Progress_YIELDING)
	o.Receive(holder, forged, at(0))
	if len(o.Yields()) > 0 {
		t.Fatalf("it held up nobody, and is remembered as %+v", o.Yields())
	}
	lock(waiter, "payment")
	progress(wire.Progress_RUNNING) // which can cross WANTED on its way
	for range 100 {
		o.Receive(holder, forged, at(0))
	}
	yields := o.Yields()
	if n := o.Stats(at(0)).Yields; len(yields) != 1 || n != 1 {
		t.Fatalf("one yield is remembered %d times, and counted %d times", len(yields), n)
	}
	y, id := yields[0], deadlock.TxnID{Client: holder.client.id, Seq: 1}
	if y.Stuck.Waiter != id || y.Stuck.Label != "refund" || y.Stuck.Keys.Lo.Len() > 64 || y.HeldUp.Holder != id || y.HeldUp.Label != "payment" {
		t.Errorf("it is remembered as %+v", y)
	}
}

// A client acts on WANTED only while it is stuck. If that comes and goes, every round's reminder can fall in between.
func TestAHolderThatWouldYieldIsToldAtOnceOfAWaiterThatIsParkedElsewhere(t *testing.T) {
	o := serving(t, time.Hour)
	read := lockKey(1, 1)
	read.Mode, read.MayYield = uint32(keyspace.Shared), true
	var readers [2]*Link
	var inboxes [2]*inbox
	for i := range readers {
		readers[i], inboxes[i] = connect(o, byte(1+i), at(0))
		o.Receive(readers[i], read, at(0))
	}
	writer, _ := connect(o, 3, at(0))
	o.Receive(writer, lockKey(1, 1), at(0))
	for _, l := range readers { // the writer stays parked on one of them
		o.Receive(l, &wire.Request{Op: wire.Op_PROGRESS, Txn: 1, Epoch: 1, Progress: wire.Progress_YIELDING}, at(0))
	}
	for i, in := range inboxes {
		if !slices.ContainsFunc(in.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_WANTED }) {
			t.Errorf("reader %d has not been told", i)
		}
	}
}
