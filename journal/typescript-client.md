# A TypeScript client, and the stall that it found

- **Problem.** Every caller of the public API had to write keep-alives, trust deadlines and retries. The example did the first two and never ran under contention.
- **Options.** A library over the public API, or one that speaks the link to each owner as the Go client does.
- **Choice.** The public API. And the node now promises no trust to a transaction that has no lock yet.
- **Deciding number.** With that promise, six callers on eight keys took 5.5 to 5.7 s for their first 20 transfers a process. Without it, 2.0 s, which includes starting Node.
- **Status.** It stands.

*The code of what lost.* The promise before the first lock is in b352606. A client that speaks the link was not built.

## The two options

Only the first was built. The link would save a hop and [most of the CPU](gateway-lease.md), but its client is `internal/core/holder`: thousands of lines of routing,
flow control and deadlock detection, which only the simulator keeps right. A second copy would have no simulator.

## The stall

The first test with contention passed, and was ten times slower than its sleeps explained. We first blamed the busy machine.

A node [holds a grant back](gateway-lease.md) until the owner's lease covers every instant that the caller has been promised. A transaction that held nothing
had no owner to limit its promise, so a `KeepAlive` gave it 0.82 s. That did no harm while owners' leases were longer. Since they last 0.5 s, such a transaction's
first grant was held back for about 0.4 s, with the lock taken. Everyone behind it then waited for over 100 ms, sent a `KeepAlive`, and met the same fate.

| | transfers | yields | the test took |
| --- | --- | --- | --- |
| a promise before the first lock, three runs | 329 to 364 | 33 to 68 | 30 to 39 s |
| none, one run | 324 | 1 | 14 s |

These are from a busy machine. A smaller promise would need a number that follows the cluster's lease. None is simpler, and costs nothing: the grant brings its own trust.
A later grant from a second owner can still be held back, but only until that owner's next renewal.

## What `run` does after a commit

Go's `Run` returns `Release`'s error, which users mistake for a failed transaction. Returning the result in silence would break rule 18.
So `run` throws a class of its own, `ReleaseError`, that is not retryable and carries the result.
