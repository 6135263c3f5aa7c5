# Credit for probes

- **Problem.** A client that was short of CPU lost its leases in a large deadlock, and with them every transaction that it had open.
- **Options.** Let a client that is behind drop the probes that it reads; or let it say how many an owner may send.
- **Choice.** It says how many. An owner drops a probe that would multiply once the client has 256 unread, and asks for a sweep.
- **Deciding number.** With two starved clients, the two tests of a tangle on real processes failed 12 of 24 runs before, and none of 12 after. Dropping at the client left 8 of 24 failing.
- **Status.** It is replaced by [searchers](searchers.md), which send clients no probes. Until then a client that needed 200 µs for each message lost its leases to sixteen owners.

*The code of what lost.* The code without credit is the parent of 8a6a4af. Dropping at the client was a trial of one line, which is given below and has no commit.

## The problem

Two tests of a tangle of 500 transactions failed now and then under the race detector, on a busy machine. It looked like plain starvation, but the profile showed the client reading probes.
An owner's allowance lets it send 20,000 a second, whoever they are for. That protects the owner. A client has no such protection from several owners together, and each probe that it passes on comes back as a dozen.
An owner does stop at a link that is congested, but by then the kernel's buffers are full. The answer to a renewal waited behind them for longer than the lease.

## The options

The simulator shows it with sixteen owners, and two clients that take a fixed time for each message. A real client takes a few microseconds, and about fifteen under the race detector.
The table gives how many of the 500 were aborted or still waited after 10 s, and in brackets the messages that detection took.

| time for a message | no credit | the client drops probes | credit |
| --- | --- | --- | --- |
| 20 µs | 0 (317,000) | 0 (317,000) | 0 (68,000) |
| 50 µs | 0 (314,000) | 0 (99,000) | 0 (78,000) |
| 100 µs | 239 | 233 | 0 |
| 200 µs | 378 | 379 | 375 |

**The client drops probes** that come in a reply whose own lease has run out (`h.now >= l.trusted`), either all of them or only the fresh ones. That needs no new field, but it acts half a second late, when the queue is already longer than the lease.

**Credit** bounds the queue itself. It is a count of all the probes that the connection may have carried, so a lost or repeated grant of it does no harm, and a peer that knows nothing of it behaves as before.
Probes that do not multiply are always sent, so a ring is found as it was. `TestATangleCostsSlowClientsNoLease` holds the row for 100 µs.

On real processes, with the client under the race detector on two shared cores, `TestATangleIsUndone` took 2.4 to 6.5 s before and 0.8 to 1.0 s after, in six alternating runs.

## Wrong guesses

The first version sent a renewal of its own with each new credit, and the figures above are of that version. It added messages to every jam, where nothing was ever dropped.
Credit now goes with the next request, and eight simulated jams complete exactly as many transactions as they did without it.
