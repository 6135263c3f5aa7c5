# Loads that outlast their cause

- **Problem.** A stall or a surge must end with its cause, and those who [fixed the known cases](jams.md) had chosen the loads. Also, one `rough-night` of three had failed 13,461 transactions on a noisy host.
- **Options.** For a surge of shared transactions, which never ended: no bound, as before; a fixed window of 128; or admission's own window and lobby.
- **Choice.** Admission's window and lobby. Three other loads recover too slowly, and are known issues. `rough-night` is unchanged: it was an overload, which b8a2a260 bears worse.
- **Deciding number.** Ten seconds after a surge, about 40% of the shared transactions committed. Now all do after 0.5 to 1 s.
- **Status.** It stands. All runs are model-run, by a model that wrote none of the earlier fixes. The search took an hour, from the first load to the last, with the fix and this entry made in between.

*The code of what lost.* The fixed window is in 500cfdd6. [The program that made the loads](figures/hunt.patch) is a patch, and needs root and a network namespace of its own.

## `rough-night` on a noisy host

Nodes and generator shared four cores. To imitate stolen cores, each process was stopped at random, for a share of the time. The runs are of c0e6f9a6 and b8a2a260 in turn, with `--duration 8s --rows 2000000,750000`. The rows at 35,000 and those of `night` are of 500cfdd6.

| stopped | rate | failed | the p99 elsewhere, s | b8a2a260: failed | its p99, s |
| --- | --- | --- | --- | --- | --- |
| 14%, for 10 ms | 15,000; 22,000 | 0; 0 | 0.05; 0.08 | 0; 0 | 0.05; 0.06 |
| | 30,000 | 0, 0 | 0.14, 0.04 | 0, 0 | 0.07, 0.07 |
| | 35,000 | 0, 0, 0 | 0.34, 0.13, 0.40 | 0, 0, 4 | 0.33, 4.6, 7.0 |
| | 40,000 | **12,684**, 0, 0 | failed, 0.41, 0.56 | 0, 10, 0 | 4.0, 12, 4.4 |
| 30%, for 30 ms | 22,000 | 0, 0 | 0.21, 1.2 | 0, 0 | 0.54, 0.41 |
| | 30,000 | **26,278, 40,850, 23,830** | failed | 1, 33, 40 | 7.2, 8.8, 8.1 |
| 5%, for 150 ms | 30,000 | 1, **3,166**, 0 | 0.66, 1.4, 0.77 | 0, 0, 1 | 4.4, 1.5, 7.4 |

The bold failures are all rule 11.8's refusals. The noise had taken the capacity down to about the load, so the pile of the failover could not be worked off. In the last two rows some were refused before the fault.
b8a2a260 has room for 110,000, and refuses nobody in so short a run. But in the first run at 40,000 it completed 16,000 a second after the fault, and ended with 97,000 open. The later code completed 29,000 a second.
So a failover refuses nobody only while there is CPU to spare, as [the known issue](bugs/a-silent-loss-at-full-load-slows-bystanders.md) says. The first failure's own output was not at hand, so this is its likely cause, and not a proven one.

A plain `night` had shown a p99 of 82 ms on that host, against b8a2a260's 14. Under equal noise (14%, for 10 ms) that did not repeat:

| rate | the p99, ms | b8a2a260 |
| --- | --- | --- |
| 30,000 | 82, 50, 72 | 83, 426, 88 |
| 40,000 | 94, 83, 120 | 97, 9,699, 408 |

## The loads

Four nodes and two generator processes shared four cores of a busy machine. A transaction locks 1 to 4 keys in each of two of eight tables, in any order, from Zipf 0.6 over a million, and holds them for 1 ms.
Arrivals are open, with a deadline of 5 s. *Retries* means a deadline of 0.2 to 1 s, and two or three more attempts at once. A cause lasts 3 s unless the table says otherwise.

The capacity of plain transactions was 60,000 to 75,000 a second, and moved with the machine's other work. The other rates were chosen from two trials each, so they are 45 to 75% of capacity, and not exactly 70%.
A load is *well* once nobody fails and the p99 of each half second is under 50 ms, or four times the calm one. A single later half second of under 0.1 s is not counted, since calm runs had those too. Nearly every load ran once.

