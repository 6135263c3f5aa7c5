package owner

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func TestASurveyMissesNobodyWhoStays(t *testing.T) {
	suite.Check(t, 1, func(rt *rapid.T) {
		o := serving(t, time.Hour)
		l, _ := connect(o, 1, at(0))
		var open []uint64
		last := uint64(0)
		begin := func() {
			last++
			open = append(open, last)
			for table := range uint64(2) {
				r := lockKey(int64(last), 1)
				r.Txn, r.Id, r.Table = last, 2*last+table, table
				o.Receive(l, r, at(0))
			}
		}
		for range rapid.IntRange(1, 40).Draw(rt, "transactions") {
			begin()
		}
		original := last
		v := &Survey{Holdings: true}
		for o.Survey(v, at(0)) {
			for range rapid.IntRange(0, 2).Draw(rt, "changes") {
				if i := rapid.IntRange(-len(open)/2-1, len(open)-1).Draw(rt, "release"); i >= 0 {
					o.Receive(l, &wire.Request{Op: wire.Op_RELEASE, Txn: open[i], Epoch: 1}, at(0))
					open = slices.Delete(open, i, i+1)
				} else if last < 200 {
					begin()
				}
			}
		}
		for _, txn := range open {
			for table := range uint64(2) {
				if txn <= original && !slices.ContainsFunc(v.Held, func(h Held) bool { return h.Txn.ID.Seq == txn && uint64(h.Table) == table }) {
					rt.Fatalf("transaction %d held a key of table %d throughout, and was not seen", txn, table)
				}
			}
		}
	})
}

func TestSamplesStandForEveryWait(t *testing.T) {
	const waiters = 10 * samplesPerWindow
	o := serving(t, time.Hour)
	l, _ := connect(o, 1, at(0))
	for txn := range uint64(1 + waiters) {
		r := lockKey(7, 1)
		r.Txn = txn
		o.Receive(l, r, at(0))
	}
	samples, calls := o.WaitSamples(nil), 0
	for _, s := range samples {
		calls += s.Calls
	}
	if len(samples) != samplesPerWindow || calls != waiters || samples[0].Claim.String() != "7" {
		t.Errorf("%d samples stand for %d calls, at %v", len(samples), calls, samples[0].Claim)
	}

	// A bucket includes its bound.
	o.Receive(l, &wire.Request{Op: wire.Op_RELEASE, Txn: 0, Epoch: 1}, at(WaitBound(3)))
	o.Receive(l, &wire.Request{Op: wire.Op_WITHDRAW, Txn: 9, Id: 1, Epoch: 1}, at(WaitBound(3)+1))
	if times := o.WaitTimes(); times.Counts != [WaitBuckets + 1]uint64{3: 1, 4: 1} || times.Sum != 2*WaitBound(3)+1 {
		t.Errorf("got %+v", times)
	}
}
