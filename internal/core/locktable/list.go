package locktable

// A link is a call's place in a line. A waiting call stands in exactly one.
type link struct {
	prev, next *link
	call       *call
}

func (l *link) leave() {
	if l.next != nil {
		l.prev.next, l.next.prev = l.next, l.prev
		l.prev, l.next = nil, nil
	}
}

// A line is a ring of calls, in order of rank. The zero line is empty.
type line struct{ end link }

func (q *line) first() *call {
	if q.end.next == nil {
		return nil
	}
	return q.end.next.call
}

func (q *line) last() *link {
	if q.end.next == nil {
		q.end.prev, q.end.next = &q.end, &q.end
	}
	return q.end.prev
}

// join moves c to q. The search for its place is bounded: it is reservations that keep
// the order of conflicting calls, and the order of a line only breaks ties.
func (q *line) join(c *call) {
	c.link.leave()
	at := q.last()
	for steps := 0; steps < 64 && at.call != nil && at.call.rank() > c.rank(); steps++ {
		at = at.prev
	}
	c.link = link{prev: at, next: at.next, call: c}
	at.next.prev, at.next = &c.link, &c.link
}

// take moves all of from to the end of q, in constant time.
func (q *line) take(from *line) {
	if from.first() == nil {
		return
	}
	at, head, tail := q.last(), from.end.next, from.end.prev
	at.next, head.prev = head, at
	tail.next, q.end.prev = &q.end, tail
	from.end = link{}
}

// A slotSet is a set whose members remember their slot in it. Unlike a map,
// it has a repeatable order and gives memory back as it shrinks.
type slotSet[T any] []member[T]

type member[T any] struct {
	value T
	slot  *slot
}

// A slot is a position in a slotSet plus one, or zero for none.
type slot int32

func (r *slotSet[T]) add(value T, at *slot) {
	if *at == 0 {
		*r = append(*r, member[T]{value, at})
		*at = slot(len(*r))
	}
}

func (r *slotSet[T]) remove(at *slot) {
	if *at == 0 {
		return
	}
	if (*r)[*at-1].slot != at {
		panic(brokenIndex + "a member to be removed is not in its slot")
	}
	last := (*r)[len(*r)-1]
	(*r)[*at-1], *last.slot = last, *at
	*at = 0
	*r = pop(*r)
}

// pop removes the last element of s, and shrinks s if it has become mostly empty.
func pop[S ~[]T, T any](s S) S {
	n := len(s) - 1
	clear(s[n:])
	if cap(s) > 256 && n < cap(s)/4 {
		return append(S(nil), s[:n]...)
	}
	return s[:n]
}

// emptied returns s with no elements, and lets go of its array unless that is small.
func emptied[S ~[]T, T any](s S) S {
	if cap(s) > 32 {
		return nil
	}
	clear(s)
	return s[:0]
}