| load, a second | cause | well after, s |
| --- | --- | --- |
| `Run`, 30,000 to 45,000 | one process stalls, also on 30,000 keys; it stutters; a burst of 100,000 | 1, 1; 0.5; 0 |
| | all holders take 0.3 s; one process's take 1.5 s | 1; 2 |
| | hot keys that move, with holds of 1 and 5 ms; 3,000 callers that deadlock; 200 readers of wide ranges | 0, 0; 1; 0.5 |
| | a node limps, and is watched for 48 s while it gets its shards back; it is stopped and started | 0; 0 |
| | a node loses 10% of its packets; all lose 3%; 5% draw a reset | 0; 2; 1.5 |
| | lock memory fills; idle transactions pile up; with TLS, 300 callers dial without end | 0.5; 2; 1 |
| | a settlement in order is cancelled; scattered ones are cancelled; their process is killed | 1.5; 0; 0 |
| | the process of one in order is killed, with 37,000 waiting | **4.5**, of which 1.5 are its lease |
| | one table is locked for 3, 5 and 10 s; all are, for 3 s; one of 32, for 12 s | 2, **2.5, 5.5 to 8**; **3.5**; 1.5 |
| `Run`, 20,000 | one table is locked for 15 and 18 s | **4, 5** |
| `Run` with retries | one table is locked, at 35,000 and at 45,000; all tables are | 0.5, **4.5**; **3** |
| | two coordinators of three pause, six runs; slow holders, five runs; a stall | 2 to **5.5**; 1.5 to **5.5**; **4.5** |
| | hot keys that move; callers that deadlock; a settlement in order; slow holders under `Begin` on 30,000 keys | 1; 0.5; 0; **2.5** |
| others, with retries | two coordinators pause: mirrored, five runs; shared | **3 to 6**; 0.5 |
| | hot keys, in the stream and in sharded tables; slow prepared holders; resets of shared ones with TLS | 1.5, 0; 0.5; 0.5 |
| `Begin`, 30,000 to 45,000 | one table is locked; slow holders; a stall on 30,000 keys | **2.5**; 1.5; 1.5 |
| `LockAll`; `Validate` and `ReleaseLater`, 35,000 | slow holders; a surge with retries | 0.5; 0.5 |
| the quick lease, 35,000 to 40,000 | 16 busy loops; a node pauses; it limps; a surge with retries | 0.5; 0; 0; 0.5 |
| mirrored, 18,000 to 20,000 | a surge, also with retries; a node is killed | 0.5, 0.5; 0 |
| sharded tables, 16,000 to 20,000 | a surge, also with retries; a table is locked; a node is killed; a settlement is; lock memory fills | 0.5, 0.5; 1; 0; 0; 1 |
| sharded ranges, 1,700 to 2,000 | a surge, also with retries; a table is locked; a node pauses | 2, 1.5; **3**; **2.5** |
| prepared, 1,800 to 3,500 | surges of 3 and 8 times; the latter with retries; 4 times on sharded tables | 0.5, **4.5**; 0.5; 0.5 |
| | each `fsync` takes 0.5 s more, at one node and at all; a stall with retries | 0, 1.5; 2 |
| | a node is killed, stopped, or limps under the quick lease; two coordinators pause; a table is locked; lock memory fills | 0, 0, 0; 0.5; 0.5; 0.5 |
| the stream, 12,000 to 22,000 | slow holders; a stall; one table is locked; all are, with retries; lock memory fills | 0.5; 1; 2; 1.5; 1 |
| | a surge with retries, from 2 and 100 streams | 0.5, 1.5 |
| single requests, 1,800, with retries | a surge; a table is locked | 1; 1.5 |
| shared, 7,000 to 9,000, before the fix | a surge; with retries; a stall | **3**; **never**; 2 |
| shared, 7,000, afterwards | a surge with retries; all tables are locked; a stall; a node pauses | 0.5 to 1; 1.5; 1; 0 |
| shared, 4,000 to 5,000, 100 clients, afterwards | surges of 4 and 6 times, with retries | **3, 4.5** |
| 200 to 400 clients, 12,000 to 18,000 | slow holders; a table is locked; a node pauses, limps or loses packets; resets; a stall | 0.5; 1; 0; 0.5; 1.5 to 2 |
| | surges of 3 to 8 s; resets with TLS | 2 to **9**; **5, 7.5** |
| 300 clients, 16,000 to 20,000, on full cores | a stall; resets | **over 6** |

The bold figures have five causes.

1. **Shared transactions had no admission.** See below.
2. **[Tens of thousands of waiters return at once](bugs/the-return-of-many-waiters-refuses-bystanders.md),** and their clients refuse work on other tables.
3. **[Small or slow clients keep seconds of work](bugs/small-clients-keep-a-long-pile.md).** That fits the prepared transactions and the sharded ranges too, which were not traced apart.
4. **[Short deadlines with retries prolong an outage](bugs/short-deadlines-with-retries-prolong-an-outage.md).** With a slower owner than here it did not end, which has since been fixed.
5. **Full cores,** in the last row, which is known.

Only the first and the last stayed broken for as long as they were watched, and one run of the third with `WithBurst(100)`. **Relays were not tested:** no owner asked for one on four cores. Nor was added delay, for which the kernel had no means.

## Shared transactions

`BeginShared` sent its command at once, however many were out. A stream is served in order, so in a surge each of a transaction's six commands waited behind the whole pile.
Once that took longer than the deadline nothing committed. Each failure came back twice, and its release stood in the same line, so the ordinary load kept the pile up.

These have a deadline of 1 s and two retries. Two clients offer 7,000 a second, and four times that for 5 s. A hundred offer 5,000, and six times that for 3 s.

| | two clients: commits in the surge, % of the steady load | well after, s | a hundred: commits | well after, s |
| --- | --- | --- | --- | --- |
| no bound | 23, 29 | over 10, twice | not run | |
| a window of 128, first come first served | 140 | 0.5 | 47 | over 8 |
| **admission's window and lobby** | 228, 95, 131 | 0.5, 1, 1 | 123 | 4.5 |

The machine's speed varied by a factor of two between those runs. The fixed window is what [the API's guide](../docs/api.md#the-stream) advises for a stream, but a hundred such windows are a pile themselves.
Its line also let in the oldest, who had no time left. Now a start that has queued for 50 ms narrows the window, as a conflict does for other calls, and a lobby whose oldest has used a quarter of its patience lets in the newest.

**What it costs.** The window begins at 16, and grows by at most an eighth in a round trip, so a far client takes a second or more to reach thousands a second. That was not timed.
A frozen node holds the whole window for 0.5 s, and those behind it count as a pile. The room of 0.6 s of work covers that narrowly. At 7,000 a second nobody was refused.
These refusals do not show in `rowlock status`, since a client reports only on its links to owners. `Join` is never held back.

## Wrong guesses

- *That the later code had made `rough-night` worse.* It turns seconds of waiting into refusals, and completes more.
- *That small clients only need a lower threshold for a surge.* With 64 calls in place of 1,000, 200 clients were well after 6 s and not 4.5, and a stall then refused some. Hundreds of clients are served in bursts, so a pile seldom grows in five periods in a row.
