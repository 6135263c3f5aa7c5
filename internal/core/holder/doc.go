// Package holder is a client's half of the protocol: its transactions, the way to each shard, and how long it may trust
// what it was granted. It does no I/O and reads no clock. One event at a time goes in, with the time, and actions come out
// through [Env] and [Conn]. Package wire has the rules that both sides keep.
//
// # The parts
//
//	Txn ─┬─ Call (what the caller waits for) ── part (one for each table and shard) ──┐
//	     └─ branch (one for each shard that it has asked) ── request (unanswered) ◄───┘
//	          └── route (owner, epoch, trust) ── Link (one node: session, lease, credit)
//
// A transaction, a call, a part, a branch and a route each have one state, whose transitions are drawn beside it.
// To follow a lock, read lock.go (the protocol of a call), part.go, request.go (the way out and back) and release.go. Then, as you need them:
//
//	links and routes      link.go, dial.go, route.go, directory.go, presence.go
//	leases and doubt      trust.go, mirror.go
//	flow control          credit.go, backlog.go
//	long waits            progress.go, yield.go
//	the other calls       cancel.go, savepoint.go, validate.go, prepare.go, available.go, sharded.go, report.go
//
// # Rules
//
//  1. It never learns what a transaction holds, only where it has asked. So an unknown outcome needs no resolving,
//     and a settlement costs the client no memory.
//  2. A request leaves only on an open route, and stays with its branch until it is answered or made void. Whenever the route
//     opens anew, all that is unanswered goes again: first what has no keys, and then the rest in order.
//     One that no owner would take aborts its transaction (invalid.go).
//  3. A transaction is in doubt while the trust in a shard where it holds locks has run out. No call of it succeeds then, and those locks
//     are not released. If they are lost, or the client's own lease ends first, it is aborted. A lost part of an open call is asked for again.
//  4. A call tries all its parts at once. After a refusal it gives back those that come later in one fixed order, awaits the answers,
//     waits for the refused part, and tries the rest again. A part that would coarsen goes last.
//     The first call of a transaction tries an overloaded owner before the others, if it must stand in line there.
//  5. A waiting call gives back its other parts when its owner tells it to step aside, when they are recalled, or when a shard is away.
//     After [wire.LongAfter], or under a longer lease at once, it leaves a shadow at each part that it neither holds nor awaits.
//     A refused TRY can stay as one: see [wire.Request.LeavesShadow].
//  6. A call is open until it is handed back, and one that fails sends its UNDOs before any floor passes it.
//  7. An aborted transaction keeps its locks until its grace ends, and at least until the latest HeldUntil.
//  8. No step takes time in proportion to a call's keys. Packing them is left to the caller's goroutine.
//  9. Nothing reads a Call once it has been handed back. What outlives it is a copy, or its packed keys, which are never overwritten.
//
// # An example
//
// A locks a key in shard 7, and the connection breaks before the answer comes:
//
//	Start       a branch in shard 7 is made, and LOCK is sent under epoch 4
//	(break)     the route is severed; the owner may or may not have granted it
//	Connected   HELLO fences the earlier session, and RESUME names A
//	ANSWER      the route is open, so the LOCK goes again, and replaces whatever the first one left     rule 2
//	ANSWER      its trust runs, so the branch is holding and the call is handed back                    rule 3
//	Start       RELEASE is sent; at its answer the branch is forgotten
//
// Most of its tests run it against real owners in simulated time, and so are in the laboratory.
package holder
