package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func (r *rig) survey(v *Survey) *Survey {
	for r.Survey(v, r.now) {
	}
	return v
}

func TestASurveyMissesNobodyWhoStays(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	const txns = 300
	for txn := range uint64(txns) {
		p.ok(lockOf(txn, 1, int64(txn)))
	}
	v := &Survey{Holdings: true}
	for leaving := uint64(1); r.Survey(v, r.now); leaving += 2 {
		p.send(releaseOf(leaving % txns))
		p.send(lockOf(txns+leaving, 1, txns+int64(leaving)))
	}
	seen := map[deadlock.TxnID]bool{}
	for _, h := range v.Held {
		seen[h.Txn.ID] = true
	}
	for txn := uint64(0); txn < txns; txn += 2 {
		if !seen[p.id(txn)] {
			t.Errorf("it missed transaction %d", txn)
		}
	}
}

func TestASurveyShowsWaitsAndCountsThoseWhoHaveYielded(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	a.ok(with(lockOf(1, 1, 5, 6), func(q *wire.Request) { q.Label = "settlement" }))
	r.pass(time.Second, a, b)
	const calls = 3 * waitsAtOnce / 2
	b.ok(lockOf(1, 1, 9))
	for call := range uint64(calls) {
		b.waits(with(lockOf(1, 2+call, 5), func(q *wire.Request) { q.Floor = 2 }))
	}
	for txn := range uint64(3) {
		b.waits(a.awaited(1, inManner(wire.Manner_AWAIT, lockOf(2+txn, 1, 6))))
	}
	b.waits(inManner(wire.Manner_SHADOW, lockOf(9, 1, 6)))
	for name, c := range map[string]struct {
		Filter
		held, waiting, yielded int
	}{
		"all":           {Filter{}, 2, calls, 3},
		"label":         {Filter{Label: "settle"}, 1, 0, 3},
		"key":           {Filter{Key: new(keyspace.Int(5))}, 1, calls, 0},
		"age":           {Filter{Older: time.Second}, 1, 0, 3},
		"another table": {Filter{Table: new(keyspace.Table(1))}, 0, 0, 0},
		"transaction":   {Filter{Txns: map[deadlock.TxnID]bool{b.id(1): true}}, 1, calls, 0},
	} {
		v := r.survey(&Survey{Filter: c.Filter, Holdings: true, Waits: true})
		waiting, yielded := 0, 0
		for _, w := range v.Waiting {
			if !w.Extra && w.Blocker.ID == a.id(1) && w.Waiter.Waits && w.Blocker.Idle == time.Second {
				waiting++
			}
		}
		for _, o := range v.Obstacles {
			yielded = o.Yielded
		}
		if len(v.Held) != c.held || waiting != c.waiting || yielded != c.yielded || len(v.Obstacles) > 1 {
			t.Errorf("%s: %d held, %d waiting, and the obstacles are %+v", name, len(v.Held), waiting, v.Obstacles)
		}
	}
}

func TestSamplesAndTimesStandForEveryWait(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.ok(lockOf(0, 1, 5))
	const waits = 1000
	for txn := range uint64(waits) {
		p.waits(lockOf(1+txn, 1, 5))
		r.pass(ms)
		p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1 + txn, Call: 1, LastCall: 1})
	}
	sampled := 0
	for _, s := range r.WaitSamples(nil) {
		if s.Blocker == p.id(0) && s.Claim.Lo == keyspace.Int(5) {
			sampled += s.Calls
		}
	}
	if times := r.WaitTimes(); sampled != waits || times.Sum != waits*ms || times.Counts[5] != waits {
		t.Errorf("the samples stand for %d, and the times are %v", sampled, times)
	}
}

func TestASurveyShowsNoWaitsOfAShardThatIsBeingDropped(t *testing.T) {
	r := newRig(t, Config{Slice: 1})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 1))
	p.ok(lockOf(2, 1, 2))
	p.waits(lockOf(1, 2, 2))
	v := &Survey{Waits: true}
	r.config.Between = func() clock.Time {
		for r.Survey(v, r.now) {
		}
		return r.now
	}
	if r.Seal(0, r.now); len(v.Waiting) > 0 {
		t.Errorf("it shows %+v", v.Waiting)
	}
}
