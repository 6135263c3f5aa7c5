package owner

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

func TestOnlyAGateThatStaysClosedIsAJam(t *testing.T) {
	o := serving(t, time.Hour)
	l, _ := connect(o, 1, at(0))
	last := uint64(0)
	arrive := func(now time.Duration) {
		last++
		r := lockKey(int64(last), 1)
		r.Txn, r.Table, r.Alone = last, 7, true
		o.Receive(l, r, at(now))
	}
	leave := func(txn uint64, now time.Duration) {
		o.Receive(l, &wire.Request{Op: wire.Op_WITHDRAW, Txn: txn, Id: 1, Epoch: 1}, at(now))
	}
	// Nobody finishes, and the owner gets no Tick, so the gate gets no more permits.
	for o.Stats(at(0)).Outside == 0 {
		arrive(0)
	}
	admitted := int(last - 1)
	arrive(600 * time.Millisecond)
	arrive(700 * time.Millisecond)
	leave(last-2, 800*time.Millisecond)
	if jams := o.Jams(at(JamAfter - 1)); len(jams) > 0 {
		t.Errorf("too soon: %+v", jams)
	}
	want := Jam{Table: 7, Lasted: JamAfter, Oldest: 400 * time.Millisecond, Outside: 2, Holders: admitted}
	if jams := o.Jams(at(JamAfter)); len(jams) != 1 || jams[0] != want {
		t.Errorf("got %+v, want %+v", jams, want)
	}
	v := &Survey{Waits: true}
	for o.Survey(v, at(JamAfter)) {
	}
	if w := v.Waiting; len(w) != 2 || !w[0].Outside || !w[1].Outside || w[0].Table != 7 {
		t.Errorf("the survey found %+v", w)
	}

	leave(last-1, JamAfter)
	leave(last, JamAfter)
	arrive(JamAfter)
	if jams, outside := o.Jams(at(JamAfter+time.Millisecond)), o.Stats(at(JamAfter+time.Millisecond)).Outside; len(jams) > 0 || outside != 1 {
		t.Errorf("after a break, %d calls are outside, in %+v", outside, jams)
	}
}
