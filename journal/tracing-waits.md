# Tracing a wait: the owner names the blocker as the wait begins

- **Problem.** A slow request's trace showed a gap where it had waited for a lock, with nothing to say for whom. Only the owner knows that.
- **Options.** Name the blocker in the call's answer, or in a message of its own. Find the tracer in each call's context, or on the client.
- **Choice.** A message of its own, sent only for a traced call that waits. The tracer is an option of the client, and OpenTelemetry is in a package apart.
- **Deciding number.** Without a tracer, a short transaction took 4.7, 4.8 and 4.9 µs, against 4.7, 4.7 and 5.1 before, and the same one allocation of 512 bytes.
- **Status.** It stands, but [each later blocker is named too](past-waits.md).

*The code of what lost.* The other options were not built, so they have no commit.

Those figures are of `go test -run xxx -bench ShortTransaction .` on 12 cores, old and new in turn. The other options were reasoned, and not built.

| option | why not |
| --- | --- |
| the blocker in the answer | A call that times out at a silent owner gets no answer. The owner would also have to keep a blocker for each waiting call, and move it with the shard. |
| `QUEUED`, which exists | It is not sent for a transaction's first call, and names only long obstacles. And the client acts on it, so a traced call would behave differently. |
| a tracer in the context, as in `net/http/httptrace` | Every call of every user would walk its context to find none. |
| a span for every call | Few calls wait, and a settlement makes thousands. So the span is made afterwards, with the call's own times. |

## What it does not show

- A wait may pass from one blocker to another. Only the first is named.
- The owner does not know the blocker's trace. A span has its id, which its own trace can carry too.
- A caller of the public API gets no span.

## What it gives away

An id alone means little in a trace that is read a day later, so the blocker's label comes with it. Until now a client saw others' labels only on its own deadlocks and yields.
Now it can learn the label of whoever holds a key, by waiting for that key. `WithLabel` says so. Spans have no keys, because traces are read by more people than ledgers are.
