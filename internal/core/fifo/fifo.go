// Package fifo is for lists whose members mostly leave in the order in which they came.
package fifo

import "slices"

// Delete is slices.Delete of one element, but in a long list it moves the shorter side. Otherwise the 65,536 calls that a
// transaction may have waiting would take seconds to end. A short list keeps its start, and so its room for reuse.
func Delete[T any](list []T, i int) []T {
	switch left := len(list) - 1; {
	case left >= long && left&(left-1) == 0:
		return slices.Concat(list[:i], list[i+1:]) // each time that it has halved, it lets go of its array
	case left < long || i >= left/2:
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	clear(list[:1])
	return list[1:]
}

// long is about where moving a whole list begins to cost more than the allocations that a moving start brings.
const long = 64

// Trim lets go of the array of a list that has become mostly empty. It is for the lists that each transaction has:
// those are charged by their length, and a client could otherwise keep the room of its largest moment in every one.
func Trim[S ~[]T, T any](list S) S {
	const small = 8 // so that an ordinary transaction's lists are never made anew
	if cap(list) > small && len(list) < cap(list)/4 {
		return append(S(nil), list...)
	}
	return list
}
