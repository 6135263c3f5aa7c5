package holder

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// Among many calls, one that fails is handed back in a later step. The client stands still in between.
func TestATransactionIsNotIdleBeforeItsFailedCallsAreHandedBack(t *testing.T) {
	const limit = 300 * time.Millisecond
	r := newRig(t)
	txn := r.holding(0)
	var calls []*Call
	for range 2 * r.slice() {
		calls = append(calls, r.lock(txn, 0))
	}
	for _, c := range calls {
		r.fail(c, ErrWithdrawn)
	}
	for _, q := range r.conn.unread {
		if q.Op == wire.Op_UNDO {
			r.confirm(q)
		}
	}
	for r.clock = r.clock.Add(limit); r.Busy(); {
		r.Work(r.clock)
		r.reply(&wire.Reply{Kind: wire.Kind_WANTED, Txn: txn.Seq, IdleLimitNs: int64(limit), BlockingNs: int64(limit)})
	}
	r.wantErr(txn, nil)
}

func TestAClientThatWakesJustBeforeItsLeaseEndsDoesNotRestPastThat(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	txn.Durable = true
	r.lock(txn, 0)
	r.grant(r.want("wait 0")...)
	r.clock = r.link.leased.Add(-TickEvery)
	if r.Tick(r.clock); r.NextTick() > TickEvery {
		t.Error("its transactions would hear late that their locks are gone")
	}
}
