package driver

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

func TestOnlySleepersWhoseCallsLastAreRousedAndOnlyOnce(t *testing.T) {
	var s sleepers
	var calls []*Call
	const gap = soundSleep / 10
	for i, now := 0, clock.Now(); i < 100; i, now = i+1, now.Add(gap) {
		c := &Call{done: make(chan struct{}, 2), sleep: sleep{sound: true}}
		calls = append(calls, c)
		if s.add(c, now); i%3 == 2 {
			s.remove(calls[i-2])
		}
		s.rouse(now)
	}
	for i, c := range calls {
		if roused, due := len(c.done), i%3 != 0 && i < 90; roused > 1 || due != (roused == 1) {
			t.Errorf("call %d was roused %d times", i, roused)
		}
	}
	if len(s.calls) > 20 {
		t.Errorf("%d places are kept for the last ten calls", len(s.calls))
	}
}

func TestACallAtABusyDriverStillEndsWithItsContextOrTimeout(t *testing.T) {
	_, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	d := startPool(t, addr).Pick(0, clock.Now())
	if err := tryLock(t.Context(), d, 1); err != nil {
		t.Fatal(err)
	}
	d.waking.Add(1)
	defer d.waking.Add(-1)
	for _, tc := range []struct {
		cancelAfter, timeout time.Duration
		want                 error
	}{
		{soundSleep / 10, time.Hour, context.Canceled},
		{time.Minute, 5 * soundSleep, context.DeadlineExceeded},
	} {
		began, c := time.Now(), NewCall()
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(tc.cancelAfter, cancel).Stop()
		_ = c.SetLock(d.Shards(), 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)})
		err := d.DoWithin(ctx, &holder.Txn{Seq: lastSeq.Add(1)}, c, tc.timeout)
		if took := time.Since(began); err != tc.want || took < min(tc.cancelAfter, tc.timeout) || c.sleep.since == 0 {
			t.Errorf("%+v: %v after %v, asleep since %v", tc, err, took, c.sleep.since)
		}
	}
}
