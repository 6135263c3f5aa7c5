# One stream for a caller

- **Problem.** With a request for each call, one core served 1,800 transactions a second, where it served the Go client 79,000 or more. Requests could come late, twice or to another node, so a caller had six long rules to follow, and the TypeScript library four open bugs.
- **Options.** A stream that ends with its connection, or one that can be resumed. A goroutine for each call, or none. Callers that search for their node behind a balancer, or nodes that pass streams on.
- **Choice.** A stream that is resumed at any node, with three goroutines however many calls are out.
- **Deciding number.** One core served 24,000 to 31,000 a second through four streams, and now serves 40,000 to 43,000.
- **Status.** The stream stands. Its three goroutines have given way to [a desk for each caller](bypassing-net-http.md), and the figures here are from before that.

*The code of what lost.* The TypeScript library and the benchmark's caller on single requests are in 91d448e9. The other options were judged on paper.

## Decisions

**The stream outlives its connection.** A break of under a second must cost no lock. If only the transactions outlived it, every command that was out would have an unknown outcome,
and rollbacks would need their numbers again. So the node skips the ids that it has seen, and keeps answers until they are acknowledged. Those are charged to the connection, like any unread answer.
Between two connections they need a reservation, and the stream ends if that does not fit.

**A new RPC takes over with its first message, and not when it opens.** A caller in a cut has several dials under way. It picks the first that greets it, and the node would have picked the last.

**Any node passes a stream on.** The caller names only a node, whose address comes from etcd. The node in between vouches for the caller's certificate, and can only resume a stream, so nobody borrows its role.

**Calls are started in order by one goroutine.** With a goroutine each, a savepoint could overtake the call before it. The driver has *flights* for this, which nobody waits for. Single requests for locks use them too.

**A renewal promises no more than a grant does,** which is 0.3 s. A grant is held back until earlier promises cover it, and a `KeepAlive` promises all that the first owner has. The price is that trust lapses between renewals once a round trip takes over 0.2 s.

**TypeScript speaks gRPC over `node:http2`.** grpc-js hides a dial, so it can be neither given up nor timed by its steps, and those were two of the bugs. The library still takes that package's credentials, and calls their
`_createSecureConnector`, which is in its types but is not promised to stay. `begin` still takes a round trip, because `txn.id` is part of the interface. Java's does not.

## Figures

`rowlock bench uniform --nodes 1 --server-cores 24 --generator-cores 26-31 [--public-api]`, for 2 or 3 s, on a machine whose other cores were overloaded. The Go client alone varied by a half between runs. All checks were model-run.

The two took turns, three times.

| on one core, thousands a second | Go client | stream | the stream's share |
| --- | --- | --- | --- |
| 4 clients, 512 callers | 145, 107, 137 | 30.5, 23.7, 25.5 | 0.21, 0.22, 0.19 |
| 4 clients, 10,000 callers | 59, 76, 79 | 14.8, 17.4, 19.1 | 0.25, 0.23, 0.24 |
| 200 clients, 3,200 callers | 70, 61, 78 | 7.8, 8.2, 9.0 | 0.11, 0.14, 0.12 |

In single runs with 4, 64 and 30,000 callers the share was 0.35, 0.28 and 0.32. Nothing failed in any of these runs. With 200 streams the batches are small, and HTTP/2 with its system calls takes over a quarter of the time.
With four, the owner has under a third of the profile, and the rest is spread thinly. The node is its callers' client too, which by itself halves the rate.

What each change gained, in single runs with 512 callers. The two columns of a row are from the same minutes, and different rows are not. All but the first and the last had the generator on one core.

| change | server CPU for a transaction before, µs | after |
| --- | --- | --- |
| the stream, as first written | 527 | 101 |
| the node merges messages that have come together | 109 | 79 |
| the benchmark's caller yields before it writes, and so fills its batches | 79 | 60 |
| a generated codec | 60 | 50 |
| `ints` in place of a message for each key, and one copy of a batch | 61 | 37 |
| the same, three times in turn, with six cores for the generator | 38, 50, 57 | 33, 42, 39 |

