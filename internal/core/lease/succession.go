package lease

import (
	"slices"
	"time"
)

// A Succession is kept with a list that the nodes have chosen. It says what is left of the earlier lists (rule 7).
type Succession struct {
	Unsettled bool     `json:"unsettled,omitempty"` // some may still be vouched for
	Witnesses []string `json:"witnesses,omitempty"` // the addresses that are on all of those

	Granting []string `json:"granting,omitempty"` // the addresses that have not said that they have stopped promising under them
	Majority int      `json:"majority,omitempty"` // the fewest of those that could give a lease; 0 if that is unknown
}

// Next returns the Succession of a list that replaces the one at the given addresses, whose own is s.
func (s Succession) Next(replaced []string) Succession {
	majority := len(replaced)/2 + 1
	if s.Alone() {
		s = Succession{Majority: majority}
	}
	s.Granting, s.Majority = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Granting, replaced)))), min(s.Majority, majority)
	if len(replaced) >= fewestToVouch {
		s.Witnesses = slices.DeleteFunc(slices.Clone(replaced), func(addr string) bool { return s.Unsettled && !s.isWitness(addr) })
		s.Unsettled = true
	}
	return s
}

// Alone reports whether no earlier list can give a lease any more.
func (s Succession) Alone() bool { return len(s.Granting) < s.Majority }

// Awaits reports whether Stopped would change anything.
func (s Succession) Awaits(addr string) bool {
	return s.isWitness(addr) || slices.Contains(s.Granting, addr)
}

// Stopped returns s once the node at addr promises nothing more under the earlier lists.
func (s Succession) Stopped(addr string) Succession {
	if s.isWitness(addr) {
		s = s.settled()
	}
	if s.Granting = slices.DeleteFunc(slices.Clone(s.Granting), func(other string) bool { return other == addr }); s.Alone() {
		return alone
	}
	return s
}

// After returns what time alone makes of s, and how long that takes, counted from when the list was chosen or else settled.
func (s Succession) After() (Succession, time.Duration) {
	if s.Unsettled {
		return s.settled(), Outage
	}
	return alone, Mandate
}

var alone = Succession{Majority: 1}

func (s Succession) settled() Succession {
	return Succession{Granting: s.Granting, Majority: s.Majority}
}

func (s Succession) isWitness(addr string) bool { return slices.Contains(s.Witnesses, addr) }

// fewestToVouch keeps a list of one from vouching for itself. If that node died, no witness would be left.
const fewestToVouch = 2
