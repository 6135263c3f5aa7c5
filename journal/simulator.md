# The simulator, and what it found

- **Problem.** The worst mistakes need three rare things at once, and real processes meet few faults, and never the same one twice.
- **Options.** Run the whole program on a fake clock, or run only the two halves of the protocol in a simulated world.
- **Choice.** The two halves, through encoded messages, judged by an oracle that shares no code with them.
- **Deciding number.** It found nine bugs that no other test had seen, the rarest in one seed of 164,000.
- **Status.** It stands.

*The code of what lost.* The whole program on a fake clock was not built, so it has no commit.

## The problem

The worst mistakes need three things at once, such as a rollback, a later call, and a pause that ends within a few milliseconds
of a lease. Real processes meet a few faults a second at best, and never the same one twice.

    rowlock sim --seeds 100000                                       # two minutes on 9 cores of a busy VM
    rowlock sim --seed 42 | less                                     # one seed, message by message
    go test -tags planted -run Planted -v ./lab/sim         # the checks can fail

## Choices

**It runs the production `owner.Owner` and `holder.Holder`**, through encoded messages. `lab/sim/world` stands in for their shells and for etcd.
The alternative, the whole program on a fake clock, was not built: goroutines and etcd cannot be replayed from a seed.
So it says nothing of the shells, of TLS or of package placement, and since computing takes no time in it, nothing of overload. It missed the
storm of probes in a knot of upgraders, which `rowlock chaos` found on real processes.

**The oracle shares no code with the edges.** Keys are bits in a word. It learns what was asked and granted as an application does, and reads from the
owners only who holds what and which calls wait. One thing it takes on trust: the range that a waiting call would coarsen into, which it only checks
to lie within what was asked. The lock table's own model test covers that.

**Each seed leaves things out.** Timeouts open cycles and crashes clear away leaks, so a run with everything on hides much.

**Faults lie in ambush.** With faults at random times, 10,000 seeds never showed bug 5 below. With faults that strike while a rare request is under way,
calls that meet on the same keys, and more faults of about a lease's length, 3 of 20,000 did.

## Bugs that it found

None had been seen by another test. The seeds are those of the commit before each fix.

| | what went wrong | how often | fixed in |
| --- | --- | --- | --- |
| 1 | Nudges counted as signs of life, so a link stalled toward the node was never redialled. A stall under a second aborted transactions. | 2 in 500 | 33da3ef |
| 2 | A call that had waited for a connection was taken for an old wait, and cost probes. | 47 in 3,000 | 434b589 |
| 3 | After a failover a transaction's new keys did not add to its weight. | 1 in 3,000 | 91fc2ae |
| 4 | **A cycle stood as long as a one-way partition.** The deaf client kept renewing, held a lock that it had never heard of, and so had no trust to run out. The proof had assumed that a link fails both ways. | 2 in 10,000 | 627e5ae |
| 5 | **A lock vanished.** A rollback was sent again after a stale answer, and freed what later calls had been granted. | 3 in 20,000 | ca8b628 |
| 6 | Two victims for one cycle: it was found through two calls of one member, and a weight changed in between. | 1 in 20,000 | 160d26c, mostly; then [by construction](one-victim.md) |
| 7 | After a partition of 0.98 s an old reply called off the redial, while TCP still backed off the other way. The first fix left idle links under suspicion, which the next 10,000 seeds showed. | 1 in 50,000 | 3746a82 |
| 8 | `RollbackTo` returned nil and freed nothing, after the second answer to an earlier one. | 1 in 100,000 | 22a37ae |
| 9 | A call failed at once with `ErrUnavailable` on a link that had gone silent while idle. | 1 in 164,000 | d13ed0a |

The last came after 130,000 clean seeds of the same run. A clean 100,000 shows that such bugs are rare, not that none is left.

## Where the oracle was wrong

- It excused keys of a sharded table that were [counted twice](sharded-limit.md).
- It allowed no excuse for slow links, which rule 12 does. Four seeds in 100,000 had a cycle stand 2 s while messages were held up by as much as
  0.4 to 0.9 s each. The bound is now 2 s, or 0.5 s and three round trips a member if that is more (355d538).
- It took the nudge that answers a client's own failed confirmation for a message to a bystander.
- It excuses a detection message from a client whose call is held up on its way, but took every stall of a connection to be over in 0.6 s, by when a client has redialled.
  One on an idle connection goes unnoticed, and held up a later call in 2 seeds of 150,000. That check now goes by the stall's true end.
- It looked only between steps, and so missed cycles of two that an owner closes and breaks in one (540a947).

## Planted bugs

Each is a few substituted lines in `lab/sim/testdata/planted`, compiled in with `go test -overlay`.

| bug | the promise seen broken | seeds that catch it |
| --- | --- | --- |
| a budget for each call | the bound | 210 of 500 |
| a table lock for a range | only what was asked, or its cover | 422 of 500 |
| edges stored at enqueue | every cycle is broken in time | 108 of 500 |
| a stale replacement | a client knows before its locks are gone | 16 of 500 |
| a grant before the old lease has ended (by a second) | likewise | 6 of 1,500 |
| a lost lock that the client is not told of | likewise | 60 of 500 |
| a Lock applied after Release | nothing blocks after a release | 33 of 500 |
| no confirmation | every victim was on a real cycle | 4 of 4,000 |
| a conflict overlooked | exclusion | 129 of 500 |
| fences that start again | fences rise | 210 of 500 |
| the oldest as victim | the victim is the weakest | 62 of 500 |
| a planned move that aborts | nothing fails without a fault | 103 of 500 |
| a silent client that is never reaped | every call ends once the faults stop | 42 of 500 |

Four more were added, and the seeds changed, when it had [missed a lost lock](missing-a-lost-lock.md).

The first try at "no confirmation" removed only the owners' checks, and 500 seeds caught nothing: the clients check too, as the confirmation passes.

## The last run

At 43689b1, seeds 1 to 100,000 broke no promise: 208 million steps in 139 simulated hours, 337,000 faults, 71,000 planned moves, 3.5 million transactions,
793,000 coarsenings, 350,000 victims and 56,000 reordered queues. The longest that a cycle stood with no fault near it was 0.4 s; in an earlier run, 0.75 s.
Seeds 300,001 to 400,000 broke one: seed 388836, which was bug 6 again.

At 5e696f6, with sweeps and the stricter oracle, seeds 1 to 100,000 again broke none. Nor did 10,000 from `--first 1000000000`, in which sweeps chose 5,015 victims.
