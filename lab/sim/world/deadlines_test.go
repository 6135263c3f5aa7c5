//go:build unix && !race

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/admission"
	"rowlock/lab/suite"
)

// hastyPatience is the deadline of each attempt in offerInHaste.
const hastyPatience = 200 * time.Millisecond

// offerInHaste is offer for callers who soon give up, and then try again at once.
func (l *office) offerInHaste(load float64, length time.Duration, retries int) {
	for range int(load * officePeak * length.Seconds()) {
		c, in := l.anyClient(), l.Between(0, length)
		x := &remittance{due: l.Now + in, txn: l.begin(c)}
		l.remittances = append(l.remittances, x)
		c.After(in, func() { l.attempt(x, retries) })
	}
	l.run(length)
}

// A hastyCall is an admission.Caller with a deadline.
type hastyCall struct{ *officeCall }

func (c hastyCall) IsLate() bool { return c.Deadline.Sub(c.of.client.Clock()) <= hastyPatience/8 }

func (l *office) attempt(x *remittance, retries int) {
	client, try := x.client, &remittance{txn: l.begin(x.client)}
	control, order := l.admission[client], l.Rand.Perm(len(l.tables))[:2]
	first, second := l.tables[slices.Min(order)], l.tables[slices.Max(order)]
	conclude := func(committed bool) {
		if x.ended, x.committed = l.Now, committed; !committed && retries > 0 {
			client.After(0, func() { l.attempt(x, retries-1) })
		}
	}
	if control.Admit(first, client.Clock()) != admission.Admitted {
		conclude(false)
		return
	}
	try.Persistent = true
	end := func(committed bool) {
		try.release()
		control.Leave()
		conclude(committed)
	}
	var call *officeCall
	deadline, isOver := client.Clock().Add(hastyPatience), false
	call = l.newCall(try, first, end, func() {
		if isOver {
			end(false)
			return
		}
		call = l.newCall(try, second, end, func() { client.After(time.Millisecond, func() { end(true) }) })
		call.Ticket, call.Deadline = control.Enter(second), deadline
		call.LetIn()
	})
	call.Deadline = deadline
	entry := control.Arrive(first, &call.Ticket)
	if entry != nil {
		entry.Join(hastyCall{call})
	} else {
		call.LetIn()
	}
	client.After(hastyPatience, func() {
		if isOver = true; entry != nil && entry.Leave() {
			call.Ticket.Served()
			end(false)
		} else { // after any start that is under way
			client.After(0, func() { client.Holder.Withdraw(&call.Call, client.Clock()) })
		}
	})
}

func wantOutageToEnd(t *testing.T, retries int) {
	t.Helper()
	const load, outage = 0.7, 3 * time.Second
	l := newOffice(2)
	l.offerInHaste(load, time.Second, retries)
	l.LoseQuorum(outage)
	for _, name := range l.etcd.coordinators[:len(l.etcd.coordinators)/2+1] {
		l.Pause(&l.etcd.coordinatorAt(name).Process, outage)
	}
	l.offerInHaste(load, outage, retries)
	over := l.Now
	if _, failed := l.p99(over-2*time.Second, nil); failed == 0 {
		t.Fatal("there was no outage")
	}
	l.offerInHaste(load, 4*time.Second, retries)
	l.wantWell(t, over+2*time.Second, nil, 100*time.Millisecond)
}

func TestAnOutageEndsForHastyCallersThatRetryOnce(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	wantOutageToEnd(t, 1)
}

func TestAnOutageEndsForHastyCallersThatRetryThreeTimes(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	wantOutageToEnd(t, 3)
}

// The pile stands in the line for credit here, and not in a backlog or a lobby.
func TestASurgeEndsForHastyCallersThatRetryThreeTimes(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const slowness, retries = 2, 3
	l := newOffice(2)
	l.isEven, l.Nodes[1].Cost = true, slowness*messageCost
	l.offerInHaste(2.0/slowness, 2*time.Second, retries)
	over := l.Now
	l.offerInHaste(0.7/slowness, 4*time.Second, retries)
	l.wantWell(t, over+2*time.Second, nil, 100*time.Millisecond)
}
