# A second attack on the callers: full memory, small nodes and forged messages

- **Problem.** [The first independent test](callers.md#an-independent-test) left one way open to cost another caller its locks, tried only nodes of four cores, and came before credit was rebuilt.
- **Options.** For a holder that cannot connect to a full node: let links overdraw lock memory, share its last 4% by caller, or keep each holder's room for it. For a flood on one core: rest after each millisecond, or yield until Go has looked at the network.
- **Choice.** Keep the room, and yield to the network. An overdraft would break rule 11, a share would shut out a large honest caller, and rests would halve what the core can serve.
- **Deciding number.** A flood of `KeepAlive`s at a node with one core cost every holder its locks within 4 s. Now it costs none, and the others' p99 is 5 ms in Go and 19 ms in gRPC.
- **Status.** It stands. **On one core, under all offences at once, callers of the public API that ask for more than their share still lose their locks.** Under floods the others' p99 misses the target of three times.

*The code of what lost.* The other options were not built, so they have no commit.

A model that had written neither package `callers` nor credit read both, and added eleven offences to `TestNoOffenceHarmsABystander`. They forge a link's messages about leases, credit, progress,
yields, watches and probes, send costly or overfull requests, and fill lock memory. The bystanders now also close a ring twice a second. They work in the shard that the forger attacks.

## The defects

| the offender | before | the cure |
| --- | --- | --- |
| fills lock memory with transactions, and the rest with links | a holder whose connection broke could not connect again, and **lost its locks** | 53b3a8d: a client's connection stays paid for while it has records. `TestAHolderCanComeBackToANodeWhoseMemoryIsFull` |
| floods a node of one core with `KeepAlive`s | turns went from goroutine to goroutine, Go seldom looked at the network, the node's lease lapsed, and **every holder lost its locks** | 30f9a09: whoever keeps every core busy yields through Go's network poller each millisecond. `TestAMessageIsReadWithinAFewTurnsOnOneCore` |
| floods with calls of 8,192 parts | it took four fifths of the room for calls and slowed the others, whose calls outgrew the rest: 2 to 10% were refused on one or two cores | 7a16014: only the caller that has most of that room is refused. `TestOnlyTheCallerThatHasFilledTheRoomForCallsIsRefused` |
| does everything at once, with 2 GiB of lock memory | in two runs of two, **the holders in gRPC and JSON lost their locks**, and their p99 was 1 to 1.9 s | 9b88f2d: a turn counts from when it is passed on, and for at most 50 ms. The two were changed together, and only the minute below tests them |
| none: a night through the public API | a transaction's second grant was held back for up to 0.4 s, to honour the trust that its first had brought from a node with a longer lease | 2b2f26c: a grant brings at most 0.3 s. `TestAGrantPromisesNoMoreThanAnyOwnerHasLeft` |

No forged message crashed a node, freed a lock or hid a ring. The messages of a node's own lease were not attacked again: a client's certificate does not reach their route.

## What held

    go test ./internal/node/callers -run NoOffence -v -timeout 2h -offend-for 1m -node-cores 0-3 -offender-cores 4-7 [-lock-memory BYTES] [-bystander-rate N]

The node, the offender and the bystanders each had cores of their own, on a 32-core virtual machine whose other cores were busy. That moved the p99 before an offence between 0.6 and 9.6 ms, so small ratios mean nothing.
Each row is one run. Unless it says otherwise, the node had four cores and 64 MiB of lock memory, for which 608 MiB are allowed. In these rows no lock was lost, every scrape was answered, and nothing was refused but for want of lock memory.

| the offender | for | peak MiB | p99 in Go, before and during, ms | in gRPC |
| --- | --- | --- | --- | --- |
| unfinished `KeepAlive`s | 6 s | 96 | 0.6, 1.1 | 2.4, 3.2 |
| unread answers | 6 s | 97 | 1.3, 1.8 | 3.7, 5.0 |
| unread scrapes | 6 s | 156 | 0.9, 0.8 | 2.9, 2.8 |
| stalled handshakes | 6 s | 167 | 7.6, 1.6 | 25, 6.7 |
| endless probes | 6 s | 74 | 0.8, 1.0 | 2.7, 3.2 |
| all stalls, with the bystanders' certificate and address | 6 s | 287 | 1.0, 2.3 | 3.6, 7.5 |
| costly requests on one link | 6 s | 73 | 1.4, 1.2 | 4.5, 5.8 |
| a flood on 300 links | 6 s | 156 | 0.7, 1.4 | 2.5, **9.4** |
| all eleven forgeries | 6 s | 330 | 1.1, **5.1** | 3.5, **14** |
| costly `KeepAlive`s | 6 s | 194 | 0.7, **7.5** | 2.8, **56** |
| wide calls | 6 s | 433 | 0.7, **9.6** | 2.7, **66** |
| all stalls, at 30f9a09 | 1 min | 332 | 1.9, 4.5 | 6.3, 13 |
| everything, at 30f9a09 | 1 min | 464 | 2.2, **19** | 5.9, **74** |
| everything, with 2 GiB, for which 3,584 MiB are allowed, at 9b88f2d | 1 min | 1,055 | 4.0, **103** | 10, **205** |
| everything, on two cores, at 9b88f2d | 1 min | 459 | 1.9, **38** | 4.7, **298** |

The rows of 6 s are from 7a16014. On smaller nodes stalls alone miss the target too: at 30f9a09, in their first 4 s, the p99 in gRPC rose from 4 ms to 71 ms on two cores, and to 475 ms on one.

**One core is not enough for the public API under everything at once.** The bystanders' 400 transactions a second there take about a third of the core, and the offender's links, handshakes and requests leave them less.
Their `KeepAlive`s then wait behind their own calls. At 7a16014 the holder in gRPC lost its lock, and at 9b88f2d those in gRPC and JSON did, with nearly half of their transactions failing. The Go client kept its locks both times.

On 18 cores at a load of 165, which starves the node and the bystanders alike, `all stalls and floods` cost the holder in gRPC its lock in one run of five.

The log and the metric named the offender in every stall, in the floods over HTTP and in the flood on 300 links. A forger with a few links was named only when its requests had waited for half a second, which was in about two runs of three.
One that fills lock memory is not named for that.

## The night through the public API

    rowlock bench night --public-api --nodes 2 --server-cores 20-22/23-25 --generator-cores 26-31 --rate 3000 --rows 2000000,800000 --no-day --duration 8s

c1bc516 has no `--public-api`, so 76044e9 was applied to it. Old and new alternately, in two sittings. Nothing failed in any run.

| | c1bc516 | 53b3a8d | c1bc516 again | 2b2f26c |
| --- | --- | --- | --- | --- |
| p50, ms | 2.1, 1.9, 1.9 | 1.6, 1.9, 4.9 | 2.1, 4.3, 1.8 | 1.6, 2.6, 5.0 |
| p99, ms | 9.9, 8.4, 12 | **27, 182, 128** | 13, 29, 8.1 | 6.9, 12, 28 |
| the slowest, ms | 20, 21, 29 | 365, 334, 293 | 46, 60, 17 | **403, 238, 510** |

So it is no slower at the p99, within the noise of this machine. Fewer than one transaction in a thousand is still held back. The likely cause is a `KeepAlive` that falls between two of its grants, and promises in full.

## What the test of offences showed later

`TestNoOffenceHarmsABystander` has an offender do these things, one at a time and together. Meanwhile others hold locks, take more, deadlock and scrape `/metrics`, in Go, gRPC and JSON.

- **It stalls.** It leaves requests or handshakes unfinished, leaves answers or scrapes unread, sends malformed or cancelled requests or pings without end,
  opens links that it does not read, and takes all the transactions and waiting calls that it can get.
- **It floods.** On hundreds of connections it sends whole requests as fast as the node takes them. Some are costly, some have thousands of parts or huge answers, and some are questions of gRPC reflection.
- **It forges.** On links of its own making it lies about its lease, credit and progress, ties knots of deadlocks, sends the largest requests that there are, and fills lock memory.

This is what held on a node with four cores. The times were measured on an earlier core. In the first four rows nobody else lost a lock, `/metrics` answered, the others' deadlocks were broken in under half a second, and the node stayed within [its memory](../docs/operations.md#size-it).

| the offender has | and it | then the others |
| --- | --- | --- |
| its own certificate, or the others' | stalls | are refused nothing, and their p99 stays within three times its usual |
| its own certificate | floods or forges on links | are refused nothing, unless it fills lock memory and they need more than their ration. Their p99 rises up to five times, to about 15 ms |
| its own certificate | floods the public API | are refused nothing. **Their p99 rises up to 25 times,** to about 70 ms |
| its own certificate | does all of it at once, for a minute | can get `ErrLimit` if it fills lock memory. **Their p99 rises to 0.1 s in Go and 0.2 s in the public API.** |
| the others' certificate | floods | **are promised nothing.** A flood cannot be told from their own load. Most of their new transactions can be refused, and they can lose their locks |

Three floods were tried only by themselves, for 3 s: reflection, wide calls of large transactions, and wide calls over long ranges. Nobody lost a lock or was refused, and the others' p99 reached 0.2 s.
That flood of reflection has 200 connections, which did no harm before its questions took turns either. Against a larger one, all that is tested is that each question waits for a turn (`TestEachQuestionOfReflectionWaitsForATurn`).

A flood of 100 streams was also tried only by itself. On four cores nobody failed in 14 runs, and the others' p99 reached 0.16 s. Where the node, the offender and the others shared two cores, it passed 0.8 s, and the node sometimes closed the others' connections.

These offences need no flood, or are tested in simulated time. None of them cost another caller a lock.

| the offender | what held | test |
| --- | --- | --- |
| has the calls of its client in the node hold up that client | no two callers share one | `TestNoTwoCallersShareAClient` |
| hoards links while others' links break, or die silently | all the others come back | `TestTheRoomOfBrokenLinksIsKeptForTheirCaller`, `TestALinkThatReplacesASilentOneTakesItsRoom` |
| fills lock memory with small transactions, on one client or a thousand | another caller connects, and its short transactions are served | `TestAClientLeavesMemoryForOthers`, `TestACallerWithManyClientsLeavesMemoryForOthers` |
| sends two large batches that overlap | no step of the node is as large as a batch | `TestLargeBatchPassesAWaiterForTheSameKeys` |
| repeats one handle 10,000 times in a `KeepAlive` | it is renewed once | `TestAKeepAliveTakesNoLongerForRepeatingATransactionOfManyShards` |
| fills the room for calls from a stream, or never acknowledges its answers | it is refused, or its stream ends, and another stream is served | `TestAStreamThatFillsTheRoomForCallsCanStillFinish`, `TestAStreamWhoseCallerNeverAcknowledgesIsEnded` |
| knows the name of another's stream | it cannot resume it, at that node or through another | `TestOnlyItsOwnCallerResumesAStream` |
| is an admin that has a node send requests for it | they are refused | `TestAnAdminCannotBorrowANodesCertificate` |
| is another site's page | its requests are refused, at etcd's ports too. The tests send a browser's headers, and use no browser | `TestOtherOriginsAreRefused`, `TestNoBrowserPassesAtEtcdsPorts` |

**Smaller nodes protect less.** With two cores nobody loses a lock either, but the others' p99 reaches 0.6 s, and stalls alone take it far past three times its usual.
With one core the Go client keeps its locks. A caller of the public API that needs more than its share of that core finds that its `KeepAlive`s wait behind its own calls.
Its trust then lapses. It keeps its locks, since a `KeepAlive` that was written to its connection in time counts however late it is read. So serve the public API from nodes with two cores or more, which are not overcommitted.
