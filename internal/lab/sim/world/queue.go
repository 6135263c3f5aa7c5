package world

import "time"

type event struct {
	at    time.Duration
	order uint64
	on    *Process
	do    func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

// A queue is a binary heap of events. With container/heap, each would cost two allocations.
type queue struct {
	heap   []event
	pushed uint64
}

func (q *queue) push(e event) {
	q.pushed++
	e.order = q.pushed
	q.heap = append(q.heap, e)
	i := len(q.heap) - 1
	for ; i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *queue) pop() event {
	n := len(q.heap) - 1
	first, last, i := q.heap[0], q.heap[n], 0
	for kid := 1; kid < n; i, kid = kid, 2*kid+1 {
		if kid+1 < n && q.heap[kid+1].before(&q.heap[kid]) {
			kid++
		}
		if last.before(&q.heap[kid]) {
			break
		}
		q.heap[i] = q.heap[kid]
	}
	q.heap[i] = last
	q.heap = q.heap[:n]
	return first
}
