package gateway

import (
	"time"

	"rowlock/internal/core/holder"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// land is called by the driver, and so leaves the work to finish.
func (st *stream) land(c *command) {
	st.mu.Lock()
	st.landed = append(st.landed, c)
	st.mu.Unlock()
	st.landings.Send()
}

// finish answers the commands that have landed, for as long as the stream lasts.
func (st *stream) finish() {
	look := time.NewTicker(lingerFor)
	defer look.Stop()
	var landed []*command
	for !st.isOver() {
		var again <-chan time.Time
		if len(st.heldBack) > 0 {
			again = time.After(holdBackFor)
		}
		select {
		case <-st.landings:
		case <-again:
		case <-look.C:
			landed = nil
			st.compact()
		}
		st.mu.Lock()
		landed, st.landed = st.landed, landed[:0]
		st.mu.Unlock()
		for _, c := range landed {
			st.conclude(c)
		}
		clear(landed)
		st.tellHeldBack()
		st.deliver()
	}
	st.gateway.sessions.removeStream(st)
	st.payer.Free()
}

func (st *stream) conclude(c *command) {
	if c.lock == nil {
		err := c.flight.Call.Err
		if err == holder.ErrWithdrawn {
			err = c.flight.Why
		}
		c.flight.Call.Free()
		c.then(c, err)
		return
	}
	grants, picked, err := c.lock.outcome()
	if c.lock.close(); err != nil {
		st.reply(c, &pb.Answer{}, err)
		return
	}
	st.tell(success{c, &pb.Answer{Grants: grants, Keys: picked}, grantTrust})
}

func (st *stream) succeeded(c *command, err error) { st.reply(c, &pb.Answer{}, c.session.explain(err)) }

func (st *stream) validated(c *command, err error) {
	if err != nil {
		st.succeeded(c, err)
		return
	}
	st.tell(success{c, &pb.Answer{}, c.session.lease})
}

func (st *stream) reply(c *command, a *pb.Answer, err error) {
	c.free()
	a.Id = c.id
	st.answer(a, err)
}

// A success is an answer that brings trust, of which it may have so much.
type success struct {
	*command
	answer *pb.Answer
	most   time.Duration
}

// tell is session.promiseAll without a goroutine to wait in.
func (st *stream) tell(s success) {
	trust, settled, err := s.session.tryPromiseAll(s.arrived, s.most)
	if !settled {
		st.heldBack = append(st.heldBack, s)
		return
	}
	s.answer.TrustMs = trust
	st.reply(s.command, s.answer, err)
}

func (st *stream) tellHeldBack() {
	if len(st.heldBack) == 0 || time.Since(st.triedAgain) < holdBackFor {
		return
	}
	waiting := st.heldBack
	st.heldBack = nil
	for _, s := range waiting {
		st.tell(s)
	}
	st.triedAgain = time.Now()
}

// renew brings trust for each transaction that has locks, and a verdict for each that has ended. It promises no more than a grant does,
// so that no later grant is held back.
func (st *stream) renew(c *command) {
	answer := new(pb.Answer)
	for _, s := range st.open() {
		if trust, _, err := s.promise(c.arrived, grantTrust); trust > 0 {
			answer.Renewed, answer.RenewedMs = append(answer.Renewed, s.number), append(answer.RenewedMs, trust)
		} else if err != nil && !inDoubt(err) {
			s.tellVerdict(err)
		}
	}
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
