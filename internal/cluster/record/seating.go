package record

import "slices"

// Seating is an operator's say in who the coordinators are. The zero Seating, which an upgraded cluster has, keeps them as they are.
type Seating struct {
	// Auto lets the cluster add, replace and remove coordinators by itself. Otherwise it only puts a Named node in the place of a Relieved one.
	Auto     bool     `json:"auto"`
	Named    []Node   `json:"named,omitempty"`    // are preferred to all others; they have only names and addresses
	Relieved []string `json:"relieved,omitempty"` // the addresses to which all others are preferred
}

// Naming returns s with a preference for these nodes alone.
func (s Seating) Naming(nodes []Node) Seating {
	return Seating{Auto: s.Auto, Named: FirstKeepers(nodes).Nodes}
}

// Prefer returns s once an operator wants to in the place of from. If the seats are fixed, a node that an earlier move has named
// and not seated would compete with to. So it is dropped, unless another seat is still to be handed over.
func (s Seating) Prefer(from, to Node, seats Coordinators) Seating {
	isEither := func(addr string) bool { return addr == from.Addr || addr == to.Addr }
	isOnlyMove := !s.Auto && !slices.ContainsFunc(seats.Nodes, func(n Node) bool { return !isEither(n.Addr) && s.Relieves(n.Addr) })
	named := slices.DeleteFunc(slices.Clone(s.Named), func(n Node) bool { return isEither(n.Addr) || isOnlyMove && !seats.Has(n.Addr) })
	next := s.Naming(lastFew(append(named, to)))
	next.Relieved = lastFew(append(slices.DeleteFunc(slices.Clone(s.Relieved), isEither), from.Addr))
	return next
}

// Names reports whether the node at addr is preferred.
func (s Seating) Names(addr string) bool { return Among(s.Named, addr) }

// Relieves reports whether the node at addr is the last choice.
func (s Seating) Relieves(addr string) bool { return slices.Contains(s.Relieved, addr) }
