# A stream's frames bypass net/http

- **Problem.** With 200 streams a transaction cost a node 125 to 181 µs of CPU, where the Go client's cost 20 to 26. At night the stream's p99 was 7.5 to 9.8 ms, against 1.2. The aims were 50 µs, and twice the Go client's p99.
- **Options.** An HTTP/2 server of our own; gRPC's server; only the stream's DATA frames past `net/http`. A goroutine for each stream, for each connection or for each caller. A local owner without a socket. A thread that spins for the streams.
- **Choice.** The DATA frames bypass `net/http`, and two goroutines serve all the streams of a caller, in rounds. Pings are acknowledged late.
- **Deciding number.** 46 to 55 µs with 200 streams, in the sitting in which it had been 125 to 181.
- **Status.** It stands. The aim for CPU is met in one sitting and **narrowly missed** in another. **The aim for the p99 is missed,** and [a gateway that does nothing misses it too](#the-night).

*The code of what lost.* [streams-by-switch.patch](figures/streams-by-switch.patch) has the stamps and every trial behind a variable of the environment, for 711bc0be. The yield before a round is in 7117618d.
The two other servers were judged on paper. All runs were model-run, with gRPC's library for Go as the caller. Before d7226b4d the benchmarks used Connect's.

## Where the time went

    rowlock bench uniform --nodes 1 --clients 200 --callers 400 --public-api --server-cores 2 --generator-cores 4-15

Each sample of a profile counts for the innermost of these that is on its stack. The profiles are single runs on a busy machine.

| percent of the node's core | before | now |
| --- | --- | --- |
| writes to sockets, with the receiver's half of the loopback | 16 | 25 |
| reads from the callers' sockets | 8 | 14 |
| `net/http` and Connect | 22 | 0 |
| the limits on callers, and now the bypass | 12 | 13 |
| the gateway | 18 | 17 |
| the node's client, and the transport | 11 | 18 |
| the owner | 7 | 7 |
| the scheduler and the collector | 6 | 6 |

No function stood out. The same gateway code took a quarter of the time with four busy streams, so most of it was cold caches: each message woke about ten goroutines, and went through all the layers alone.
The floor is 12 µs, which an echo in C needs for the same connections. The Go client's 22 µs show what the owner and Go add to that.

## The design

**Only DATA frames bypass `net/http`.** A server of our own would have to get resets, settings, floods and shutdowns right again. gRPC's server cannot share a connection with JSON, and has no place for our charges.
The connection already read the head of each frame. It now also decodes the headers, to learn which stream is which, and adds one by which the handler finds its bypass.
The hard part is the peer's one window for the connection, which `net/http` believes it has to itself. To lend the bypass only what `net/http` has not been told of fails, since `net/http` begins with all that a small peer ever gives.
So the bypass borrows, later updates repay that, and meanwhile a write of `net/http`'s waits for the true window.

**One desk serves all the streams of a caller.** They share one inner client already. Long or slow messages go back to the stream's own goroutine and its own turns, so a flood still delays only itself.
That needs no state to be handed over: the commands that the desk has started are skipped by their ids, as after a broken connection.

**Answers are written by whoever has them,** unless that could block.

**A ping is acknowledged after 0.125 to 0.25 s.** gRPC's library sends one whenever an answer comes and none is out, to size its windows. A prompt acknowledgement doubles the packets.

## What each change gained

CPU for a transaction in µs, with 200 streams. These are three alternating runs on a busy machine, where the Go client's took 30 to 34.

| | |
| --- | --- |
| before | 198, 252, 239 |
| the bypass, with late acknowledgements | 143, 146, 124 |
| and the desk | 77, 81, 51 |
| that, with pings left to `net/http` | 128, 127, 138 |
| not kept: the desk yields before each round, so that more gather | Nothing in nine pairs. On one core its turn yields anyway. |
| not kept: acknowledgements within 0.8 s | About 3% less. A keep-alive may allow only a second. |

On a quiet 32-core virtual machine, in three alternating runs:

| | before | now | the Go client |
| --- | --- | --- | --- |
| 200 streams on one core: CPU, µs | 181, 131, 125 | 55, 48, 46 | 20 to 26 |
| the same in a later sitting | | 80, 55, 57 | 33, 21, 25 |
| 200 streams on eight cores, 1,600 callers: CPU, µs | 111, 115, 113 | 65, 65, 60 | |
| its rate, thousands a second | 62, 61, 61 | 57, 56, 61 | |
| its p99, ms | 50, 52, 48 | 31, 31, 28 | |
| `night`: p99, ms | 9.8, 8.0, 7.5 | 8.5, 6.6, 7.1 | 1.2 to 1.4 |
| `night --clients 200`: p99, ms | 54, 34, 52 | 24, 17, 19 | |
| one caller alone: the median, µs | 819, 903, 1,039 | 803, 771, 711 | |

**The cost** is in the fourth row. One goroutine writes all of a caller's answers, so 200 streams with one certificate get about 60,000 a second from a node, however many cores it has. They used to take seven cores for that, and now take under four.

## The night

`rowlock bench night --no-day --public-api`, for 3 s, with 4 nodes and 4 streams. Every call was stamped at each hop. These are means in µs, of the quickest 90% and of the 98th to the 99.9th percentile, in one run with the ballast that is described below. The echo is from a later sitting.

| | quick | slow | with the echo: quick |
| --- | --- | --- | --- |
| from the call until the node has read it | 175 | 580 | 168 |
| until the desk takes it | 108 | 260 | 74 |
| to the owner and back | 292 | 890 | |
| until it is answered | 66 | 150 | |
| until the caller's library has read that | 181 | 360 | 160 |
| until the caller runs | 55 | 160 | 39 |

A busy node needs under 10 µs of work for a call. The rest is threads that wake one another: on this machine that takes 30 to 100 µs, and a call has about ten such steps. Half of the time is inside the caller's process or on the way to it.
The slow calls are slow at every hop alike. The Go client has two such steps, and [spins](spinning.md) through both.

These have a ballast that makes the generator's collections rare, but for the first row. Each has three runs.

| | median, ms | p99, ms |
| --- | --- | --- |
| as it stands | 1.9 to 2.3 | 6.3 to 8.9 |
| with the ballast | 1.9 to 2.0 | 5.0, 5.2, and one run that failed |
| and the caller sends without a goroutine of its own | 1.9 to 2.7 | 4.9, 5.0, 15 |
| that, and the connection's reader does the desk's work | 2.2 to 3.0 | 6.5 to 10 |
| that, and the driver's reader answers | 2.3 to 2.6 | 7.0 to 8.0 |
| a thread spins for the streams, for a third more CPU | 1.8 to 2.2 | 4.8, 5.2, 218 |
| all three | 1.8, 1.8, and one that failed | 4.8, 5.2 |
| `--no-spin` | 2.2 to 2.4 | 5.3 to 5.8 |
| four cores for each node, and 16 for the generator | 1.1 to 1.4 | 2.8 to 4.1 |

The worst runs were the first of their sitting. A later sitting had a smaller ballast, and was slower throughout:

| | median, ms | p99, ms |
| --- | --- | --- |
| the Go client | 0.25 to 0.28 | 1.3 to 1.8 |
| the stream | 2.0 to 2.3 | 7.4, 9.7, 44 |
| trust is read in the driver's turn | 2.0, 2.0, and one that failed | 6.8, 10 |
| the local owner is called without a socket | 2.1 to 2.5 | 8.1 to 11 |
| **the echo: the desk answers each command at once, and locks nothing** | 1.0 to 1.1 | **2.9 to 4.1** |
| with four cores for each node: the Go client | 0.23 to 0.26 | 1.1 to 1.4 |
| the stream | 1.2 to 1.3 | 3.9 to 4.6 |
| the stream, with both trials | 1.3 | 4.2 to 9.2 |
| the echo | 0.71 to 0.75 | 1.8 to 2.3 |

So with this caller the echo alone takes about twice the Go client's p99, or more. What is left to gain in the node is the trip to the owner, and only a caller that goes straight to each owner would save that.

**A local owner without a socket was not kept.** For one caller alone on one node it gave 539 to 615 µs against 771 to 923. At night it gave nothing: three calls in four go to another node, and wait while the desk runs the owner.
In a cluster of 64 owners it would serve one call in 64. And the owner's work would escape the poller's fair turns and its credit.

## Wrong guesses

- *That fewer hand-offs mean less time.* A write to a sleeping peer takes 15 µs or more, and a message needs up to four. One goroutine that does everything is nearly always busy, and the wait moves into the socket.
- *That the node's CPU and the night's p99 had one cause.* The first fell to a third, and the second by a tenth.
- *That the added header could follow in a CONTINUATION frame.* If an earlier header is malformed, `net/http` then closes the whole connection.
- *That short messages need no sign of life.* The first desk gave none. On a thin route, a backlog of short waiting calls would have made a library give its connection up. This was found by reading, a quarter of an hour after the desk had landed.
