// Package heap is container/heap with types, and with items that can know their places.
package heap

import (
	"container/heap"

	"rowlock/internal/core/fifo"
)

// An Order is a type without fields that says how a heap treats its items.
type Order[T any] interface {
	// Less reports whether a comes out before b.
	Less(a, b T) bool
	// Moved is told the place of x, which is its index plus one, or 0 once it has left.
	Moved(x T, place int)
}

// A Heap has its least item at index 0. It lets go of its array once that is mostly empty.
type Heap[T any, O Order[T]] []T

// Push adds x.
func (h *Heap[T, O]) Push(x T) {
	var order O
	*h = append(*h, x)
	order.Moved(x, len(*h))
	h.Fix(len(*h))
}

// Fix must follow when the item in a place has changed.
func (h *Heap[T, O]) Fix(place int) { heap.Fix((*untyped[T, O])(h), place-1) }

// Pop takes out the least item.
func (h *Heap[T, O]) Pop() T { return h.Remove(1) }

// Remove takes out the item in a place.
func (h *Heap[T, O]) Remove(place int) T {
	var order O
	x := (*h)[place-1]
	heap.Remove((*untyped[T, O])(h), place-1)
	order.Moved(x, 0)
	return x
}

// untyped is a heap.Interface. No item passes through it, since that would allocate.
type untyped[T any, O Order[T]] []T

func (h *untyped[T, O]) Len() int { return len(*h) }
func (h *untyped[T, O]) Push(any) { panic("heap: items are appended") }

func (h *untyped[T, O]) Less(i, j int) bool {
	var order O
	return order.Less((*h)[i], (*h)[j])
}

func (h *untyped[T, O]) Swap(i, j int) {
	var order O
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	order.Moved((*h)[i], i+1)
	order.Moved((*h)[j], j+1)
}

func (h *untyped[T, O]) Pop() any {
	last := len(*h) - 1
	clear((*h)[last:])
	*h = fifo.Trim((*h)[:last])
	return nil
}
