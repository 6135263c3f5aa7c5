# A node is one owner, with a mutex for each shard and one for each session

- **Problem.** A node was up to 16 owners behind a dispatcher. Each had its own view of every client, so one reply's lease was the least of their promises, and tallies, departures and credit were shared by hand.
- **Options.** Keep the workers; give each shard a thread; or have one owner whose shards each have a mutex, and whose sessions belong to the node.
- **Choice.** The last. A reply is stamped and queued under its session's mutex, which alone orders trust against VICTIM, LEFT and the session's end. Credit is a window of bytes that a late request narrows by a factor.
- **Deciding number.** A node starved to a tenth of a core, and offered 8,000 transactions a second by 200 clients, completed 794 a second and reaped none. With the first rule for credit it completed 193 and reaped 10,782.
- **Status.** It stands, and replaces the workers of [a-nodes-cores](a-nodes-cores.md) and the arithmetic of [credit-by-wait](credit-by-wait.md). **A short transaction costs a node 2.4 to 9 µs before any system call, against an aim of 3.**

*The code of what lost.* The first rule for credit is in the commit "Add a node's half of the protocol, and its server". The variants under "Speed" have no commit.

All figures are model-run, on two cores of a virtual machine whose load average was 25 to 50. The same benchmark varied twofold from one run to the next.

## Why it has this shape

- **Threads for shards lost in the prototype:** with 200 clients a transaction cost 20 µs against 7.7 with mutexes, because fewer frames shared a packet.
- **A session has a mutex, not atomics.** With atomics, a trust could be worked out before a LEFT or a VICTIM and queued after it, so each needed an argument about order.
  Under one mutex, renewing, ending, and reading a deadline while queueing VICTIM are each one step. All of a request's mutexes together take about 4% of its time.
- **A frozen branch has no session,** only the time at which its client was last heard. So a copy from another node and a shard frozen here are the same thing, and one function opens both.
- **One agenda has all timers.** A session sets its timer at most once in a lease, and a shard only when something waits. A session without branches never expires, so an idle client need not ping.
- **A change of shards is queued for all sessions under one mutex.** Before, each link caught up from a ring before its next reply. The price is a step that grows with the sessions, though only when a shard comes or goes.
- **A shard whose fences are spent only drops LOCKs.** Their clients repeat them in the next epoch, so the state of being vouched for but not served has gone.
- **What a branch has drawn of a ration travels with it.** Before, a new owner estimated each branch's share of what had become scarce, and snapshots named callers only sometimes.

## Credit

The node had nice 9 beside a spinning process on one core. The load was `rowlock bench uniform --rate 8000 --clients 200 --lock-timeout 2s` for 10 s, once each.

| rule | completed a second | reaped | how the rest failed |
| --- | --- | --- | --- |
| calls, by demand, pauses and lingering (the earlier core) | 627 | 0 | refused as overloaded |
| bytes; a late request takes off up to its own cost | 193 | 10,782 | timed out, or lost their leases |
| bytes; a late request narrows the window by target / wait | 794 | 0 | mostly timed out |

The second rule looked right, and passed a test in which every link used all of its window. But a link with 1 MiB of credit and 40 calls a second needs half a minute to give it back, and the queue grows all that time.
The earlier rule had a separate limit for unused credit for that reason. A factor needs none. Beside it, a link that comes to an overloaded node now starts with one request; the two were not measured apart.

The target is 20 ms, where it was 0.5 to 32 ms by the size of the credit. A request waits that long only at a node that is never idle, so credit holds nobody back while there is time to spare.
Replies no longer say that the node is overloaded, so surplus calls mostly wait for their timeouts.

## Speed

`BenchmarkShortTransaction` is two calls and two releases through `Receive`, with their replies encoded. It allocates nothing once it is warm.

| shards, open transactions | µs |
| --- | --- |
| 2, 1 | 2.4 to 3.8 |
| 64, 32 | 4.3 to 4.7 |
| 64, 512 | 4.0 to 9.0 |

With 512 open, the hash table of keys takes over a third, and the rest is spread over cache misses in branches and holdings.
A one-core node that a one-core generator kept half busy took 20 µs for a `uniform` transaction, where the earlier core took 25. Under `night` at 6,000 a second both took 70, of which 63% is now system calls.
A new epoch for a shard with 100,000 branches takes 23 ms.

| tried | result |
| --- | --- |
| scratch space for each thread, not each shard | 1.04 times the time (the median of 21 pairs) |
| reading all of a call's cells before probing any | 1.05 |
| a hash table twice as dense | 1.04 |
| spinning for a shard's mutex | no difference that showed, between two threads or beside deferred work |

The wrong guess was that the misses could be overlapped or made fewer by such means. Lock memory is still one counter that each branch changes about seven times, which two cores could not show to matter.

## Found on the way

- Granting the 65,536 calls that one transaction may have waiting for one key took over 100 s, since each grant visited all the others. The index of waits now knows when a subtree is one branch's. The whole test takes 9 s.
- After a huge release, each request in the shard did a slice of the tidying. A backlog is now left to `Work` (`TestBystandersDoNotTidyUpAfterAHugeTransaction`).

## Tests that went or changed

The owner's tests were written anew for the new messages. These have no successor:

| tests | why |
| --- | --- |
| the server's fat probe, forged probe, forged report and forged confirmation; `FuzzProbe`; the owner's tests of sweeps, pairs and rounds | clients have no part in finding cycles |
| floods of watches, watches of closed links, and what a move remembers of them | a retry waits by AWAIT, which is charged like any wait |
| a client that ignores a kill, answers it late or puts it off | changed rule: a kill is a VICTIM, with a fixed deadline (`victim_test.go`) |
| a client that is taken for silent after a move | there are no silent clients |
| requests that wait behind a large release or rollback | none is put off: a release ends a branch in one step |
| several workers are one node; reports count whichever worker hears them | there are no workers; the limits and counts are checked in the owner's tests |
| a client talks down another's credit | a client says nothing about credit |
| a small transaction pays for a large one that moves with it; a move makes memory scarce | a move estimates no shares |

`TestKill/a_client_that_will_not_let_go` counts trust only up to VICTIM, and its deadline, since later trust is for the client's other transactions. `TestMetrics` finds the server's goroutines under either package's path.
The forged links in package `callers` commit the same offences in the new messages.
