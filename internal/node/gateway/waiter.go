package gateway

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
)

// Before a holder yields, its owner asks whether the waiter still waits (rule 24). The gateway's client does not know,
// for a cancellation may be on its way. So the question is passed on as a ping, whose answer follows all that the caller
// has written. A caller in HTTP/1 or behind a proxy cannot be asked, and is taken to wait.
//
// The same goes for the probes that confirm a cycle (rule 13). But a cycle must end in time, so those do not wait for ever.
//
// Each connection is asked by itself. One that a firewall has forgotten never answers, and its calls stay while the caller goes on with another.

// silentAfter is when a caller that has not answered is taken to wait, as a silent client is (rule 14).
const silentAfter = holder.DefaultLease

// questions are those that a session has yet to pass on. Their mutex is taken in the client's steps, as that of the session must not be.
type questions struct {
	mu    sync.Mutex // also for the fields of the lines
	lines []*line
}

// A line is the open calls of a session on one connection, or all of those whose callers cannot be asked.
type line struct {
	charge *callers.Charge // of its first call, which stands for the connection
	calls  []*openCall
	latest map[holder.Subject]holder.Question
	// The inquiry that is under way, and the one for all that has come since it began. Each may be nil.
	current, next *inquiry
	early         *inquiry     // under way only to find a silence soon, or nil. No other waits for its turn behind that.
	owed          atomic.Int32 // how many inquiries wait for the answer to a ping
}

// An inquiry is one run of hearOfCancellations, or of askEarly.
type inquiry struct {
	began time.Time
	done  chan struct{}
}

// lineOf returns the line for a request, or nil. The mutex is held.
func (all *questions) lineOf(request *callers.Charge) *line {
	asks := request.ShowsDelivery()
	for _, l := range all.lines {
		if l.charge.ShowsDelivery() == asks && (!asks || l.charge.SharesConnection(request)) {
			return l
		}
	}
	return nil
}

func (all *questions) join(c *openCall) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.line = all.lineOf(c.charge); c.line == nil {
		c.line = &line{charge: c.charge}
		all.lines = append(all.lines, c.line)
	}
	c.place, c.line.calls = len(c.line.calls), append(c.line.calls, c)
}

func (all *questions) leave(c *openCall) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l, last := c.line, len(c.line.calls)-1
	l.calls[c.place], l.calls[last].place = l.calls[last], c.place
	if l.calls = slices.Delete(l.calls, last, last+1); last > 0 {
		return
	}
	if all.lines = slices.DeleteFunc(all.lines, func(other *line) bool { return other == l }); len(all.lines) == 0 {
		all.lines = nil // an idle transaction has not paid for it
	}
}

// mostQuestions bounds what piles up behind a caller that does not answer. An owner repeats its question in each round.
const mostQuestions = 256

func (s *session) noteQuestion(q holder.Question, call *holder.Call) {
	all := &s.questions
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.lineOf(callers.ChargeOf(driver.ContextOf(call)))
	if l == nil {
		return
	}
	if l.latest == nil {
		l.latest = map[holder.Subject]holder.Question{}
	}
	if len(l.latest) == mostQuestions {
		for subject := range l.latest {
			delete(l.latest, subject) // by chance, so that none is left out in every round
			break
		}
	}
	l.latest[q.About] = q
	s.inquire(l)
}

// inquire returns an inquiry that has yet to begin. The mutex of the questions is held.
func (s *session) inquire(l *line) *inquiry {
	if l.next == nil {
		l.next = &inquiry{done: make(chan struct{})}
		if l.current == nil {
			go s.answerQuestions(l)
		}
	}
	return l.next
}

// holdProbe passes p on once the caller has shown whether the call still waits, or has not answered in time. Without a call it asks about all.
// Without a probe it only asks, so that the silences of a cycle's members run together and not one after another.
func (s *session) holdProbe(p *wire.Probe, call *holder.Call) {
	type wait struct {
		*line
		early, earlier, own *inquiry
	}
	var waits []wait
	all := &s.questions
	all.mu.Lock()
	lines := all.lines
	if call != nil {
		if l := all.lineOf(callers.ChargeOf(driver.ContextOf(call))); l != nil {
			lines = []*line{l}
		}
	}
	for _, l := range lines {
		if p != nil {
			waits = append(waits, wait{l, l.early, l.current, s.inquire(l)})
		} else if l.early == nil && l.current == nil && l.charge.ShowsDelivery() {
			l.early = &inquiry{began: time.Now(), done: make(chan struct{})}
			go s.askEarly(l, l.early)
		}
	}
	all.mu.Unlock()
	if p == nil {
		return
	}
	go func(came time.Time) {
		for _, w := range waits {
			answered := w.early.endsInTime() && w.earlier.endsInTime() && w.own.endsBy(came.Add(silentAfter))
			if !answered && w.owed.Load() > 0 {
				s.silent.Store(w.charge)
			}
		}
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) { h.PassOn(state, p, now) })
	}(time.Now())
}

func (s *session) askEarly(l *line, i *inquiry) {
	all := &s.questions
	all.mu.Lock()
	calls := slices.Clone(l.calls)
	all.mu.Unlock()
	l.ping(calls)
	s.noteAnswer(l)
	close(i.done)
	all.mu.Lock()
	defer all.mu.Unlock()
	l.early = nil
}

func (s *session) noteAnswer(l *line) {
	if !errors.Is(s.txn.Err(), rowlock.ErrDeadlock) { // or else the inquiry has ended with the calls, and shows nothing
		s.silent.CompareAndSwap(l.charge, nil)
	}
}

// endsInTime is for an inquiry that has begun, or nil.
func (i *inquiry) endsInTime() bool { return i == nil || i.endsBy(i.began.Add(silentAfter)) }

func (i *inquiry) endsBy(deadline time.Time) bool {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-i.done:
		return true
	case <-timer.C:
	}
	select {
	case <-i.done: // it had ended already, long after it began
		return true
	default:
		return false
	}
}

// take begins the next inquiry of a line, if there is one, and returns it with its questions and calls.
func (all *questions) take(l *line) (*inquiry, map[holder.Subject]holder.Question, []*openCall) {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := l.latest
	if l.latest, l.current, l.next = nil, l.next, nil; l.current == nil {
		return nil, nil, nil
	}
	l.current.began = time.Now()
	return l.current, taken, slices.Clone(l.calls)
}

func (s *session) answerQuestions(l *line) {
	for i, asked, calls := s.questions.take(l); i != nil; i, asked, calls = s.questions.take(l) {
		l.hearOfCancellations(calls)
		s.noteAnswer(l)
		close(i.done)
		if len(asked) == 0 {
			continue
		}
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) {
			for _, q := range asked {
				h.SayItWaits(state, q, now)
			}
		})
	}
}

// hearOfCancellations returns once the calls have been withdrawn that the caller had cancelled when it began.
func (l *line) hearOfCancellations(calls []*openCall) {
	l.ping(calls)
	l.ping(calls) // a library may answer the first ping ahead of a cancellation that it has yet to write
	for _, c := range calls {
		if c.cancelled() != nil {
			<-c.returned
		}
	}
}

// ping returns once the caller has answered, or the calls have returned.
func (l *line) ping(calls []*openCall) {
	if !l.charge.ShowsDelivery() {
		return
	}
	l.owed.Add(1)
	defer l.owed.Add(-1)
	answer := l.charge.Ping()
	for _, c := range calls {
		select {
		case <-answer:
			return
		case <-c.returned:
		}
	}
}
