# Leases on the link: every reply is a renewal

- **Problem.** A client must know without I/O whether its locks are safe, and 1,000 clients with 1,000 owners must not pay for a million heartbeats.
- **Options.** A stream of heartbeats beside the requests; a lease for each transaction; or one lease for each client and node, carried by every message.
- **Choice.** The last. A heartbeat goes only after 200 ms without a reply, and only while something is held or awaited.
- **Deciding number.** None decided it: the others lose on paper. It costs about 24 bytes on a round trip.
- **Status.** It stands. [doubt](doubt.md) and [leases-from-memory](leases-from-memory.md) amend what happens when trust runs out.

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

A client must know, with no I/O, whether its locks are still safe, and must know before anyone else is given them. A connection that is
back within a second must lose nothing. And 1,000 clients with 1,000 owners must not pay for a million heartbeats.

## Options

1. *A heartbeat stream beside the requests.* Simple, but a grant and the lease that covers it then arrive in no particular order, and an idle pair still pays.
2. *A lease for each transaction.* The renewals grow with the open transactions, 100,000 of them.
3. *One lease for each client and node, carried by every message.* Chosen. A request carries the client's clock; a reply echoes the latest and adds a duration. That is about
   24 bytes on a round trip. A heartbeat goes only after 200 ms without a reply, and only while something is held or awaited.

Only 3 was built; the others lose on paper.

## What followed from it

- **The lease is stamped when the reply is made, not when it is written.** A grant could sit in a buffer while its client's lease ran out and the lock went to another.
  Stamped on its way out with a later renewal, it would look current. For the same reason a grant that arrives after its own lease is not believed, but asked for again.
- **No identity for a lease.** We first meant to number each unbroken stretch of a client's lease, and could not make that survive a move, where the new owner has
  never heard from the client. The rule is instead about time alone: trust that was extended before it ran out is unbroken. Trust that did run out aborts the
  transaction, or under a long lease puts it in doubt until the owner names the same *tenure*, a number drawn when its record was made.
- **The node announces what it serves; it never redirects a request.** A request for any other epoch is dropped in silence, and the client sends again all that is unanswered
  when the shard is next announced. This needs a frozen shard never to thaw in the same epoch: a dropped `Lock`, sent again, could then land after its `Release`.
- **Silence is treated as a broken connection after 300 ms** (and [the dial now follows at 600](overload.md#a-stall-in-the-middle-of-a-flood))**.** TCP's retransmissions back off to 0.2, 0.6 and 1.4 s, so a one-second outage would outlast the lease. The
  client dials again every 80 ms and keeps the old connection until a new one has been answered. A connection says who is calling only after the greeting, so the attempts that lose fence nothing.
- **A transaction that holds locks elsewhere gives up on a shard after 1.25 s.** Sooner would fail calls during an outage that is promised to cost nothing; later would keep
  its bystanders waiting past 2 s.

The bugs that the simulator found in all this are in [simulator.md](simulator.md).

## Giving back the time in the queue

**Problem.** The owner counts a lease from when it read the request, and the client from when it sent it. At [a flooded owner](overload.md#where-the-lease-went) those are up to 0.4 s apart, so clients gave up locks
during a break of 0.9 s that the owner would have kept for them. The independent check saw that in both of its runs.

1. *A longer lease.* The contract sets it, and rule 12 rests on it.
2. *Doubt in place of an abort.* `Done` must close before anyone else is granted the locks.
3. *Read renewals first.* They are in the same sockets as the calls, and the delay is one pass over 200 of those.
4. *Let the owner say how long the request had certainly been under way.* Chosen, and the only one built.

It needs no common clock. Each request shows that the client's clock has reached its stamp, and from then on that clock runs at least 98% as fast as the owner's, which leases assume anyway. So the owner knows the least that it can read now (`clock.Reckoning`).
If that is past a request's stamp, the client may count from there. The owner frees nothing later than before.

It does use up slack: a client whose clock has stopped for a while would be reckoned too far ahead. So only an owner that is behind says it, it is at most 0.3 s, and the client never counts from later than the reply's arrival.

| idle holders that lost their locks, of 2,000 cut off in 20 simulated floods | before | after |
| --- | --- | --- |
| for 0.9 s | 2 | 0 |
| for 0.999 s | 33 | 0 |

With every owner giving it back, 100,000 simulator seeds broke no promise. With the 2% left out as well, 40 did.
