package gateway

import (
	"maps"
	"slices"
	"sync"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// Before a holder yields, its owner asks whether the waiter still waits (rule 24). The gateway's client does not know,
// for a cancellation may be on its way. So the question is passed on as a ping, whose answer follows all that the caller
// has written. A caller in HTTP/1 or behind a proxy cannot be asked, and is taken to wait.

// questions are those that a session has yet to pass on. Their mutex is taken in the client's steps, as that of the session must not be.
type questions struct {
	mu     sync.Mutex
	latest map[holder.Subject]holder.Question
	asking bool
}

// mostQuestions bounds what piles up behind a caller that does not answer. An owner repeats its question in each round.
const mostQuestions = 256

func (s *session) noteQuestion(q holder.Question) {
	all := &s.questions
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.latest == nil {
		all.latest = map[holder.Subject]holder.Question{}
	}
	if len(all.latest) == mostQuestions {
		for subject := range all.latest {
			delete(all.latest, subject) // by chance, so that none is left out in every round
			break
		}
	}
	all.latest[q.About] = q
	if !all.asking {
		all.asking = true
		go s.answerQuestions()
	}
}

func (all *questions) take() map[holder.Subject]holder.Question {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.latest
	all.latest, all.asking = nil, taken != nil
	return taken
}

func (s *session) answerQuestions() {
	for asked := s.questions.take(); asked != nil; asked = s.questions.take() {
		s.hearOfCancellations()
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) {
			for _, q := range asked {
				h.SayItWaits(state, q, now)
			}
		})
	}
}

// hearOfCancellations returns once the calls have been withdrawn that the caller had cancelled when it began.
func (s *session) hearOfCancellations() {
	s.mu.Lock()
	calls := slices.Collect(maps.Keys(s.calls))
	s.mu.Unlock()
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
