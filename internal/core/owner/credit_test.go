package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestAnOwnerIsOverloadedOnlyIfFewerCallsWouldHelp(t *testing.T) {
	for name, c := range map[string]struct {
		idle                  time.Duration
		exhausted, overloaded bool
		size                  int
	}{
		"it cannot keep up":           {0, true, true, 400},
		"it is busy, and keeps up":    {0, false, false, 400},
		"the route has become slower": {reviewEvery / 2, true, false, mostPool},
		"it is calm":                  {reviewEvery / 2, false, false, usualPool},
	} {
		p, now := pool{size: usualPool, cores: 1}, clock.Time(time.Hour)
		for range 20 {
			now, p.spent, p.exhausted = now.Add(reviewEvery), 500, c.exhausted
			p.review(reviewEvery, c.idle, now)
		}
		if overloaded := now < p.overloadedUntil; overloaded != c.overloaded || p.size != c.size {
			t.Errorf("%s: the pool is %d, and overloaded is %v", name, p.size, overloaded)
		}
	}
}

// One client overstates its demand, and another's clock says that each of its requests has queued for longer than the last.
func TestNoClientTalksDownTheCreditOfAnother(t *testing.T) {
	o := serving(t, time.Hour)
	honest, told := connect(o, 1, at(0))
	greedy, _ := connect(o, 2, at(0))
	late, _ := connect(o, 3, at(0))
	for i := range uint64(100) {
		now := time.Duration(i) * 10 * time.Millisecond
		o.NoteIdle(now, at(now))
		for l, unread := range map[*Link]uint32{honest: 0, greedy: 1 << 31, late: 0} {
			r := lockKey(int64(l.client.id>>8+i), 1)
			r.Txn = 1 + i
			if r.Unread, r.Sent = unread, int64(now); l == late {
				r.Sent = -r.Sent
			}
			o.Receive(l, r, at(now))
		}
		if r := told.last(); r.Credit < usualPool/3 || r.Overloaded {
			t.Fatalf("after %v the honest one is told %v", now, r)
		}
	}
}
