package transport

import (
	"container/heap"
	"time"
)

// A Share is a claim on a Poller's time. The connections of one caller have one Share between them, and within that each
// has its own. The zero value is ready for use, with one Poller, whose mutex guards it.
//
// At both levels, half of the time goes to whoever has had the least of it. So one that asks for little is served almost at once,
// however many others flood. The other half goes round in order of arrival. Without that, a connection with a burst of releases,
// or one that was charged for a pause of the whole process, would wait until hundreds of others had each used as much.
// Among very many connections of one caller, more goes round in order: see orderWeight.
type Share struct {
	reader *reader // only in a connection's
	parent *Share

	// Its place among those of its parent's children that are waiting.
	had          time.Duration
	index        int
	older, newer *Share
	waiting      bool
	inOrder      bool // its latest turn came to it as the oldest

	// Its own children that are waiting.
	byTime         byTime
	oldest, newest *Share
	level          time.Duration // the least that any of them had had, at the last turn
	owed           time.Duration // how much more time has gone round in order than to those that had the least
}

// mostDebt bounds what one turn is held against anybody, since it may have been the process that stood still.
// It is several times what the costliest request takes.
const mostDebt = 20 * time.Millisecond

// mostSaved is how far one that has been idle may be behind the others. It is several turns of a flood, so one that
// takes less than its part stays in front.
const mostSaved = 2 * time.Millisecond

// join has s wait for a turn.
func (s *Share) join() {
	for ; s.parent != nil && !s.waiting; s = s.parent {
		s.waiting, s.had = true, max(s.had, s.parent.level-mostSaved)
		heap.Push(&s.parent.byTime, s)
		s.parent.append(s)
	}
}

// next removes the connection whose turn it is, or returns nil if none is waiting below s.
func (s *Share) next() *Share {
	if s.oldest == nil {
		return nil
	}
	child, inOrder := s.byTime[0], s.owed < 0
	s.level = max(s.level, child.had)
	if inOrder {
		child = s.oldest
	}
	s.remove(child)
	child.inOrder = inOrder
	leaf := child
	if child.reader == nil {
		leaf = child.next()
	}
	child.waiting = child.oldest != nil
	if child.waiting {
		s.append(child)
	} else {
		heap.Remove(&s.byTime, child.index)
	}
	return leaf
}

// charge notes how long a connection's turn took.
func (s *Share) charge(took time.Duration) {
	for ; s.parent != nil; s = s.parent {
		p := s.parent
		s.had = min(s.had+took, p.level+mostDebt)
		if s.waiting {
			heap.Fix(&p.byTime, s.index)
		}
		switch {
		case p.oldest == nil:
			p.owed = 0 // nobody was kept waiting
		case s.inOrder:
			p.owed = min(p.owed+took/p.orderWeight(), mostDebt)
		default:
			p.owed = max(p.owed-took, -mostDebt)
		}
	}
}

// orderWeight is how many times as much goes round in order. In a long line a round takes a good part of a lease, and each turn
// out of order lengthens it. A caller's own links are not kept from one another at that price, as callers are.
func (s *Share) orderWeight() time.Duration {
	const longLine = 64
	if s.parent != nil && len(s.byTime) >= longLine {
		return 7
	}
	return 1
}

func (s *Share) append(child *Share) {
	child.older, child.newer = s.newest, nil
	if s.newest == nil {
		s.oldest = child
	} else {
		s.newest.newer = child
	}
	s.newest = child
}

func (s *Share) remove(child *Share) {
	if child.older == nil {
		s.oldest = child.newer
	} else {
		child.older.newer = child.newer
	}
	if child.newer == nil {
		s.newest = child.older
	} else {
		child.newer.older = child.older
	}
	child.older, child.newer = nil, nil
}

// byTime is a heap.Interface, with the one that has had the least time first.
type byTime []*Share

func (h byTime) Len() int           { return len(h) }
func (h byTime) Less(i, j int) bool { return h[i].had < h[j].had }

func (h byTime) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byTime) Push(s any) {
	s.(*Share).index = len(*h)
	*h = append(*h, s.(*Share))
}

func (h *byTime) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}
