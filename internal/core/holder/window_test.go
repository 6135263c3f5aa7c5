package holder

import (
	"math/rand/v2"
	"testing"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A tape is a connection that keeps what is sent on it.
type tape struct{ sent []*wire.Request }

func (c *tape) Send(r *wire.Request) {
	c.sent = append(c.sent, &wire.Request{Op: r.Op, Txn: r.Txn, Id: r.Id, ProbeCredit: r.ProbeCredit})
}
func (*tape) Close() {}

// One transaction sends most of the requests, to an owner that reads more slowly, and probes come in all the while.
// An owner goes by the last credit for probes that it has read, so an older one must not follow a newer.
func TestRequestsThatPassOthersKeepTheirTransactionsOrderAndTakeBackNoCredit(t *testing.T) {
	const requests = 20 * windowMargin
	h, conn, random := New(Config{}, nil), new(tape), rand.New(rand.NewPCG(1, 0))
	l := &Link{conn: conn}
	read := func(n clock.Time) {
		l.echo = min(l.echo+n, l.sent)
		h.slideWindow(l)
	}
	for id := range uint64(requests) {
		r := h.newRequest(wire.Op_CHECK)
		if r.Id, r.Txn = 1+id, 1; random.IntN(4) == 0 {
			r.Txn = 2 + random.Uint64N(20)
		}
		h.send(l, r)
		h.countProbe(l)
		if random.IntN(100) == 0 {
			read(50)
		}
	}
	for !l.window.waiting.empty() {
		read(50)
	}

	var credit, newest uint64
	var left, passed int
	lastOf := map[uint64]uint64{}
	for _, r := range conn.sent {
		if r.ProbeCredit != 0 && r.ProbeCredit < credit {
			t.Fatalf("a credit of %d follows one of %d", r.ProbeCredit, credit)
		}
		if credit = max(credit, r.ProbeCredit); r.Op != wire.Op_CHECK {
			continue
		}
		if r.Id <= lastOf[r.Txn] {
			t.Fatalf("request %d of transaction %d follows its request %d", r.Id, r.Txn, lastOf[r.Txn])
		}
		if r.Id < newest {
			passed++
		}
		lastOf[r.Txn], newest, left = r.Id, max(newest, r.Id), left+1
	}
	if left != requests || passed == 0 || credit <= l.credit.probesRead {
		t.Errorf("%d of %d requests left, and %d were passed; the owner may send %d probes, and has sent %d", left, requests, passed, credit, l.credit.probesRead)
	}
}
