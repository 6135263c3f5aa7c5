package gateway

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/prefetch"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// A landing answers the commands of a desk that the driver has finished. It is what those rounds keep from one to the next.
type landing struct {
	desk     *desk
	heldBack []*command // see session.holdsBack

	// Only their memory is kept.
	successes []*command
	sessions  []*session
	streams   []*stream // that have answers
	grant     pb.Grant
	grants    [1]*pb.Grant
}

// conclude goes through a burst in parts, so that the first answers do not wait for the last.
func (l *landing) conclude(landed []*command) {
	for part := range slices.Chunk(landed, keptRound) {
		l.concludePart(part)
	}
}

func (l *landing) concludePart(landed []*command) {
	for i, c := range landed {
		if i+2 < len(landed) {
			landed[i+1].prefetch()
			prefetch.All(landed[i+2])
		}
		st := c.session.stream
		l.desk.marks.noteWait(c.InLobby)
		if !st.inRound {
			st.inRound, l.streams = true, append(l.streams, st)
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
		time.AfterFunc(holdBackFor, func() { l.desk.landings.add(held...) })
	}
	for _, st := range l.streams {
		st.inRound = false
		st.deliver()
	}
	clear(l.streams)
	clear(l.successes)
	clear(l.sessions)
	l.successes, l.sessions, l.streams = l.successes[:0], l.sessions[:0], l.streams[:0]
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
		c.session.stream.reply(c, answer, err)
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
		if ms, _, err := open[i].promiseOn(t, c.arrived, st.gateway.grantTrust()); ms > 0 {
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
