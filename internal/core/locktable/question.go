package locktable

import "slices"

// A replacement must cover every call that has returned (rule 7), and nothing of one that fails (rule 2). A request says which calls
// have returned, but by the end of a wait that is old news. So a replacement that has waited, and would take in another call's
// revocable grant, is not granted when its way is clear. Its client is asked first, and the answer serves as a request would:
//
//   - Until the answer the call keeps its reservation, and stands in no line. It holds nothing more than before.
//   - After it, the call leaves out the grants that are still not kept. None of their calls had returned when its wait ended.
//     So it asks only once, however many other calls are granted meanwhile.
//   - If it meets another obstacle first, the question is void.
//   - Whoever queues behind it waits for no holder, and so would never yield. If the answer is late it therefore reserves nothing.
//     After three times it waits four times as long before it does that, and then twice as long each time, so a slow route does not starve it.
//
// A question does not move with its shard. The next owner's first look asks it again.
type question uint8

const (
	unasked question = iota
	asked
	late
	answered
)

func (q question) isOpen() bool { return q == asked || q == late }

// takesInUnsettled reports whether the replacement in p is wider for a grant that a first look would have left out.
func (p *plan) takesInUnsettled(h *holding, a *ask) bool {
	if !a.waited || len(p.cut.cover) == 0 || len(h.txn.provisions) == 0 {
		return false
	}
	others := a.others()
	others.waited = false
	return slices.ContainsFunc(h.claims, func(m member[*claim]) bool {
		c := m.value
		return p.cut.cover.replaces(c.mode) && c.revocable() && others.has(c)
	})
}

// askClient parks a call that nothing stands in the way of until its client has answered.
func (s *Shard) askClient(c *call, a *ask, p *plan) {
	first := c.question == unasked
	if first {
		c.question, c.reminders = asked, 0
	}
	s.park(c, a, p, obstacle{})
	if first && s.config.Ask != nil {
		s.config.Ask(c.holding.txn, c.id)
	}
}

// AwaitsAnswer reports whether a call waits for [Shard.Answer].
func (t *Txn) AwaitsAnswer(call uint64) bool {
	c := t.call(call)
	return c != nil && c.question.isOpen()
}

// Answer says that the client of t has heard the question about a call, and has since named all grants whose calls had returned.
// Work must follow.
func (s *Shard) Answer(t *Txn, call uint64) {
	if t.AwaitsAnswer(call) {
		c := t.call(call)
		c.question = answered
		s.wake(c)
	}
}

// mostLateAnswers is where the patience of a call stops growing, at 128 reminders, or 12.8 s.
const mostLateAnswers = 8

// AnswerIsLate says that the question about a call has been open for long. It reports whether the call keeps its reservation,
// and must be reminded when as long has passed again. Work must follow.
func (s *Shard) AnswerIsLate(t *Txn, call uint64) (again bool) {
	c := t.call(call)
	if c == nil || c.question != asked {
		return false
	}
	if c.reminders++; c.lateAnswers >= maxLongHolders && c.reminders < 1<<(c.lateAnswers-1) {
		return true
	}
	c.question, c.lateAnswers = late, min(c.lateAnswers+1, mostLateAnswers)
	s.wake(c)
	return false
}
