package record

import "slices"

// Sick lists the nodes that are much slower than the rest. It does not outlive a raft group.
type Sick []SickNode

// A SickNode goes by its address, since a restart does not change the machine.
type SickNode struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Seen string `json:"seen"` // what the other nodes found, for an operator
	// Sheds means that it is to be no owner and no standby. It is false while the other nodes could not carry its work.
	Sheds bool `json:"sheds"`
}

// Has reports whether the node at addr is sick.
func (s Sick) Has(addr string) bool {
	return slices.ContainsFunc(s, func(n SickNode) bool { return n.Addr == addr })
}

// Sheds reports whether the node at addr is sick, and is to give up its shards and its copies.
func (s Sick) Sheds(addr string) bool {
	return slices.ContainsFunc(s, func(n SickNode) bool { return n.Addr == addr && n.Sheds })
}
