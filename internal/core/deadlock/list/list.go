// Package list is a doubly linked list whose links are fields of its items, so that joining and leaving it allocate nothing.
package list

// A Link is an item's place in one list.
type Link[T any] struct {
	prev, next *Link[T]
	item       *T
}

// Next returns the item after this one, or nil.
func (k *Link[T]) Next() *T { return k.next.get() }

func (k *Link[T]) get() *T {
	if k == nil {
		return nil
	}
	return k.item
}

// A List is empty at first.
type List[T any] struct {
	first, last *Link[T]
	len         int
}

// Len returns the number of items.
func (l *List[T]) Len() int { return l.len }

// First returns the oldest item, or nil.
func (l *List[T]) First() *T { return l.first.get() }

// Push appends an item, by a link that is in no list.
func (l *List[T]) Push(item *T, k *Link[T]) {
	*k = Link[T]{prev: l.last, item: item}
	if l.last == nil {
		l.first = k
	} else {
		l.last.next = k
	}
	l.last = k
	l.len++
}

// Remove takes out a link that is in l.
func (l *List[T]) Remove(k *Link[T]) {
	if k.prev == nil {
		l.first = k.next
	} else {
		k.prev.next = k.next
	}
	if k.next == nil {
		l.last = k.prev
	} else {
		k.next.prev = k.prev
	}
	*k = Link[T]{}
	l.len--
}

// All yields the items, the oldest first. The one that has just been yielded may be removed.
func (l *List[T]) All(yield func(*T) bool) {
	for k := l.first; k != nil; {
		next := k.next
		if !yield(k.item) {
			return
		}
		k = next
	}
}
