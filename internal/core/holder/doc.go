// Package holder is a client's half of the protocol: its transactions, the way to each shard, and how long it may trust
// what it was granted. It does no I/O and reads no clock. One event at a time goes in, with the time, and actions come out
// through [Env] and [Conn]. docs/glossary.md has the words.
//
// # The parts
//
//	Txn ─┬─ Call (what the caller waits for) ── part (one for each table and shard) ──┐
//	     └─ branch (one for each shard that it has asked) ── request (unanswered) ◄───┘
//	          └── shard (owner, epoch, trust) ── Link (one node: connection, lease, credit)
//
// To follow a lock, read request.go (the way out), answer.go (the way back) and txn.go (release and abort). Then, as you need them:
//
//	links and routes     link.go, dial.go, shard.go, directory.go
//	leases               renewal.go, doubt.go
//	flow control         credit.go, backlog.go, overload.go, window.go, waiting.go
//	long waits           progress.go, root.go, yield.go
//	deadlocks            probe.go, weight.go
//	calls that fail      revoke.go
//	several shards       span.go, sharded.go, recount.go
//
// # Rules
//
//  1. It never learns what a transaction holds, only where it has asked. The branch is noted before anything is sent, and a release
//     names only the transaction. So an unknown outcome needs no resolving, and a settlement costs the client no memory.
//  2. A request goes only to a node that has announced the shard's epoch on the present connection. It stays with its branch until
//     it is answered. Whenever the shard is announced anew, all that is unanswered goes again, in order.
//  3. A release drops its branch's unanswered requests, and follows on the same link those that have left. So no grant outlives it.
//  4. A lease counts from when the request was sent, not from when the reply came. A first grant is believed only if the lease
//     of its own connection still runs.
//  5. From the instant that the owner's promise ends, the transaction is in doubt, and no call of it succeeds until the owner
//     has said that it kept the locks. If it has not, or the client's own lease ends first, the transaction is aborted.
//  6. New work waits in the client, where it holds up nobody, until its shard is there and the link has credit.
//  7. No step takes time in proportion to a call's keys. Packing them is left to the caller's goroutine, and failing many calls to [Holder.Work].
//  8. A renewal never waits behind more than a window of requests. All else waits in the client, each transaction's in order.
//
// # An example
//
// A locks a key in shard 7, and the connection breaks before the answer comes:
//
//	Start       a branch in shard 7 is noted, and LOCK 1 is sent under epoch 4     rules 1 and 2
//	(break)     the shard is unbound; the owner may or may not have granted it
//	Connected   HELLO is sent, which fences the old connection
//	WELCOME     it announces shard 7 at epoch 4, so LOCK 1 goes again              rule 2
//	ANSWER 1    its lease runs, so the branch is held and the call finishes        rule 4
//	Start       RELEASE 2 is sent; at its answer the branch is forgotten           rule 3
//
// Had the WELCOME announced a lock table that began afresh, the call would have waited in the shard's backlog and gone again.
// A transaction that held locks there would have been aborted.
//
// Most of its tests run it against real owners in simulated time, and so are in lab/sim and lab/sim/world.
package holder
