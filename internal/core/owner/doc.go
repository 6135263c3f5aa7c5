// Package owner is a node's half of the protocol that package wire describes. It turns requests into steps of its lock tables, and keeps
// the leases and epochs that make their answers safe to believe. It does no I/O and reads no clock: requests go in with the time,
// replies come out through [Conn], and [Owner.Work] does the rest when [Owner.Due] says so. It is safe for concurrent use.
//
// # The parts
//
//	Owner (the node's lease, routes, agenda)
//	  ├── client ── Session (one connection: its lease, its credit) ──┐ is bound to
//	  └── shard (epoch, fence, lock table) ── branch ─────────────────┘
//
// To follow a lock, read owner.go, lock.go, session.go (the trust on the reply) and branch.go. Then, as you need them:
//
//	uncontended calls    run.go, thin.go
//	shards and epochs    lease.go, contact.go, epoch.go, routes.go
//	standbys and moves   mirror.go, record.go, steer.go, stream.go, send.go, ends.go, copy.go, copyroom.go
//	load and memory      credit.go, ration.go, agenda.go
//	long waits           yield.go, idle.go
//	victims              victim.go
//	silent clients       silence.go
//	two-phase commits    prepare.go, mark.go, seal.go, closed.go
//	operators            stats.go, survey.go, history.go
//
// # Rules
//
// The first four keep a client from believing in a lock that is gone.
//
//  1. A reply is stamped and queued under its session's mutex. Its trust ends before the session does or is silent, and before the node's lease.
//  2. A session is renewed and ended under that mutex too. So no trust is given for a session whose branches are being freed.
//  3. VICTIM is queued in the same step in which its deadline is read off the session. So every trust that reaches further comes after it.
//  4. LEFT is queued for every session before a shard is frozen or dropped, under the mutex under which WELCOME lists the shards.
//  5. A request is dropped only if its session is closed, its epoch is over or about to be, or its transaction has been sent VICTIM.
//     A closed session's requests are dropped under the shard's mutex, so none lands after a later session's RESUME.
//  6. No step takes time in proportion to the branches of a shard or a session. Such work goes in slices.
//  7. A client's word decides only what becomes of its own transactions. What it makes the node keep is bounded, or charged to lock memory.
//
// The mutexes are taken in this order: a shard's, the Owner's or the history's, a session's, and any other. No step holds those of two shards.
//
// # An example
//
// The node's lease is 0.5 s, and the clients' are 1.5 s:
//
//	0.00 s   A: LOCK key 1    granted; the reply is trusted until the node's lease ends, and carries a fence
//	0.01 s   B: LOCK key 1    waits, with no reply
//	0.20 s   A: PING          this is the last that is heard of A
//	0.70 s                    by now A has stopped trusting its lock, though nobody else can have it yet    rule 1
//	1.75 s                    A's lease and a grace have run out: its session is closed and its branch freed  rule 2
//	                          B is granted, with a higher fence
//
// The tests here drive one owner by hand, also with hostile input. Those with real clients are in the simulator.
package owner
