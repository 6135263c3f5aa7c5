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
	// Absent are those that were taken off the list, and have not been given up. No save counts them, but a full start waits for them:
	// this record may be an old copy, and they may have returned since. The second node of two, which is never on the list, is absent too.
	Absent []Node `json:"absent,omitempty"`
	// Partial means that some may be absent, whom the release that wrote this record did not list. Only a recovery starts from it.
	Partial bool `json:"partial,omitempty"`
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

// WithAbsent lists all that a full start may wait for.
func (k Keepers) WithAbsent() []Node { return Union(k.Nodes, k.Old, k.Absent) }

// Begin returns the keepers while these nodes take their place.
func (k Keepers) Begin(nodes []Node) Keepers {
	return Keepers{Version: k.Version + 1, Nodes: FirstKeepers(nodes).Nodes, Old: k.Nodes, GivenUp: k.GivenUp, Absent: k.Absent}
}

// Finish returns the keepers once the change is over.
func (k Keepers) Finish() Keepers { return k.only(k.Nodes, k.WithAbsent()) }

// Revert returns the keepers as they were before the change. That is always safe, since they have counted throughout.
func (k Keepers) Revert() Keepers { return k.only(k.Old, k.Absent) }

func (k Keepers) only(nodes, awaited []Node) Keepers {
	return Keepers{Version: k.Version, Nodes: nodes, Absent: notAt(awaited, Addrs(nodes))}.GiveUp(k.GivenUp)
}

// GiveUp returns the keepers with the nodes at these addresses, and no others, given up. One that is absent is simply forgotten.
func (k Keepers) GiveUp(addrs []string) Keepers {
	k.GivenUp = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(addr string) bool { return !k.Has(addr) })
	return k.Forget(addrs)
}

// Await returns the keepers with the node absent.
func (k Keepers) Await(n Node) Keepers {
	k = k.Forget([]string{n.Addr})
	k.Absent = append(k.Absent, Node{Name: n.Name, Addr: n.Addr})
	return k
}

// Forget returns the keepers with none absent at these addresses.
func (k Keepers) Forget(addrs []string) Keepers {
	k.Version, k.Absent = k.Version+1, notAt(k.Absent, addrs)
	return k
}

func notAt(nodes []Node, addrs []string) (rest []Node) {
	for _, n := range nodes {
		if !slices.Contains(addrs, n.Addr) {
			rest = append(rest, n)
		}
	}
	return rest
}
