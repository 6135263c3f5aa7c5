# The link: frames on TCP, or a gRPC stream

- **Problem.** A lock costs more on its way than in the lock table, and gRPC would give framing, flow control and TLS for nothing.
- **Options.** A length and a protobuf message on TCP, or one gRPC stream for each link.
- **Choice.** Frames on TCP. Other languages use a node's gRPC API.
- **Deciding number.** Frames carried 191,000 transactions a second against gRPC's 68,000, and each cost the server a third as much.
- **Status.** It stands.

*The code of what lost.* The gRPC stream is behind a switch in 3c71c5e. DRPC was not built.

## The problem

A lock costs a few microseconds in the table, and more than that on the way there. gRPC would give framing, flow control and TLS for nothing,
and the public API speaks it anyway. Is a transport of our own worth its code?

## Options

1. A length and a protobuf message, on TCP.
2. One gRPC stream a link. Commit `3c71c5e` has it behind `ROWLOCK_LINK=grpc`, and `b804392` removes it. It carries the same bytes from the same generated encoder, with no
   second encoding, and its windows are fixed at 16 MiB. A write can block in it, which a real node could not allow.

DRPC was not built.

    ROWLOCK_LINK=grpc rowlock bench uniform                                        # thick: 512 callers on 4 clients
    ROWLOCK_LINK=grpc rowlock bench day --nodes 1 --clients 200 --rate 7000        # thin
    ROWLOCK_LINK=grpc yardstick echo ...                                           # the same, locking nothing

Servers on 4 cores; medians and ranges of three runs of 2 to 4 s, saved in `figures/link.csv`.

| links | server | | thousand txn/s | server µs a txn | client µs a txn |
| --- | --- | --- | --- | --- | --- |
| thick | echo | frames | 204 (202 to 217) | 18 (17 to 18) | 52 |
| | | gRPC | 85 (58 to 105) | 45 (36 to 53) | 113 |
| | rowlock | frames | 191 (180 to 244) | 19 (16 to 20) | 53 |
| | | gRPC | 68 (64 to 68) | 57 (56 to 58) | 124 |
| thin | echo | frames | 7 | 194 (189 to 207) | 467 |
| | | gRPC | 7 | 284 (261 to 296) | 575 |
| | rowlock | frames | 7 | 99 (94 to 103) | 422 |
| | | gRPC | 7 | 293 (268 to 332) | 555 |

Most thin runs had 1 to 3 cores stolen, and the slowest thick one 5, so latencies are not compared. The thick runs were repeated with the poller's later changes; the first time the ratio was 2.0 to 2.4.

## Choice

Frames: 2.8 times the rate, and a third of the server's CPU on either kind of link. gRPC hands each message from its reader to ours and from ours to its writer. It does not say
which messages arrived together, so each takes the mutex alone. And it owns the socket, so one thread cannot poll them all, which is where half the gain on thin links comes from.

The price is `internal/net/transport`, and a protocol that only the Go client speaks. Other languages go through a node's gRPC API.

## What the loser found

On thin links rowlock's median was *lower* over gRPC: 0.7 to 0.9 ms, against 1.4 to 1.9. That made no sense, and pointed at our poller. While it spun for the next message it called
`sched_yield`, to be polite, and any other runnable thread then kept the core for milliseconds. Without the yield (`07ac2b9`; `ce9d233` has a switch) the median was 0.34 ms.
