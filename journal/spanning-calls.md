# A call that spans shards

- **Problem.** A call on a sharded table asked its shards one after another: 13 round trips for 15 keys. It held some keys while it waited for others, and needed [scouts](scouts.md) to show where it would go next. No call could span tables.
- **Options.** Ask all shards at once. When a part has to wait: fall back to one order and give back all after it; give back only what others want; let the oldest call win; or keep the order, and ask again just before the wait ends.
- **Choice.** The last. Every grant is provisional until the call returns, and only the client gives one back.
- **Deciding number.** `hot` with `LockAll` and 128 callers: 34,800 to 40,700 transactions a second, against 26,300 to 33,400 for the first two and about 2,000 when the oldest wins.
- **Status.** It stands. It does not cure the jam at the start of `deep --sharded`.

*The code of what lost.* All four options are behind a switch in bd3a51b, and one shard after another is in 4858953.

The rules are at the top of `internal/core/holder/span.go`, and the owner's side is in `internal/core/locktable/provisional.go`.
An edge to a provisional grant is soft, as an edge of queue order is. So the code that reorders a queue to end a cycle also ends a cycle of parts, with no victim.

## Round trips

Uncontended, counted in the simulator by `go test ./lab/sim/world -run HowManyRoundTrips -v`.

| call | before | now |
| --- | --- | --- |
| 15 keys of a sharded table | 13 | 1 |
| three tables | 3 calls | 1 |
| `LockTable` of a sharded table | none | 1 |
| `LockAvailable` of 1,000 keys | 985 | 1 if all are free, 3 if most are held |

## When a part has to wait

The first part in the common order that has to wait is the call's lead. The options differ in what becomes of the parts after it.
All four are in `bd3a51b`, where `ROWLOCK_SPAN_TRIAL` is `strict`, `lazy`, `oldest` or unset. `798ec12` removed the switch.

Thousands of transactions a second. The real runs are `rowlock bench hot --lock-all --callers 128 --duration 1500ms`, with 4 cores for the server and 8 for the generator,
three times in turn, on a machine whose other cores were busy. The simulated ones have the same workload and a round trip of 100 µs, with 32, 128 and 512 callers.

| option | real | simulated, whole tables | simulated, sharded |
| --- | --- | --- | --- |
| Separate calls, with no `LockAll` (real: 32 callers) | 29.3, 29.4, 29.2 | 25.1, 26.5, 27.0 | 16.4, 15.7, 13.6 |
| `strict`: give back all after the lead | 33.1, 32.4, 26.3 | 26.0, 26.7, 27.4 | 22.4, 22.5, 22.9 |
| `lazy`: give back only what someone wants | 33.4, 31.6, 28.8 | 32.1, 28.9, 27.0 | 20.6, 15.1, 13.5 |
| `oldest`: wait everywhere, and give back for an older call | 1.8, 2.3, 2.2 | 38.3, 1.9, 1.1 | 2.1, 1.4, 1.5 |
| **`lazy`, and ask again when the lead is next in its line** | **40.7, 39.7, 34.8** | **42.0, 42.2, 41.2** | **26.5, 28.5, 26.1** |

A hot key's rate is set by how long each holder has it. With `strict`, a call gets the hot key and only then fetches the rest, so it holds it for one more round trip.
With `lazy` it is the same once the queue is long, since someone wants the other parts in the meantime. Asking again when the lead is next takes that round trip out of the hot key's time.
With `oldest`, every waiter stands in all its queues, and is granted and called back in each of them over and over.

Redis, the best peer, did 20.8, 20.3 and 20.4 in the same turns, with 32 callers. `LockAll` with 32 did 40.8, 40.3 and 35.6: 1.97, 1.98 and 1.75 times that, where the target was 2.

Letting the later parts go on waiting while the lead is next gained another 3 to 10% in the simulator. We left it out, because calls would then wait out of order.

## What it cost, and what it left

`4858953` before and `c82e1be` after, in turn, on the same busy machine. Calls to one shard differ by less than the runs do.

| | before | after |
| --- | --- | --- |
| `uniform`, thousand txn/s | 240, 212, 250 | 226, 237, 241 |
| server µs a transaction | 15.2, 16.3, 14.4 | 15.3, 15.7, 14.8 |
| `hot`, thousand txn/s | 31.9, 29.3, 35.2 | 33.7, 32.7, 32.8 |

`deep --sharded --callers 3000` still begins with a knot. It reached 13,000 a second in its fifth, seventh and fourth second before, and in its fifth, fifth and fourth at `ce024ac`, which has other changes too.
Its transactions make five calls each, in any order, so they deadlock however each call is made.

## What we got wrong

- **We meant scouts to go without a trace.** Their pacing and their bookkeeping did. But a transaction that holds something else can still be deadlocked at a part that it has given back,
  so such a part *stands aside* at its owner: it has edges, and reserves nothing.
- **A call that gave way asked again at once.** Two calls then leapfrogged for ever. Now it stays back until its lead is granted.
- **Even that is symmetric** if two calls name one table twice, with keys that cross, so that no order of parts helps. It took 75,000 seeds to meet one such pair (124178 at `798ec12`). From its third time on, a call tosses a coin for how it gives way.
- **Giving back looked free.** With no flow control, a jam's give-backs crowded out renewals, and 1,792 transactions of 3,000 lost their leases. Treated as new calls, 407 to 581 were refused. Now they wait for credit, and are never refused.
- **A failing call freed its room under the exact limit at once,** while its parts were still held at their owners. It now ends only when they are back.
- **A wide call counted as one probe,** so 64 of them a tick buried a slow owner. It now counts once for each shard where it waits.
- **Not every grant can be given back.** One that has been merged into a range is pinned. [The guarantees](../docs/guarantees.md) say what follows for a `LockAll` that passes a budget.

## Is it checked?

The simulator draws `LockAll` and `LockTable` at random. These planted bugs were caught in so many of 500 seeds: a failed call leaves parts behind, 398; parts make victims, 108;
a part that was given back is out of sight, 30; a provisional grant is relied on, 135. `rowlock chaos` records `LockAll`, and its checker judges it from outside.
