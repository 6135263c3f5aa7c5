// Package shards makes a node's lock server hold what the shard map says that the node owns. It opens shards, drops them,
// and moves them to other nodes with their locks.
//
// # Rules
//
//  1. The agent acts on the map's state, never on its events. So a step that fails is simply taken again.
//  2. A shard is opened only once the node's lease covers it, and once no later raft group could issue its epoch again
//     (rule 5 of package membership). In an external etcd, its record must be in the tally (placement.Incarnation.Tally).
//  3. A shard keeps its locks only from one epoch to the very next, and only if its record says so.
//  4. A shard that has been frozen is never served under the same epoch again, because its receiver may have the state.
//  5. A large shard can take longer to copy than its clients' leases. So it is copied while it serves, and frozen only for what has come since.
//  6. A shard that has used half of its epoch's fences is handed over to this same node, with no copy, and stops only once
//     the map has its next epoch (epoch.go).
//
// # A planned move, from A to B
//
//	controller  names B as Next in the shard's record
//	A           offers the shard; if B does not accept, withdraws Next and has frozen nothing
//	A           if it is draining and B says that it is full, names another node that has room instead (room.go)
//	A           streams its branches to B until the copy has caught up; if that fails, withdraws Next (stream.go)
//	A           freezes it, and streams the rest
//	B           replays each batch, and answers
//	A           swaps the record to (B, epoch+1, inherit), or to (A, epoch+1, inherit) if B did not answer
//	A or B      whichever the record then names asks for its lease, which waits for nothing, and opens the shard; the other drops it
//
// Both swaps are conditional on the same revision, so at most one happens.
package shards
