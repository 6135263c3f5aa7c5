package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rowlock/internal/core/lease"
)

// Coordinators are the nodes that run etcd. An operator names the first, and each has a seat until a Move takes that.
// With an external etcd there are none.
type Coordinators struct {
	Version int    `json:"version"` // rises when a move begins, and when it ends
	Nodes   []Node `json:"nodes,omitempty"`
	Move    Move   `json:"move,omitzero"`

	lease.Succession // only of the nodes that grant leases beside an external etcd
}

// Replace returns the list that follows c, with an external etcd.
func (c Coordinators) Replace(nodes []Node) Coordinators {
	return Coordinators{Version: c.Version + 1, Nodes: nodes, Succession: c.Next(Addrs(c.Nodes))}
}

// A cluster of several coordinators has one of these numbers of them, but on its way from one to the other.
const FewSeats, MostSeats = 3, 5

// A Move is the change of one seat, while it is under way. It adds a seat if From is zero, and removes one if To is.
// To is already one of the Nodes. From is not, but may still have a member of etcd.
type Move struct {
	From Node `json:"from,omitzero"`
	To   Node `json:"to,omitzero"`
}

func (m Move) String() string {
	switch {
	case m.From == Node{}:
		return m.To.Name + " is becoming a coordinator"
	case m.To == Node{}:
		return m.From.Name + " is ceasing to be a coordinator"
	}
	return m.To.Name + " is taking the place of the coordinator " + m.From.Name
}

// CheckCoordinators says what is wrong with the addresses that an operator has named, if anything.
func CheckCoordinators(addrs []string) error {
	if n := len(addrs); n != 1 && n != 3 && n != 5 {
		return fmt.Errorf("a cluster has one, three or five coordinators, not %d", n)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(addrs)))) < len(addrs) {
		return errors.New("a coordinator is named twice")
	}
	return nil
}

// Addrs lists the nodes' addresses.
func Addrs(nodes []Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Among reports whether one of nodes is at addr.
func Among(nodes []Node, addr string) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Addr == addr })
}

// Union lists each address of the lists once, where it first comes.
func Union(lists ...[]Node) (nodes []Node) {
	for _, n := range slices.Concat(lists...) {
		if !Among(nodes, n.Addr) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Named returns the index of the one node that an operator means by a name or an address, or -1 if there is none.
func Named(nodes []Node, word string) (int, error) {
	found := slices.IndexFunc(nodes, func(n Node) bool { return n.Addr == word })
	if found >= 0 {
		return found, nil
	}
	for i, n := range nodes {
		if n.Name == word && found >= 0 {
			return -1, fmt.Errorf("the nodes at %s and %s are both called %s: give an address instead", nodes[found].Addr, n.Addr, word)
		} else if n.Name == word {
			found = i
		}
	}
	return found, nil
}

// Renamed returns the nodes under the names of the members that run at their addresses.
func Renamed(nodes []Node, members []Member) []Node {
	nodes = slices.Clone(nodes)
	for i, n := range nodes {
		if at := slices.IndexFunc(members, func(m Member) bool { return m.Addr == n.Addr }); at >= 0 {
			nodes[i].Name = members[at].Name
		}
	}
	return nodes
}

// Has reports whether the node at addr should be a coordinator.
func (c Coordinators) Has(addr string) bool { return Among(c.Nodes, addr) }

// Moving reports whether a move is under way.
func (c Coordinators) Moving() bool { return c.Move != Move{} }

// All lists every node that may have a member of etcd.
func (c Coordinators) All() []Node {
	if c.Move.From != (Node{}) {
		return append(slices.Clone(c.Nodes), c.Move.From)
	}
	return c.Nodes
}

// Before lists the coordinators as they were before the move that is under way, if any.
func (c Coordinators) Before() []Node {
	return slices.DeleteFunc(slices.Clone(c.All()), func(n Node) bool { return c.Moving() && n == c.Move.To })
}

// Majority is how many coordinators make a quorum.
func (c Coordinators) Majority() int { return len(c.Nodes)/2 + 1 }

// Begin returns the list in which to takes the place of the coordinator with the given name or address.
func (c Coordinators) Begin(from string, to Node) (Coordinators, error) {
	i, err := Named(c.Nodes, from)
	if err = cmp.Or(err, c.checkAtRest()); err != nil {
		return c, err
	} else if i < 0 {
		return c, fmt.Errorf("%s is not a coordinator", from)
	}
	return c.Change(Move{From: c.Nodes[i], To: to})
}

func (c Coordinators) checkAtRest() error {
	switch m := c.Move; {
	case !c.Moving():
		return nil
	case m.From == Node{} || m.To == Node{}:
		return fmt.Errorf("%v: wait for that", m)
	default:
		return fmt.Errorf("%s is still taking the place of %s: start a node at %s, if need be with an empty folder, "+
			"and let the other coordinators reach all its ports. If they are fixed, you can instead move the seat from %[1]s to another node", m.To.Name, m.From.Name, m.To.Addr)
	}
}

// Change returns the list in which a move has begun. Its From must be a coordinator, or zero.
func (c Coordinators) Change(m Move) (Coordinators, error) {
	switch {
	case c.Moving():
		return c, c.checkAtRest()
	case c.Has(m.To.Addr):
		return c, fmt.Errorf("%s is a coordinator already", m.To.Name)
	case slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Name == m.To.Name && n != m.From }):
		return c, fmt.Errorf("another coordinator is called %s: start the node at %s with a --name of its own", m.To.Name, m.To.Addr)
	case len(c.Nodes) == 1:
		return c, fmt.Errorf("%s is the only coordinator, and cannot be moved, because an old copy of its folder could then start a second cluster: "+
			"take a backup, and restore it into a new cluster", c.Nodes[0].Name)
	}
	// The newcomer comes last, since the first is the controller, and a new one of those must watch the others afresh.
	nodes := slices.DeleteFunc(append(slices.Clone(c.Nodes), m.To), func(n Node) bool { return n == m.From || n == Node{} })
	return Coordinators{Version: c.Version + 1, Nodes: nodes, Move: m}, nil
}

// Finish returns the list as it is once the move is over.
func (c Coordinators) Finish() Coordinators {
	return Coordinators{Version: c.Version + 1, Nodes: c.Nodes}
}

// SavedVersion is that of the latest list which c shows to be saved: a move is finished only once its beginning is.
// So no later checkpoint of the same history has a list from before that.
func (c Coordinators) SavedVersion() int {
	if c.Moving() {
		return c.Version - 2
	}
	return c.Version - 1
}

// Moved is what finished moves have left behind.
type Moved struct {
	From []string `json:"from,omitempty"` // the addresses of the last few coordinators that were replaced
}

// lastFew keeps twice the most coordinators that a cluster has. Greetings carry such lists, and each of Moved.From is called for ever.
func lastFew[T any](list []T) []T { return list[max(len(list)-2*MostSeats, 0):] }

// Next returns what there is once another move has finished.
func (m Moved) Next(move Move) Moved {
	if move.From == (Node{}) {
		return m
	}
	others := slices.DeleteFunc(slices.Clone(m.From), func(addr string) bool { return addr == move.From.Addr })
	return Moved{From: lastFew(append(others, move.From.Addr))}
}
