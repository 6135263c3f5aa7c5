# Backlogs: a stall must not become a collapse

- **Problem.** Once a stall had let a backlog form, it never drained, and transactions lost their leases by the hundred thousand.
- **Options.** A waiting call reserves all its keys, none, or only those that have stopped it. The owner refuses old requests, or the client bounds what it sends.
- **Choice.** In a crowd, a call reserves only the keys that have stopped it. The client bounds the requests that the owner has not yet read.
- **Deciding number.** At 75,000 a second, with a node paused for a second, 3,113 of 450,000 transactions failed, against 51,108 (one run each).
- **Status.** The rule for reservations stands. The client's window is replaced by [credit](credit.md).

*The code of what lost.* Reserving everything is behind a switch in 9c83be4, oldest first is in 3179c3f, and the head start is in ef7d56b. The other options were not built.

## The problem

On a busy machine the first `night` runs collapsed: once a stall had let a backlog form, it never drained, and transactions lost their leases by the hundred thousand.
Any failover makes such a backlog. There were four causes. Two were in deadlock detection ([tangles.md](tangles.md)) and the client's mutex ([running-a-node.md](running-a-node.md)). These are the others.

## A convoy of reservations

A waiting call reserved all its keys, so that it could not starve. In a backlog that puts everyone who wants *any* of them behind the call's longest queue, and those reserve theirs in turn.

1. *Reserve everything* (the baseline).
2. *Reserve nothing until a call has waited long.* In a backlog all have. Not built.
3. *Serve the oldest transaction first.* It gained at most 4% on hot keys ([hot-keys.md](hot-keys.md)), and does not shorten the chains.
4. *Reserve only the keys that have stopped the call.* Each key stops it at most once, so nobody starves. Chosen, for calls of up to 64 keys that join a table
   where over 32 wait. Below that, strict order costs nothing and surprises nobody.

9c83be4 has 1 and 4 behind a switch. `rowlock bench day` on an 8-core virtual machine, with one node paused for a second; **one run each**.

| | 1 | 4 |
| --- | --- | --- |
| 40,000 a second: p50, p99 over the run | 0.35 ms, 0.89 s | 0.33 ms, 0.90 s |
| 75,000 a second: p50 | 39 ms | **0.94 ms** |
| 75,000 a second: failed, of 450,000 | 51,108 | **3,113** |
| `hot`, no pause: transactions a second, p99 | 32,900, 8.0 ms | 36,100, 9.8 ms |

We had calculated that a convoy would drain at barely 50,000 a second, and so expected the difference at 40,000. It is only near the machine's limit. The price is
fairness within a crowd, which shows in the p99 of `hot`.

## An owner that is sent more than it can read

Its sockets fill, and renewals and releases wait behind new work that will only make things worse.

1. *The owner refuses requests that are old.* It must read them first, and shares no clock with their senders.
2. *The client bounds its unanswered calls.* But 50,000 calls may rightly wait behind one range, and must not hold up any other.
3. *The client bounds the requests that the owner has not yet read,* which it knows from the echo in every reply. Chosen. Only the first call of a transaction
   is held back, so whatever holds locks is never delayed. Once that queue is long, new ones fail with `ErrUnavailable`, which says "overloaded".
   An owner that is silent refuses nobody: calls wait for it, or for its successor.

The window was wrong three times, and each time it caused the kind of failure that it was meant to prevent.

- *It counted every request.* On seven one-core machines under faults, probes and second calls kept it shut, and the history checker found first calls passed over for 10 s.
- *It had one queue for a link.* After a failover, one shard's backlog stood ahead of every other shard of its new owner. Each shard has its own now, and backlogs get half the window.
- *Its size was fixed,* at 512 or 1,024. When a busy client's round trips grew to 10 or 20 ms for reasons of its own, that allowed about as many calls as arrived, so a backlog never
  drained and an owner at 37% of a core was called overloaded. It then doubled while replies lagged under 100 ms, and halved above 250 ms.

`rowlock chaos failover --nodes 5` (one client, 40,000 a second, an owner killed), all on one 8-core virtual machine, one run each: with the first window 94,634 of the 142,597 bystanders
that began 2 s or more after the fault failed, and with the last, none. That window had two faults left, and each has its own entry: [the flood after a failover](replaying-a-backlog.md), and [overload](overload.md).

## A head start for those who hold locks: no gain

In a jam under faults at 40,000 a second, `rowlock waits` showed a transaction that held a hot key of one table standing for 5 s in the queue of another, behind hundreds that held nothing.
So in a crowd, ef7d56b moved such a call up by eight times the number waiting, which bounds how often anyone is passed. On 8-core virtual machines, with one node paused for a second:

| | first come | head start |
| --- | --- | --- |
| `day --hold 5ms`: p99.9, s | 1.69, 1.35, 1.33 | 1.46, 1.35 |
| `day --hold 3ms` | 1.04, 1.06, 1.04 | 1.04, 1.06 |
| `hot` with 512 callers and no pause: thousand txn/s | 16, 17, 19 | 19, 20, 22 |

The last row is no gain either: the machine sped up during those runs, and with 128 callers the two orders gave 18, 20, 26 and 17, 20, 25. The jam under faults stayed too.
**A wrong guess:** the long queues were its symptom. Its cause was [a storm of upgrades](upgrade-storms.md) that used up the CPU. Removed in 8bab52f.
