package locktable

import (
	"cmp"

	"rowlock/internal/core/held"
)

// A call that spans tables waits for its parts in order. If it asked for the later ones only after its grant, it would keep a hot key
// for two round trips in place of one. So it is told when it is next, and asks for them early. That is out of order, and could close a cycle
// with the very holder that it waits for. So an early part is recalled as soon as anyone waits for it, with no search.

// A partsState says what a wait knows of its call's other parts.
type partsState uint8

const (
	onlyPart partsState = iota
	toBeAsked
	askedEarly // so it may hold something, and is no newcomer
)

// noteNext must follow when w has been parked.
func (s *Shard) noteNext(w *Wait) {
	if w.parts != toBeAsked || w.place != leader && w.place != onHolder || w.cause.long() {
		return
	}
	if q := w.queue; q == nil || q.front+q.behind() < 2 {
		return // with nobody behind it the key is not hot, and its other parts would only be held for longer
	}
	if w.parts = askedEarly; w.standing == newcomer {
		w.standing, w.Early = emptyHanded, s.now
		s.wake(w)
	}
}

// cameThrough returns the queue in which w has done its waiting, or nil. A newcomer that asks early changes queues at the last moment.
func (w *Wait) cameThrough() *keyQueue {
	if w.queue == nil || w.Early == 0 {
		return w.queue
	}
	return cmp.Or(w.holding.table.queues.of[queueID{w.queue.id.key, w.queue.id.mode, newcomer}], w.queue)
}

// recallEarly must follow when a call has been parked on a lock that the given call of b has been granted.
func (s *Shard) recallEarly(b *Branch, call uint64) {
	if b.earlyCall == call && call != 0 {
		b.earlyCall = 0
		s.config.RecallPart(b, call, true)
	}
}

// recallForOlder must follow too. A call that kept a part while it queued for the next would put w behind all who are older than itself there.
func (s *Shard) recallForOlder(b *Branch, l *held.Lock, w *Wait) {
	if w.Began < b.partsBegan && b.partsBegan <= l.Since {
		b.partsBegan = 0
		s.config.RecallPart(b, l.Call, false)
	}
}
