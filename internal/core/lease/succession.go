package lease

import "slices"

// A Succession is kept with a list that the nodes have chosen. It says which earlier lists may still be vouched for (rule 7).
type Succession struct {
	Unsettled bool     `json:"unsettled,omitempty"` // some may
	Witnesses []string `json:"witnesses,omitempty"` // the addresses that are on all of those
}

// Next returns the Succession of a list that replaces the one at the given addresses, whose own is s.
func (s Succession) Next(replaced []string) Succession {
	if len(replaced) < fewestToVouch {
		return s
	}
	witnesses := slices.DeleteFunc(slices.Clone(replaced), func(addr string) bool { return s.Unsettled && !s.IsWitness(addr) })
	return Succession{Unsettled: true, Witnesses: witnesses}
}

// IsWitness reports whether the node at addr may settle the list, once it has stopped promising under the earlier ones.
func (s Succession) IsWitness(addr string) bool { return slices.Contains(s.Witnesses, addr) }

// fewestToVouch keeps a list of one from vouching for itself. If that node died, no witness would be left.
const fewestToVouch = 2
