# Looking at a live node

- **Problem.** An operator asks who blocks whom just when a node is most crowded, and looking must not stall its locks.
- **Options.** Look at everything under the mutex; look in short slices; or keep indexes up to date for operators.
- **Choice.** Slices of 100 µs, with a sleep after every four.
- **Deciding number.** With 100,000 transactions open, the longest stall was 4 to 16 ms, against 61 to 372 ms under the mutex.
- **Status.** It stands.

*The code of what lost.* The first two rows of the table were changes of constants, and have no commit. The indexes were not built.

## The problem

An operator asks who blocks whom just when a node is most crowded, and one mutex guards all its locks. The figures come
from a 32-core virtual machine with a load average of 25 to 170, so they compare options and are not results.

## One look, or many glances

`go test ./internal/node/inspect -run - -bench Report -cpu 4` fills a node, asks for reports, and meanwhile takes the mutex
every 25 µs. The first row is the same code with both slice constants in `internal/node/server/survey.go` set to an hour
(one run). The last is four runs.

| | `locks`, 100,000 open | `top`, 100,000 open | `waits`, 50,000 waiting | longest stall | p99 stall |
| --- | --- | --- | --- | --- | --- |
| all under the mutex | 0.36 s | 0.13 s | 0.10 s | 61 to 372 ms | |
| 100 µs slices, a sleep after each | over 1.5 s | 1.0 s | 0.7 to 0.9 s | 12 to 16 ms | 0.27 to 0.29 ms |
| 100 µs slices, a sleep after four (**chosen**) | 0.9 to 1.1 s | 0.7 to 0.9 s | 0.4 to 0.6 s | 4 to 16 ms | 0.22 to 0.34 ms |

The longest stalls are far over a slice. They are probably the thread losing its core while it has the mutex; that was
not confirmed on a quiet machine. Indexes kept up to date for operators were not built, since every lock would pay for
them. As it is, a call that does not wait pays one store, in the client, for the idle limit.

Slices cost a consistent view. The walk goes backwards through a list from which a release removes by swapping, so it can
see a transaction twice but never misses one that stays; a property test holds it to that. A cycle in the output may be
two moments side by side, and is worded so. Finding deadlocks does not use any of this.

Wrong guesses:

- *A 100 µs sleep leaves the survey half the time.* It left it under a tenth: 0.11 s of work in 1.5 s, because an idle Go
  process sleeps in whole milliseconds. The first version did not finish 100,000 transactions.
- *A node either answers or is down.* In the first trial under load, a starved node with 5,000 waiters gave no report in
  2 s, and the console said "Nobody is waiting". Now a slice grows with the time that its turn took to come, up to 2 ms,
  and after 1.5 s a node sends what it has seen and says so.
- *The edges that probes read will do.* `Edges` can let a call pass, and lists every holder in a range. Looking must
  change nothing, so it has a bounded search of its own.

## A bounded report can blame the wrong transaction

A node reports 200 blockers and about 400 waits at most. Let A block 100 calls and then B, while B blocks 200 on another
node. B's wait is too young to be in the sample, so B heads the list as a root, and the operator kills the wrong one.
Sending every wait would cure it, at some 25 MB for 50,000 by estimate. Instead, whenever a report or a filter has left
out any wait, the nodes are asked again about the supposed roots alone, up to eight times. A root that is still in
doubt, as all are while a node is silent, is marked. With the second round taken out, `TestInspection` shows B first.

## Hot keys are rarely caught waiting

Under `night`, `top` showed the hottest key with no waiter at that instant, and 193 waits in 10 s. So a node also notes
what calls begin to wait for. That takes a search, so only the first 32 waits of each 100 ms pay, and stand for the rest.
The price is that a rare key can be missed next to a busy one. Ranges count by holder: counted by their bounds, a
settlement's range was a new row every few calls, and showed 101 waiters and no recent waits.

## Only a client knows that it is idle

An owner sees one part of a transaction. A settlement that is silent in one table may be busy in another, or waiting,
and an owner that judged by itself would abort both. Owners could ask each other, but they do not know where else it is.
They already nudge every blocker four times a second, so the nudge carries the limit and the client aborts itself, which
also means that it knows first. The clock starts when others begin to wait, not at its last call, or one short wait
would end a transaction that had been harmless for an hour. A client that ignores nudges is left to `kill`.

`kill` took 10 to 17 ms with a client that released at once, and 4.2 to 4.3 s with a paused or disobedient one: 2 s of
patience, and 2 s more until it can no longer trust its lease. With that second wait taken out, `TestKill` shows the lock
handed on while its holder had 1.8 s of trust left.

## A client that misses a kill

At first that second wait was made by cutting the client off for 2.55 s. [The audit](checking-the-promises.md#the-first-check-on-separate-machines) showed what that costs an honest client that was only mute at the wrong moment:
its other transactions failed after the fault was over. Under a long lease they also kept their locks meanwhile, and no probe could reach them, so their cycles stood.

| option | |
| --- | --- |
| let it back in when it releases | Not built. It releases only 0.9 s after it learns, to allow for undoing. |
| rely on the order of the link, and never stop the lease | Not built. It is safe for any client that reads what it is sent, but the locks would go while a lease that covers them still runs. |
| **keep the link, and give no lease until it says that it knows** | Chosen (ec6fb86). It costs an honest client one round trip, and probes pass all the while. |

A client that never says so loses the locks 4.05 s after the kill, as before. One that says so and does not release loses them 2 s later.
The rewrite also closed a hole: locks that arrived with a moved shard could be taken while the last owner's lease on them still ran.

## What the console costs

It asks one node every second, which asks the others and shares the answer among all who ask within 0.8 s. A hidden tab
asks nothing. On 200 node processes an overview took 89 ms and 125 kB, and each command 46 to 68 ms.

`night` at 20,000 a second on 4 nodes, for 10 s each, alternately without and with Chromium showing the page:

| console | server CPU a transaction, µs | bystander p99, ms |
| --- | --- | --- |
| closed | 82, 105, 111 | 50, failed (34,391 transactions), 65 |
| open | 84, 99, 105 | 163, 102, 31 |

The machine's other load swamps any difference. A profile of the node that served the page is more use: 0.17 s in 12 s,
or 3% of its CPU. A node with 100,000 open transactions is another matter, since the console walks them all every time.