**Beside an idle settlement** of 300,000 rows, on three nodes, a TypeScript transaction locked at the settlement's owner, waited for a renewal, and locked in another table. The second call took 1.1 ms in the median in three runs of 300, and at worst 9, 23 and 8 ms. Without the settlement it was 1.6 and 0.9 ms, and at worst 13 and 9 ms.

**10,000 TypeScript `run`s at once,** under the default lease, finished in 1.2, 1.7 and 1.8 s with no retry. Those three nodes shared one core. On 100 keys it was 2.5 s, and on one key 10.5 s.

## A second pass

Owners now need about 3 µs for a Go client's transaction, and no generator here keeps their core busy. So this compares CPU for a transaction, in µs. The three took turns, three times, with three cores for the generator.
*Before* is 1df81512. The machine's other cores were so overloaded that like runs differ twofold.

| clients, callers | Go client | stream, before | stream, after | the stream's share |
| --- | --- | --- | --- | --- |
| 4, 512 | 4.6, 4.2, 2.9 | 42, 37, 47 | 35, 53, 25 | 0.13, 0.08, 0.12 |
| 4, 10,000 | 14, 30, 18 | 49, 117, 48 | 33, 28, 30 | 0.42, 1.1, 0.58 |
| 200, 3,200 | 11, 13, 8.3 | 95, 106, 87 | 136, 103, 61 | 0.08, 0.13, 0.14 |
| 200, 400 | 28, 37, 20 | 179, 199, 179 | 180, 177, 147 | 0.16, 0.21, 0.13 |

With six cores for the generator, the second row's share was 0.15, 0.37 and 0.43.

