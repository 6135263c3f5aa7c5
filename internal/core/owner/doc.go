// Package owner is a node's half of the protocol. It turns the requests on its links into steps of its lock tables, and keeps
// the leases and epochs that make their answers safe to believe. It does no I/O and reads no clock. One event at a time goes in,
// with the time, and replies come out through [Conn]. docs/glossary.md has the words.
//
// # The parts
//
//	Link (one connection) ── client (its lease) ──┬── record (one transaction in one shard) ── locktable.Txn
//	         shard (epoch, fence, lock table) ────┘
//
// To follow a lock, read owner.go ([Owner.Receive]), call.go (the lock table's answer), client.go (the lease on the reply)
// and release.go. Then, as you need them:
//
//	shards and epochs    lease.go, shard.go, announce.go, move.go
//	flow control         credit.go, wakequeue.go
//	long waits           progress.go, yield.go, place.go, idle.go
//	deadlocks            probe.go, search.go, sweep.go
//	large work           task.go, deferred.go
//	operators            stats.go, survey.go, contention.go, jam.go, kill.go
//
// # Rules
//
// The first three keep a client from believing in a lock that is gone.
//
//  1. Every reply carries a lease, which ends before the client's locks are reaped and before the node's own lease does.
//  2. That lease covers only the shards last announced on the same connection. So a change of shards is told before any other reply.
//  3. Whenever a request may have been dropped, its connection is closed or its epoch is over. So the client sends
//     again everything that is unanswered, in order, and nothing can overtake what was dropped.
//  4. Doing a request twice is harmless. A call that is asked for again keeps its place in its queue.
//  5. No step takes time in proportion to the holders, keys, calls or clients that it concerns. Such work is a task, done in slices.
//  6. A client's word decides only what becomes of its own transactions and its own credit. What it makes the node keep is bounded,
//     or charged to lock memory.
//
// # An example
//
// The node's lease is 0.5 s, and the clients' are 1.5 s:
//
//	0.00 s   A: LOCK key 1    granted; the reply is good until the node's lease ends, and carries a fence
//	0.01 s   B: LOCK key 1    waits, with no reply; in the next round A is told that it blocks someone
//	0.20 s   A: RENEW         this is the last that is heard of A
//	0.70 s                    by now A has stopped trusting its lock, though nobody else can have it yet    rule 1
//	1.75 s                    A's lease and a grace have run out: its link is closed and its record reaped   rule 3
//	                          B is granted, with a higher fence
//
// The tests here drive one owner by hand, also with hostile input. Those with real clients are in lab/sim and lab/sim/world.
package owner
