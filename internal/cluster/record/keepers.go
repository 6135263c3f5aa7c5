package record

import (
	"cmp"
	"hash/crc32"
	"slices"
)

// MaxKeepers bounds how many folders a change waits for, and how many nodes a full start asks.
const MaxKeepers = 15

// Keepers are the nodes whose data folders decide what the cluster's record is. With an external etcd there are none.
// They have only names and addresses, since every greeting carries them.
type Keepers struct {
	Version int    `json:"version"` // rises with every change
	Nodes   []Node `json:"nodes,omitempty"`
	Old     []Node `json:"old,omitempty"` // the list before, while a change is under way: both count
	// GivenUp are the addresses of those that, by an operator's word, will never start from their folders again.
	GivenUp []string `json:"given_up,omitempty"`
}

// FirstKeepers returns a list of these nodes, or of as many of the first as a list may have.
func FirstKeepers(nodes []Node) (k Keepers) {
	for _, n := range nodes {
		if len(k.Nodes) < MaxKeepers && !Among(k.Nodes, n.Addr) {
			k.Nodes = append(k.Nodes, Node{Name: n.Name, Addr: n.Addr})
		}
	}
	return k
}

// CompareKeepers is the order in which nodes become keepers. It is not that of their names or addresses, since neighbours fail together.
func CompareKeepers(a, b Node) int {
	return cmp.Or(cmp.Compare(crc32.ChecksumIEEE([]byte(a.Addr)), crc32.ChecksumIEEE([]byte(b.Addr))), cmp.Compare(a.Addr, b.Addr))
}

// Changing reports whether a change is under way.
func (k Keepers) Changing() bool { return len(k.Old) > 0 }

// Lists returns each list that counts.
func (k Keepers) Lists() [][]Node {
	if k.Changing() {
		return [][]Node{k.Nodes, k.Old}
	}
	return [][]Node{k.Nodes}
}

// All lists the nodes of both lists.
func (k Keepers) All() []Node { return Union(k.Nodes, k.Old) }

// Has reports whether the node at addr is on either list.
func (k Keepers) Has(addr string) bool { return Among(k.Nodes, addr) || Among(k.Old, addr) }

// Begin returns the keepers while these nodes take their place.
func (k Keepers) Begin(nodes []Node) Keepers {
	return Keepers{Version: k.Version + 1, Nodes: FirstKeepers(nodes).Nodes, Old: k.Nodes, GivenUp: k.GivenUp}
}

// Finish returns the keepers once the change is over.
func (k Keepers) Finish() Keepers { return k.only(k.Nodes) }

// Revert returns the keepers as they were before the change. That is always safe, since they have counted throughout.
func (k Keepers) Revert() Keepers { return k.only(k.Old) }

func (k Keepers) only(nodes []Node) Keepers {
	givenUp := slices.DeleteFunc(slices.Clone(k.GivenUp), func(addr string) bool { return !Among(nodes, addr) })
	return Keepers{Version: k.Version + 1, Nodes: nodes, GivenUp: givenUp}
}

// GiveUp returns the keepers with the nodes at these addresses, and no others, given up.
func (k Keepers) GiveUp(addrs []string) Keepers {
	k.Version, k.GivenUp = k.Version+1, slices.Compact(slices.Sorted(slices.Values(addrs)))
	return k
}
