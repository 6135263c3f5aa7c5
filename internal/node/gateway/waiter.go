//go:build !next

package gateway

import (
	"slices"
	"sync"

	coredriver "rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/node/callers"
	"rowlock/internal/selected/driver"
)

// Before a holder yields, its owner asks whether the waiter still waits (rule 24). The gateway's client does not know,
// for a cancellation may be on its way. So the question is passed on as a ping, whose answer follows all that the caller
// has written. A caller in HTTP/1 or behind a proxy cannot be asked, and is taken to wait.
//
// Nobody is asked before a cycle is confirmed, since with distant callers that takes longer than rule 12 allows.
//
// Each connection is asked by itself. One that a firewall has forgotten never answers, and its calls stay while the caller goes on with another.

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
	asking bool
}

// inLine is where an open call stands.
type inLine struct {
	line  *line
	place int // among the calls of its line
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

func (c *openCall) join(s *session) {
	all := &s.questions
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.line = all.lineOf(c.charge); c.line == nil {
		c.line = &line{charge: c.charge}
		all.lines = append(all.lines, c.line)
	}
	c.place, c.line.calls = len(c.line.calls), append(c.line.calls, c)
}

func (c *openCall) leave(s *session) {
	all := &s.questions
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
	l := all.lineOf(callers.ChargeOf(coredriver.ContextOf(call)))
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
	if !l.asking {
		l.asking = true
		go s.answerQuestions(l)
	}
}

// take returns the questions of a line that have come since it was last called, and the line's calls.
func (all *questions) take(l *line) (map[holder.Subject]holder.Question, []*openCall) {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := l.latest
	if l.latest, l.asking = nil, taken != nil; !l.asking {
		return nil, nil
	}
	return taken, slices.Clone(l.calls)
}

func (s *session) answerQuestions(l *line) {
	for asked, calls := s.questions.take(l); asked != nil; asked, calls = s.questions.take(l) {
		hearOfCancellations(calls)
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) {
			for _, q := range asked {
				h.SayItWaits(state, q, now)
			}
		})
	}
}

// hearOfCancellations returns once the calls have been withdrawn that the caller had cancelled when it began.
func hearOfCancellations(calls []*openCall) {
	answers := make([]<-chan struct{}, len(calls))
	for range 2 { // a library may answer the first ping ahead of a cancellation that it has yet to write
		for i, c := range calls {
			answers[i] = c.charge.Ping()
		}
		for i, c := range calls {
			if c.charge.ShowsDelivery() {
				select {
				case <-answers[i]:
				case <-c.returned:
				}
			}
		}
	}
	for _, c := range calls {
		if c.cancelled() != nil {
			<-c.returned
		}
	}
}
