// Package shards makes a node's lock server hold what the shard map says: the shards that the node owns, and copies of those
// whose standby it is. Package owner decides what is to be done for a shard. The agent gives it the record, the lease and the streams.
//
// # Rules
//
//  1. The agent acts on the map's state, never on its events. So a step that fails is simply taken again (steer.go).
//  2. A shard is opened only once the node's lease covers it, and once no later raft group could issue its epoch again
//     (rule 5 of package membership). In an external etcd, its record must be in the tally (placement.Incarnation.Tally).
//  3. A move begins only if both nodes could open the next epoch just now, and only a few run at once (move.go).
//  4. A shard that has used half of its epoch's fences is handed over to this same node, and stops only once
//     the map has its next epoch (epoch.go).
//  5. It asks the keepers whether they have saved a shard's mark, and clears the marks of a node that stops (marks.go).
//     When the incarnation ends, the server keeps its prepared branches for the next.
//  6. It restores a lost shard from the node's log if no other node has a better copy, and drops the logs that no mark can name (log.go).
//
// # A shard's record, from owner A
//
//	controller  nominates S                      A, candidate S
//	A           copies, and names S              A, standby S
//	controller  proposes a move to B             A, standby S, next B
//	A           offers the shard to B. If A is draining and B is full, it proposes a node that has room instead (room.go)
//	A           copies, freezes, sends the rest  B at the next epoch, standby A
//	controller  finds B overdue                  A at the next epoch, with the mirrored branches
//
// Each line is a swap that is conditional on the record before it.
package shards
