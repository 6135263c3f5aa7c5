# Leases on the link: every reply is a renewal

**Problem.** A client must know, with no I/O, whether its locks are still safe, and must know before anyone else is given them. A connection that is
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
