// Package list has doubly linked lists whose links are fields of their items, so that joining and leaving allocate nothing.
// A [Ring] can hand all its items to another in constant time. A [List] cannot, but it knows its length, and its items know their list.
package list

import (
	"iter"
	"slices"
)

// A Link is an item's place in at most one Ring.
type Link[T any] struct {
	prev, next *Link[T] // both are nil unless it is listed
	item       *T       // nil in the end of a ring
}

// Listed reports whether k is in a ring.
func (k *Link[T]) Listed() bool { return k.next != nil }

// Next returns the item after that of k, which must be listed. It returns nil after the last.
func (k *Link[T]) Next() *T { return k.next.item }

// Leave takes k out of its ring, if it is in one.
func (k *Link[T]) Leave() {
	if k.next != nil {
		k.prev.next, k.next.prev = k.next, k.prev
		*k = Link[T]{}
	}
}

func (k *Link[T]) insertAfter(at *Link[T], item *T) {
	*k = Link[T]{prev: at, next: at.next, item: item}
	at.next.prev, at.next = k, k
}

// items is what rings and lists have in common. The zero value is empty. The links point into it, so a copy must not be used.
type items[T any] struct {
	end Link[T] // it comes after the last item and before the first
}

// closed returns the end of r, which on first use it links to itself.
func (r *items[T]) closed() *Link[T] {
	if r.end.next == nil {
		r.end.prev, r.end.next = &r.end, &r.end
	}
	return &r.end
}

// First returns the first item, or nil.
func (r *items[T]) First() *T {
	if r.end.next == nil {
		return nil
	}
	return r.end.next.item
}

// FirstLink returns the link of the first item without reading it, so that it can be prefetched. There must be such an item.
func (r *items[T]) FirstLink() *Link[T] { return r.end.next }

// Last returns the last item, or nil.
func (r *items[T]) Last() *T { return r.closed().prev.item }

// Empty reports whether there are no items.
func (r *items[T]) Empty() bool { return r.First() == nil }

// All yields the items in order. The item in hand may leave, but no other. A loop that does more goes through a Snapshot.
func (r *items[T]) All(yield func(*T) bool) {
	for k := r.end.next; k != nil && k != &r.end; {
		item := k.item
		if k = k.next; !yield(item) {
			return
		}
	}
}

// Backward is All from the last item to the first, for at most so many.
func (r *items[T]) Backward(most int) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for k, left := r.closed().prev, most; k != &r.end && left > 0; left-- {
			item := k.item
			if k = k.prev; !yield(item) {
				return
			}
		}
	}
}

// Snapshot returns the items in order.
func (r *items[T]) Snapshot() []*T { return slices.Collect(r.All) }

// A Ring is items in order. The zero Ring is empty.
type Ring[T any] struct{ items[T] }

// Push puts an item at the end of r. Its link k first leaves any ring that it is in.
func (r *Ring[T]) Push(k *Link[T], item *T) {
	k.Leave()
	k.insertAfter(r.closed().prev, item)
}

// PushPast is Push, but the item then moves ahead of those at the end for which passes is true, and of at most so many.
func (r *Ring[T]) PushPast(k *Link[T], item *T, most int, passes func(*T) bool) {
	k.Leave()
	at := r.closed().prev
	for ; most > 0 && at != &r.end && passes(at.item); most-- {
		at = at.prev
	}
	k.insertAfter(at, item)
}

// Take moves all the items of from to the end of r, in constant time.
func (r *Ring[T]) Take(from *Ring[T]) {
	if from.Empty() {
		return
	}
	at, first, last := r.closed().prev, from.end.next, from.end.prev
	at.next, first.prev = first, at
	last.next, r.end.prev = &r.end, last
	from.end = Link[T]{}
}

// A List is items in order, and their number. The zero List is empty.
type List[T any] struct {
	items[T]
	len int
}

// A Place is an item's place in at most one List.
type Place[T any] struct {
	Link[T]
	in *List[T] // nil unless it is listed
}

// Len returns the number of items.
func (l *List[T]) Len() int { return l.len }

// Has reports whether p is in l.
func (l *List[T]) Has(p *Place[T]) bool { return p.in == l }

// Push puts an item at the end of l. Its place p first leaves any list that it is in.
func (l *List[T]) Push(p *Place[T], item *T) {
	p.Leave()
	p.insertAfter(l.closed().prev, item)
	p.in, l.len = l, l.len+1
}

// PushFront is Push for the other end.
func (l *List[T]) PushFront(p *Place[T], item *T) {
	p.Leave()
	p.insertAfter(l.closed(), item)
	p.in, l.len = l, l.len+1
}

// Leave takes p out of its list, if it is in one.
func (p *Place[T]) Leave() {
	if p.in != nil {
		p.Link.Leave()
		p.in.len--
		p.in = nil
	}
}
