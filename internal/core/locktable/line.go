package locktable

// A link is a place in a line.
type link[T any] struct {
	prev, next *link[T]
	of         *T
}

func (l *link[T]) inLine() bool { return l.next != nil }

func (l *link[T]) leave() {
	if l.inLine() {
		l.prev.next, l.next.prev = l.next, l.prev
		l.prev, l.next = nil, nil
	}
}

func (l *link[T]) insertAfter(at *link[T], of *T) {
	*l = link[T]{prev: at, next: at.next, of: of}
	at.next.prev, at.next = l, l
}

// A line is a ring of links. The zero line is empty.
type line[T any] struct{ end link[T] }

func (q *line[T]) first() *T {
	if q.end.next == nil {
		return nil
	}
	return q.end.next.of
}

func (q *line[T]) last() *link[T] {
	if q.end.next == nil {
		q.end.prev, q.end.next = &q.end, &q.end
	}
	return q.end.prev
}

// push moves l to the end of q.
func (q *line[T]) push(l *link[T], of *T) {
	l.leave()
	l.insertAfter(q.last(), of)
}

// take moves all of from to the end of q, in constant time.
func (q *line[T]) take(from *line[T]) {
	if from.first() == nil {
		return
	}
	at, head, tail := q.last(), from.end.next, from.end.prev
	at.next, head.prev = head, at
	tail.next, q.end.prev = &q.end, tail
	from.end = link[T]{}
}

// join moves w to its place in q. The search for that is bounded: it is reservations that keep
// the order of conflicting calls, and the order of a line only breaks ties.
func (w *Wait) join(q *line[Wait]) {
	w.link.leave()
	at := q.last()
	for steps := 0; steps < 64 && at.of != nil && w.ranksBefore(at.of); steps++ {
		at = at.prev
	}
	w.link.insertAfter(at, w)
}
