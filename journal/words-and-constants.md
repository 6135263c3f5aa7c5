# The field's words, and constants that say why

- **Problem.** A reader had to learn a dozen private words, and most of the data path's constants were bare numbers that had to agree with one another.
- **Options.** For words, a glossary alone, or a renaming and a glossary for what is left. For times, compute them from each client's lease and measured round trip, or derive them once from the contract's bounds.
- **Choice.** Rename, and derive them once.
- **Deciding number.** No constant changed its value, and 3,600 seeds of the simulator gave the same totals before and after. The independent constants fell from 223 to 184.
- **Status.** It stands. The core is still larger than it was at 3df8beb, and has more constants and more mechanisms: see the end.

*The code of what lost.* The old words are in df57167, and b7ebd11 replaces them. Times that follow each client's lease were not built.

## Why the times do not follow a client's lease

A client that asks for a lease of a minute wants to ride out its own pauses. It does not want to wait 50 s for a dead shard, or to be
told of a deadlock later. Most of these times answer to the contract's 2 s for a cycle and its 1 s for a broken connection, which no option changes.
So `internal/net/wire/timing.go` names those bounds, and the rest are written in their terms. The default lease turned out to lie halfway between the two.

Three things do follow what is measured: a link's credit, how often it renews, and how long it waits before it takes a node for silent.

## How we knew that nothing had changed

The simulator is deterministic, so a change that only tidies must leave every run as it was. We compared the totals of 600 seeds of each of its six kinds
across the renaming. Across the later changes to conditions and constants we compared the whole traces of 36 seeds as well, and the value of every constant.

## What the last round had left

| | what we found |
| --- | --- |
| Silent nodes were worked out three times. | `lease.Watch` alone now decides that a node is to be replaced. The leader of sweeps still remembers who missed its last step, but only in order not to wait for it. |
| A request's delay was estimated twice. | It still is, and must be. Credit follows how long a socket has had something to read, which is too long for the requests at its back. A lease may be extended only by time that has certainly passed, which takes the two clocks. |
| The rules for lateness overlapped. | They went with the client's window: see [credit](credit.md). One measured wait now decides whether a link is overloaded. |
| Do a client's lists ever shrink? | The holder's links did not, and nor did the driver's attempts to dial. Both now forget the addresses that are out of use. |

## Before and after

Lines are those of Go files, with comments and blanks, and without tests and generated code.

| | at 3df8beb | at 19a6f6d |
| --- | --- | --- |
| lines of the core | 11,206 | 17,896 |
| lines of coordination | 3,508 | 3,917 |
| lines of the lab | 17,266 | 23,551 |
| independent constants | 175 | 185 |
| derived constants | 23 | 77 |

The core is `keyspace`, `locktable`, `deadlock`, `owner` and `holder`, and now all of `internal/core`, which adds `lease`, `dispatch` and `fifo`.
Coordination was `internal/placement`, and is `internal/cluster`. The constants are the named numbers in the core, `wire`, `transport`, `driver` and `server`,
with sizes and formats among them. One is independent if it names no other constant.

These are the mechanisms that a lock can meet between its call and its grant, leaving out deadlocks and failovers:

| | |
| --- | --- |
| in both (11) | the driver's turn; the branch; a shard's binding to a link and an epoch; the backlog; the credit queue; gathering requests into a packet; the poller; the lease and the fence; the need; parking and reserving; the wake queue |
| only at 3df8beb (5) | the client's window; its easing; the trend of a backlog; the owner's estimate of its delay; scouts |
| only now (8) | credit; shedding; several owners in a node; several holders in a client; holders going first; the gate and its hotspot; progress and yielding; provisional parts |

So flow control went from four mechanisms to two, but the whole went from 16 to 19. The aim was fewer. What was added is what keeps bystanders
clear of jams and convoys, and what uses more cores.
