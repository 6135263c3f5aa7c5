package holder

// A list keeps its members in the order in which they came. Each member has its own place, so joining and leaving allocate nothing.
type list[T any] struct {
	first, last *place[T]
	len         int
}

// A place is in at most one list.
type place[T any] struct {
	prev, next *place[T]
	in         *list[T]
	member     T
}

// push puts member at the end of l, and takes it out of the list that p was in.
func (l *list[T]) push(p *place[T], member T) {
	p.leave()
	*p = place[T]{prev: l.last, in: l, member: member}
	if l.last == nil {
		l.first = p
	} else {
		l.last.next = p
	}
	l.last = p
	l.len++
}

// pushFront is push for the other end.
func (l *list[T]) pushFront(p *place[T], member T) {
	if p.leave(); l.first == nil {
		l.push(p, member)
		return
	}
	*p = place[T]{next: l.first, in: l, member: member}
	l.first.prev, l.first = p, p
	l.len++
}

// following returns the zero value after the last.
func (p *place[T]) following() (member T) {
	if p.next != nil {
		member = p.next.member
	}
	return member
}

func (p *place[T]) leave() {
	l := p.in
	if l == nil {
		return
	}
	if p.prev == nil {
		l.first = p.next
	} else {
		p.prev.next = p.next
	}
	if p.next == nil {
		l.last = p.prev
	} else {
		p.next.prev = p.prev
	}
	l.len--
	*p = place[T]{}
}

// oldest returns the zero value if l is empty.
func (l *list[T]) oldest() (member T) {
	if l.first != nil {
		member = l.first.member
	}
	return member
}

// newest returns the zero value if l is empty.
func (l *list[T]) newest() (member T) {
	if l.last != nil {
		member = l.last.member
	}
	return member
}

// all lets the member in hand leave, but no other. A loop that may do more goes through a snapshot.
func (l *list[T]) all(yield func(T) bool) {
	for p := l.first; p != nil; {
		member := p.member
		if p = p.next; !yield(member) {
			return
		}
	}
}

func (l *list[T]) snapshot() (members []T) {
	for member := range l.all {
		members = append(members, member)
	}
	return members
}

// A pool keeps what a thousand short transactions need, so that they make no garbage: the caller's collector sets the tail of its waits.
type pool[T any] []*T

const mostPooled = 4096

func (p *pool[T]) get() *T {
	n := len(*p)
	if n == 0 {
		return new(T)
	}
	x := (*p)[n-1]
	(*p)[n-1], *p = nil, (*p)[:n-1]
	return x
}

func (p *pool[T]) put(x *T) {
	if len(*p) < mostPooled {
		*p = append(*p, x)
	}
}
