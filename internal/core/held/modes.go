package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A modeSet has a bit for the Index of each of its modes.
type modeSet uint8

const allModes modeSet = 1<<keyspace.NumModes - 1

func setOf(m keyspace.Mode) modeSet { return 1 << m.Index() }

func (s modeSet) has(index int) bool { return s>>index&1 != 0 }

// For each mode, those that it conflicts with, those that it does for, and those that do for it.
var (
	against  = relate(keyspace.Mode.Conflicts)
	covered  = relate(keyspace.Mode.Covers)
	covering = relate(func(a, b keyspace.Mode) bool { return b.Covers(a) })
)

// atLeast has for each mode itself and the stronger ones.
var atLeast = relate(func(a, b keyspace.Mode) bool { return stronger(b, a) == b })

func relate(related func(a, b keyspace.Mode) bool) (sets [keyspace.NumModes + 1]modeSet) {
	for _, a := range keyspace.Modes {
		for _, b := range keyspace.Modes {
			if related(a, b) {
				sets[a] |= setOf(b)
			}
		}
	}
	return sets
}

// strongestFirst has each mode before all that it covers.
var strongestFirst = slices.SortedStableFunc(slices.Values(keyspace.Modes[:]), func(a, b keyspace.Mode) int {
	return int(covered[b]) - int(covered[a])
})

// stronger says in which of two modes a key counts. Either may be zero, for none.
func stronger(a, b keyspace.Mode) keyspace.Mode {
	if covered[b] > covered[a] { // a superset is the larger number, and Increment is beside Shared
		return b
	}
	return a
}
