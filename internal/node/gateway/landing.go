package gateway

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/prefetch"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// land is called by the driver, and so leaves the work to finish.
func (st *stream) land(commands ...*command) {
	st.mu.Lock()
	st.landed = append(st.landed, commands...)
	st.mu.Unlock()
	st.landings.Send()
}

// finish answers the commands that have landed, for as long as the stream lasts.
func (st *stream) finish() {
	var tidy atomic.Bool
	look := time.AfterFunc(lingerFor, func() { // a select on timers would cost more than the rest of a small round
		tidy.Store(true)
		st.landings.Send()
	})
	defer look.Stop()
	for l := (&landing{stream: st}); !st.isOver(); st.deliver() {
		if <-st.landings; tidy.CompareAndSwap(true, false) {
			*l = landing{stream: st}
			st.compact()
			look.Reset(lingerFor)
		}
		l.conclude()
	}
	st.gateway.sessions.removeStream(st)
	st.calls.Free()
	st.payer.Free()
}

// A landing is what finish keeps from one round to the next.
type landing struct {
	stream   *stream
	heldBack []*command // see session.holdsBack

	// Only their memory is kept.
	landed, successes []*command
	sessions          []*session
	grant             pb.Grant
	grants            [1]*pb.Grant
}

func (l *landing) conclude() {
	st := l.stream
	st.mu.Lock()
	l.landed, st.landed = st.landed, l.landed[:0]
	st.mu.Unlock()
	for i, c := range l.landed {
		if i+2 < len(l.landed) {
			l.landed[i+1].prefetch()
			prefetch.All(l.landed[i+2])
		}
		if c.heldBack != nil || c.mostTrust > 0 && c.Call.Err == nil {
			l.successes = append(l.successes, c)
		} else {
			st.concludeWithoutTrust(c)
		}
	}
	for _, c := range l.successes {
		l.sessions = append(l.sessions, c.session)
	}
	withTrust(l.sessions, func(i int, t trust) { l.tell(l.successes[i], t) })
	if held := l.heldBack; len(held) > 0 {
		l.heldBack = nil
		time.AfterFunc(holdBackFor, func() { st.land(held...) })
	}
	clear(l.landed)
	clear(l.successes)
	clear(l.sessions)
	l.successes, l.sessions = l.successes[:0], l.sessions[:0]
}

func (c *command) prefetch() {
	prefetch.All(c.Call)
	prefetch.All(c.Txn)
	prefetch.All(c.session)
}

func (st *stream) concludeWithoutTrust(c *command) {
	err, pause := c.Call.Err, c.Call.Pause
	if c.asked != nil {
		_, _, err = c.outcome(nil)
	} else if err == holder.ErrWithdrawn {
		err = c.Why
	}
	if c.close(); c.releases {
		err = c.session.released(err)
	} else if err != nil {
		err = c.session.explain(err)
	}
	if pause > 0 {
		st.replyAfter(pause, c, err)
	} else {
		st.reply(c, &pb.Answer{Savepoint: c.savepoint}, err)
	}
}

// replyAfter answers a release late, so that its caller does not retry too soon: see holder.Call.Pause.
func (st *stream) replyAfter(pause time.Duration, c *command, err error) {
	time.AfterFunc(pause, func() {
		st.reply(c, &pb.Answer{}, err)
		st.deliver()
	})
}

// tell is session.promiseAll without a goroutine to wait in.
func (l *landing) tell(c *command, t trust) {
	answer := c.heldBack
	if answer == nil {
		answer = new(pb.Answer)
		if l.grants[0] = &l.grant; c.asked != nil {
			answer.Grants, answer.Keys, _ = c.outcome(l.grants[:])
		}
		c.close()
	}
	ms, covered, err := c.session.promiseOn(t, c.arrived, c.mostTrust)
	if answer.TrustMs = ms; !c.session.holdsBack(covered, err) {
		l.stream.reply(c, answer, err)
		return
	}
	if c.heldBack == nil {
		c.heldBack = proto.CloneOf(&pb.Answer{Grants: answer.Grants, Keys: answer.Keys})
	}
	l.heldBack = append(l.heldBack, c)
}

func (st *stream) reply(c *command, a *pb.Answer, err error) {
	if c.paid > 0 {
		st.calls.Shrink(c.paid)
	}
	a.Id = c.id
	st.answer(a, err)
	c.recycle()
}

// renew brings trust for each transaction that has locks, and a verdict for each that has ended. It promises no more than a grant does,
// so that no later grant is held back.
func (st *stream) renew(c *command) {
	open := st.open()
	answer := &pb.Answer{Renewed: make([]uint64, 0, len(open)), RenewedMs: make([]uint32, 0, len(open))}
	withTrust(open, func(i int, t trust) {
		if ms, _, err := open[i].promiseOn(t, c.arrived, grantTrust); ms > 0 {
			answer.Renewed, answer.RenewedMs = append(answer.Renewed, open[i].number), append(answer.RenewedMs, ms)
		} else if err != nil && !inDoubt(err) {
			open[i].tellVerdict(err)
		}
	})
	st.reply(c, answer, nil)
}

// tellVerdict tells the stream's caller, once, of an end that it has not asked for. The stream then renews the lease no more.
func (s *session) tellVerdict(cause error) {
	s.mu.Lock()
	news := s.stream != nil && s.interest == wanted
	s.interest = max(s.interest, told)
	s.mu.Unlock()
	if news {
		s.stream.answer(&pb.Answer{Ended: s.number}, cause)
		s.stream.deliver()
	}
}
