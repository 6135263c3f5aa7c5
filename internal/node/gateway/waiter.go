package gateway

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

// Before a holder yields, its owner asks whether the waiter still waits (rule 24). The gateway's client does not know,
// for a cancellation may be on its way. So the question is passed on as a ping, whose answer follows all that the caller
// has written. A caller in HTTP/1 or behind a proxy cannot be asked, and is taken to wait.
//
// The same goes for the probes that confirm a cycle (rule 13). But a cycle must end in time, so those do not wait for ever.

// silentAfter is when a caller that has not answered is taken to wait, as a silent client is (rule 14).
const silentAfter = holder.DefaultLease

// questions are those that a session has yet to pass on. Their mutex is taken in the client's steps, as that of the session must not be.
type questions struct {
	mu     sync.Mutex
	latest map[holder.Subject]holder.Question
	// The inquiry that is under way, and the one for all that has come since it began. Each may be nil.
	current, next *inquiry
}

// An inquiry is one run of hearOfCancellations.
type inquiry struct {
	began time.Time
	done  chan struct{}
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
	s.inquire()
}

// inquire returns an inquiry that has yet to begin. The mutex of the questions is held.
func (s *session) inquire() *inquiry {
	all := &s.questions
	if all.next == nil {
		all.next = &inquiry{done: make(chan struct{})}
		if all.current == nil {
			go s.answerQuestions()
		}
	}
	return all.next
}

// holdProbe passes p on once the caller has shown which calls still wait, or has not answered in time.
// Without a probe it only asks, so that the silences of a cycle's members run together and not one after another.
func (s *session) holdProbe(p *wire.Probe) {
	s.questions.mu.Lock()
	earlier, own := s.questions.current, s.inquire()
	s.questions.mu.Unlock()
	if p == nil {
		return
	}
	go func(came time.Time) {
		answered := (earlier == nil || earlier.endsBy(earlier.began.Add(silentAfter))) && own.endsBy(came.Add(silentAfter))
		if !answered {
			s.silent.Store(s.awaited.Load())
		}
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) { h.PassOn(state, p, now) })
	}(time.Now())
}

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

// take begins the next inquiry, if there is one, and returns it with its questions.
func (all *questions) take() (*inquiry, map[holder.Subject]holder.Question) {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.latest
	if all.latest, all.current, all.next = nil, all.next, nil; all.current != nil {
		all.current.began = time.Now()
	}
	return all.current, taken
}

func (s *session) answerQuestions() {
	for i, asked := s.questions.take(); i != nil; i, asked = s.questions.take() {
		s.hearOfCancellations()
		if !errors.Is(s.txn.Err(), rowlock.ErrDeadlock) { // or else it has ended with the calls, and shows nothing
			s.silent.Store(nil)
		}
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
				s.awaited.Store(c.charge)
				select {
				case <-answers[i]:
				case <-c.returned:
				}
			}
		}
	}
	s.awaited.Store(nil)
	for _, c := range calls {
		if c.cancelled() != nil {
			<-c.returned
		}
	}
}
