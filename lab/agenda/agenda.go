// Package agenda keeps things in the order in which they are due.
package agenda

// An Agenda is a binary heap. With container/heap, each item would cost two allocations.
// Items that are due at the same time keep the order in which they were added.
type Agenda[Time ~int64, T any] struct {
	heap  []entry[Time, T]
	added uint64
}

type entry[Time ~int64, T any] struct {
	at    Time
	order uint64
	item  T
}

func (e *entry[Time, T]) before(o *entry[Time, T]) bool {
	return e.at < o.at || e.at == o.at && e.order < o.order
}

// Add adds an item that is due at a time.
func (a *Agenda[Time, T]) Add(at Time, item T) {
	a.added++
	e, i := entry[Time, T]{at, a.added, item}, len(a.heap)
	a.heap = append(a.heap, e)
	for ; i > 0 && e.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = e
}

// DueBefore reports whether any item is.
func (a *Agenda[Time, T]) DueBefore(t Time) bool { return len(a.heap) > 0 && a.heap[0].at < t }

// Pop removes the item that is due first. There must be one.
func (a *Agenda[Time, T]) Pop() (Time, T) {
	end := len(a.heap) - 1
	first, last, i := a.heap[0], a.heap[end], 0
	for child := 1; child < end; i, child = child, 2*child+1 {
		if child+1 < end && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if last.before(&a.heap[child]) {
			break
		}
		a.heap[i] = a.heap[child]
	}
	a.heap[i] = last
	a.heap[end] = entry[Time, T]{}
	a.heap = a.heap[:end]
	return first.at, first.item
}