| change | what it gains by itself |
| --- | --- |
| 70814ff8: one turn of the driver for a round's grants or renewals, one buffer for answers, and no timer or map for a short transaction | It cost less in 13 of 16 pairs of runs, by about a seventh in the median. Its parts were not timed apart. |
| answers wait for a turn while 16 others do | With 200 streams, 0.52 writes for a transaction in place of 0.68. On the earlier owner that was 57 to 60 µs against 88 to 90. On this one the noise hides it. |
| not kept: [streams share the driver's write](figures/streams-share-a-launch.patch) | Nothing: 59 and 60 µs against 57. |
| not kept: the writer yields to the scheduler, and takes no turn | Nothing: 88 against 90. |
| not kept: [commands, charges and batches are recycled](figures/streams-recycle-commands.patch) | About a tenth, which is within the noise. A late `cancel` could then hit another's call. |

**Why it is no more.** With four streams the owner has 12% of the profile, the node's client 22%, `net/http` with its system calls 24%, and the gateway with its garbage the rest. No function but the system call has 4%.
With two callers a stream, each message costs two reads, a write and about six hand-overs between goroutines, and `net/http` has half of the profile.
An HTTP/2 server of our own would save about a fifth of that profile, and was not built. Nor was a gateway that speaks to owners without a Go client, which would repeat the holder's logic.

## A third pass

The stream made 3.2 KB of garbage for a transaction, and most of the gateway's time went to cache misses in that. This is again server CPU for a transaction, in µs, from three runs of a second in turn, with `--no-spin`.
The node had one core and the generator three. Nothing else ran on those, but the rest of the machine was overloaded, and like runs differ by up to a half. *Before* is e592ee16, so *after* also has that day's work on the core.

| clients, callers | Go client | stream, before | stream, after | the stream's share |
| --- | --- | --- | --- | --- |
| 4, 4 | 63, 48, 65 | 343, 262, 241 | 249, 266, 220 | 0.25, 0.18, 0.30 |
| 4, 64 | 7.4, 9.4, 8.1 | 43, 48, 40 | 38, 31, 36 | 0.20, 0.30, 0.23 |
| 4, 512 | 4.3, 4.6, 4.0 | 29, 34, 33 | 23, 24, 23 | 0.19, 0.19, 0.17 |
| 4, 10,000 | 17, 15, 15 | 28, 32, 38 | 25, 28, 27 | 0.68, 0.55, 0.54 |
| 200, 3,200 | 15, 13, 13 | 97, 98, 95 | 64, 57, 80 | 0.23, 0.23, 0.16 |
| 200, 400 | 31, 31, 34 | 259, 168, 163 | 213, 223, 195 | 0.14, 0.14, 0.17 |

The last row has gained nothing, and two of its three pairs are worse. These have 4 clients and 512 callers unless they say otherwise:

| change | what it gains by itself, in µs |
| --- | --- |
| Commands, the holder's state and the decoder's messages are reused, and a stream has one charge for its calls. A command that a `cancel` or a timer has seen is not reused. | 32, 22, 30 became 21, 23, 25. The garbage is a quarter. |
| The reader merges what comes while it waits for its turn, so neither it nor the writer yields. Sessions are smaller, and a round uses no timer. | 21, 23, 25 became 23, 21, 21. With 200 and 400, 226, 215, 224 became 167, 148, 220. |
| A landing prefetches the next command's state. | 23, 21, 21 became 24, 22, 17, which is within the noise. In a profile, landings fell from 10.4% to 8.3%, together with the row above. |
| HTTP/2's window updates wait for the next answer. | The noise hides it: 23, 24, 22 against 22, 23, 24. With 100 callers it cost less in two pairs of four. |
| not kept: [the reader keeps its turn for the batch](figures/a-stream-keeps-its-turn.patch) | Nothing: 26, 24, 20 against 20, 22, 22. |

**What is left,** with 512 callers: the owner with its socket has 18% of the profile, the node's client 22%, the gateway 32%, and `net/http` with its system calls 18%. No part of the gateway has over 4%.
With two callers a stream, HTTP/2 has about half. To carry a stream's frames past `net/http` would save an estimated tenth of the first and a quarter of the second, and was not built.
A link to the node's own owner that needs no socket would save 7%, but only in a cluster of one node.

**Beside a settlement** of 300,000 rows that was at work, on three nodes at 2,000 transactions a second, the median was 1.29 ms and the p99 3.5 ms. Without it they were 1.19 and 2.7 ms. That is one run.

## What failed

- **The node started calls faster than owners served them.** With 10,000 callers, 8,600 were refused as overload in 3 s. It now waits while a pile of the caller's calls shrinks, and refuses none.
- **A surge of twice the peak completed next to nothing, and did not recover.** One queue in order puts each release behind all the beginnings that came before it. The node cannot mend that, since the queue is in the caller.
  With at most 128 beginnings on their way, 74% of the peak completed, and all was well a second after the surge. With 10,000 callers the node's memory fell from 382 to 79 MiB. The TypeScript library and the benchmark do so. Java has a thread for each call, and does not.
- **A batch was first decoded into a list,** which had to be charged at 24 times its length. On a small node whose room for calls was full, the longest message could then never be read, nor the release behind it. This was found by reading.
- **A flood of 100 streams harms bystanders if all share two cores.** In one run of two, the node closed the connections of 2 of 548 of their transactions. Only the start of a call takes a turn, so a stream probably gets more than its share of time.
  Counting releases in the pile, and looking at it only during a turn, did not help: one run in ten failed, and the p99 was no better. That was not kept. On four cores 14 runs passed. The older floods together fail on those two cores too.
- **gRPC's own TLS in Java** fails on Debian 12. Its Netty has no ALPN through the JDK, and does not load Debian's `tcnative`. So the library puts the JDK's engine beneath a channel that gRPC takes to be in clear.

## What it cost

The gateway grew from 2,000 lines to 3,700, and `callers` has 2,700. Single requests still need their numbered rollbacks, the search for a `KeepAlive` behind a burst, and now [a line of `Begin`s](surges-of-single-requests.md).
What has gone is the guessing about windows, and a rollback's repeats until the calls that it had overtaken returned.
The TypeScript library went from 1,274 lines to about 960, where far fewer were hoped for. About 370 of them keep the stream connected.
