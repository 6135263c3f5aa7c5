// Package dispatch lets a node run several owners at once, each with some of its shards, behind links that look like one owner's.
//
//	             ┌─ Owner 0: shards 3, 19 ─┐
//	client ─ Link┼─ Owner 1: shards 7, 23 ─┼─ replies, on the same connection
//	             └─ Owner 2: shard 11 ─────┘
//
// Each owner is the same state machine as ever, and takes the link for its own. A request goes to the owner of its shard.
// Requests keep their order, because one thread at a time reads a link. An owner that closes the link closes it for all.
//
// The one hard part is the lease. A client takes the lease on any reply to cover every shard that the link has announced,
// but an owner can vouch only for its own, and reaps a client that it has not heard from. So:
//
//  1. Every 20 ms that a link is in use, whenever it is sent RENEW, and while it has next to no lease, all its owners are renewed
//     by the same request. Each first announces the changes to its shards, and then says what it would promise.
//  2. Until the next such round, every reply carries the least of those promises, whichever owner it comes from.
//  3. An owner is added to every link before it is given its first shard, and starts with the client's lease as it stands.
//
// So no reply promises more than each owner has, and none covers a shard that left before the promise was made.
// A link with one owner has no rounds, and its replies pass unchanged.
package dispatch
