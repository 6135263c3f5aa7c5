package record

import (
	"fmt"
	"slices"
)

// A Roster says where etcd is, and where it may come to be.
//
// A roster of more than one node takes in only heirs, and a nominee becomes an heir once every node of the roster
// has it on disk. So even a coordinator that is then cut off knows every node that can take its place.
type Roster struct {
	Nodes     []Node   `json:"nodes,omitempty"`    // they should be coordinators
	Retiring  []Node   `json:"retiring,omitempty"` // they should not, but may still be
	Heirs     []Node   `json:"heirs,omitempty"`
	Nominees  []Node   `json:"nominees,omitempty"`
	Forgotten []string `json:"forgotten,omitempty"` // the addrs of Nodes whose disks will never return, by an operator's word
	External  []string `json:"external,omitempty"`  // the addresses of an etcd that no node embeds
	Revision  int64    `json:"revision,omitempty"`
}

// Among reports whether one of nodes is at addr.
func Among(nodes []Node, addr string) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Addr == addr })
}

// Alive reports whether one of members is at addr.
func Alive(members []Member, addr string) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Addr == addr })
}

// Has reports whether the node at addr should be a coordinator.
func (r Roster) Has(addr string) bool { return Among(r.Nodes, addr) }

// All lists every node that may be a coordinator.
func (r Roster) All() []Node { return slices.Concat(r.Nodes, r.Retiring) }

// Circle also lists those that can become one without a later roster on the disks of this one's nodes. A node may be in it twice.
func (r Roster) Circle() []Node { return slices.Concat(r.Nodes, r.Retiring, r.Heirs, r.Nominees) }

// Endpoints lists every address at which etcd may answer.
func (r Roster) Endpoints() []string {
	addrs := slices.Clone(r.External)
	for _, n := range r.All() {
		addrs = append(addrs, n.Etcd)
	}
	return addrs
}

// Plea says what an operator must do if a coordinator without a lease cannot be replaced, or left out, without a word. Else it is empty.
func (r Roster) Plea(members []Member) string {
	heir := slices.ContainsFunc(members, func(m Member) bool { return !m.Draining && Among(r.Heirs, m.Addr) })
	if heir || len(r.Nominees) == 0 || len(r.Nodes) > 3 {
		return ""
	}
	for _, n := range r.Nodes {
		if !slices.Contains(r.Forgotten, n.Addr) && !Alive(members, n.Addr) {
			return fmt.Sprintf("%s cannot replace %s, whose disk may not know of it and so could help start a second cluster: "+
				"start %[2]s, or if its data folder will never return, run \"rowlock forget %[2]s\"", r.Nominees[0].Name, n.Name)
		}
	}
	return ""
}
