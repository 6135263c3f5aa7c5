// Package wire holds the messages between clients and nodes, and the numbers that both sides must agree on.
// The messages are generated from their .proto files, whose comments are the reference.
//
// A link carries [Request]s one way and [Reply]s the other, both in order. A short transaction on a new link is this:
//
//	HELLO    token, lease                      WELCOME   the shards that the node serves, with their epochs
//	LOCK     txn, call, shard, epoch, keys     ANSWER    OK, fence
//	RELEASE  txn, shard, epoch                 ANSWER    OK
//
// A branch is one transaction's state in one shard. A record is what one call has added to a branch in one table.
//
// # Sessions
//
//  1. A session is one connection. Each request renews it, and it ends a lease after the last. Its branches end with it,
//     unless RESUME has bound them to a later one. A reply says if that lease is stretched.
//  2. Each reply says until when the client may trust the session's locks. That is within the node's own lease, and at most
//     [MaxTrust] after the last request. A node without a lease serves no request.
//  3. A client sends a shard's requests only to a node that has said that it serves that epoch. LEFT and VICTIM precede every
//     later renewal, so no trust outlasts what it was given for.
//  4. In each new epoch or session the client sends RESUME with the transactions that have asked for anything in the shard, and aborts
//     those whose locks are lost. Only then is the shard open: it is trusted again, and its unanswered requests are repeated in order.
//     A LOCK that has been withdrawn is never repeated. With no such transaction the shard is open at once.
//  5. Only an answer confirms a release.
//
// # Calls
//
//  6. A record names its call, and a LOCK replaces whatever its call has in the table. So a repeat is harmless.
//  7. A grant records every key that neither a call below the floor nor a coarsened range holds. So a call relies only on
//     calls that have succeeded, and one UNDO serves failed calls, parts that are given back, rollbacks and unlocks.
//  8. A coarsened range absorbs records, and stays until the release. An explicit range absorbs them once its call is below the floor,
//     unless a savepoint lies between them. At the limit, a request can name further calls that have returned.
//
// # Flow control
//
//  9. A request with keys spends credit by its [Request.Cost], and waits in the client while there is none. A branch's requests
//     with keys leave in order. Any other request leaves at once, and those that it makes void never do.
//     So a renewal or a release waits behind no more than one window.
//  10. A client refuses a call that waits for credit only while the node says that it is overloaded.
//  11. A node that is full of packets sets a pace. A newcomer then leaves with another request, or that long after the last.
package wire
