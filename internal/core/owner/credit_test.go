package owner

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// callFor has l make a call every millisecond for four seconds, and returns the last reply.
func callFor(o *Owner, l *Link, told *inbox, waited time.Duration, usesAll bool) *wire.Reply {
	for i := range uint64(4000) {
		r := lockKey(int64(l.client.id>>8+i), 1)
		r.Txn = 1 + i
		if usesAll {
			r.Unread = told.last().Credit - 1
		}
		l.NoteWait(waited)
		o.Receive(l, r, at(time.Duration(i)*time.Millisecond))
	}
	return told.last()
}

func TestALinkIsOverloadedOnlyIfFewerCallsWouldHelp(t *testing.T) {
	for name, c := range map[string]struct {
		waited              time.Duration
		usesAll, overloaded bool
		least, most         uint32
	}{
		"it cannot keep up":           {4500 * time.Microsecond, true, true, 10, 400},
		"it is starved":               {time.Second, true, true, 1, 1},
		"it is busy, and keeps up":    {4500 * time.Microsecond, false, false, 10, 400},
		"the route has become slower": {0, true, false, 4000, mostCredit},
		"it is calm":                  {0, false, false, unusedCredit / 4, unusedCredit},
	} {
		o := serving(t, time.Hour)
		l, told := connect(o, 1, at(0))
		if r := callFor(o, l, told, c.waited, c.usesAll); r.Overloaded != c.overloaded || r.Credit < c.least || r.Credit > c.most {
			t.Errorf("%s: the credit is %d, and overloaded is %v", name, r.Credit, r.Overloaded)
		}
	}
}

// One client overstates its demand, another's clock says that each of its requests has queued for longer than the last,
// and the requests of a third really do.
func TestNoClientTalksDownTheCreditOfAnother(t *testing.T) {
	o := serving(t, time.Hour)
	honest, told := connect(o, 1, at(0))
	greedy, _ := connect(o, 2, at(0))
	late, _ := connect(o, 3, at(0))
	flooding, _ := connect(o, 4, at(0))
	for i := range uint64(100) {
		now := time.Duration(i) * 10 * time.Millisecond
		flooding.NoteWait(now)
		for l, unread := range map[*Link]uint32{honest: 0, greedy: 1 << 31, late: 0, flooding: 1 << 31} {
			r := lockKey(int64(l.client.id>>8+i), 1)
			r.Txn = 1 + i
			r.Unread, r.Sent = unread, int64(now)
			if l == late {
				r.Sent = -r.Sent
			}
			o.Receive(l, r, at(now))
		}
		if r := told.last(); r.Credit < unusedCredit/4 || r.Overloaded {
			t.Fatalf("after %v the honest one is told %v", now, r)
		}
	}
}
