# Charge everything to its caller, and take back what waits for it

- **Problem.** One faulty client could cost others their locks, and a stranger could run a node out of memory. Six ways were reproduced from outside.
- **Options.** A quota for each address and each kind of thing, as before; the limits of `net/http` alone; or one pool in which whatever waits for a caller can be taken back.
- **Choice.** The pool, charged to certificates, with fair turns on the cores. `go doc ./internal/node/callers` has the rule, and [trust.md](../docs/trust.md) its limits.
- **Deciding number.** With answers left unread, a node grew to 2,006 MiB within seconds and every holder lost its lock. Now it stays at 142 MiB for a minute, and nobody loses one.
- **Status.** It stands. [A second independent test](attacking-the-callers.md) found five more defects, and has the later figures. Links are now read as [credit-by-wait](credit-by-wait.md) says.

*The code of what lost.* The quotas are in 3df8beb. The limits of `net/http` alone were not built.

## What was wrong

Each row is a case of `TestNoOffenceHarmsABystander`, run against the code before this change for 3 s, with 64 MiB of lock memory, for which operators are told to allow 608 MiB.

| the offender | before |
| --- | --- |
| leaves 17 `KeepAlive`s unfinished from each of two addresses | 595 of 598 of the others' transactions were refused, and a rival got their rows |
| opens HTTP/2 requests and never finishes them | the same, and 8,071 MiB |
| never reads its answers | 2,006 MiB, and every holder lost its lock |
| never reads its scrapes | 747 MiB, and `/metrics` refused everyone |
| sends requests that `net/http` rejects by itself | 2,514 MiB, and every holder lost its lock |
| stalls 3,000 handshakes in a large certificate | 1,040 MiB, and a holder lost its lock |

A web page's heartbeat to the raft port made the process panic. A forged probe put an innocent transaction into `rowlock deadlocks`, and showed its sender another's label.

## The options

**Quotas,** which we had: two rooms for strangers, one for links, one for HTTP connections and three in the gateway, each with a share for one address. A quota that only refuses belongs to whoever fills it first,
so two addresses had it all. And honest callers behind one address got half a node.

**The limits of `net/http`.** We use its timeouts, its sizes of headers and frames, and its window. But its limit on streams is the only thing that bounds goroutines, and
[waiting calls need that lifted](gateway-lease.md#two-more-traps). A timeout bounds time and not space: requests that are left unread pile up by gigabytes before the first one fires. We did not build this one.

**Take back what waits for the caller.** Closing a connection costs no lock, so anything that waits for its caller can be granted at once and revoked later. Only what waits for the node
must be refusable. That is why `KeepAlive` and `Release` always find room. The victim is chosen by bytes times time, which tells a stalled connection from an honest one under the same certificate.

## What held

    go test ./internal/node/callers -run NoOffence -v -timeout 1h -offend-for 1m -node-cores 0-3 -offender-cores 4-5

One minute each, on a quiet machine, with a node on four cores and 64 MiB of lock memory. The bystanders ran 200 transactions a second in each of Go, gRPC and JSON.
In no run did one of them fail or lose a lock, and every scrape was answered. The target for their p99 was three times that before the offence, and **with everything at once it is missed.**

| the offender | peak MiB | p99 in Go, before and during, ms | in gRPC | worst ratio |
| --- | --- | --- | --- | --- |
| unfinished `KeepAlive`s | 157 | 1.3, 1.6 | 4.9, 5.0 | 1.2 |
| unread answers | 142 | 1.3, 1.7 | 3.7, 5.8 | 1.5 |
| unread scrapes | 188 | 1.2, 1.7 | 4.1, 6.2 | 1.6 |
| stalled handshakes | 199 | 1.4, 2.9 | 3.9, 7.9 | 2.0 |
| all ten stalls | 346 | 1.0, 2.9 | 3.2, 8.1 | 2.8 |
| the same again | 348 | 1.0, 3.5 | 3.3, 9.4 | **3.4** |
| the same, with the bystanders' certificate and address | 350 | 1.1, 3.7 | 3.4, 9.5 | **3.5** |
| the same without TLS, and so without handshakes | 317 | 1.0, 2.3 | 3.0, 6.8 | 2.3 |
| all ten, with 2 GiB of lock memory | 455 | 1.2, 5.3 | 3.5, 27 | **7.7** |
| a flood of `KeepAlive`s | 137 | 1.2, 5.6 | 4.2, 15 | 4.6 |
| a flood on 300 links | 188 | 1.1, 3.6 | 3.6, 7.8 | 3.1 |
| all stalls and all three floods | 421 | 1.0, 12 | 3.1, 92 | 30 |

We did not find out why more lock memory is worse. A likely cause is that a larger pool takes in more stalled requests before anyone is slowed, and the collector must scan them all.

## An independent test

A model that had not written this played a hostile client with a certificate of its own, and a stranger, against `rowlock up` on loopback. A bystander held eight locks and ran
about 400 transactions a second. Most runs had a node on four cores with 64 MiB of lock memory, and took 4 to 25 s. Each figure is from one run on a busy machine,
where the p99 before an offence was 2 to 4 ms, so small ratios mean nothing. The programs are not in the repository, but each defect has a test that failed first.

The six cases held, and so did version agreement and the roles: a client got to no route of the nodes', however it spelt the path. Random requests with every operation and flag crashed
nothing and freed nobody's lock: some millions on links, and 37 million straight into two owners, with moves between them. These defects were found, and fixed:

| a client | before | after |
| --- | --- | --- |
| repeats a rollback that frees nothing, with 1.6 million locks and 1 GiB | a batch of 64 held the owner for seconds, and **all eight locks were lost** | none is. A batch ends and counts by its time, and a rollback skips tables with nothing to free |
| uses one id for provisional grants in two tables | no node could import the shard, and at SIGTERM **three of eight locks were lost** | none is |
| is granted a key both as a part and by another call, as an honest one can be | the shard's second move failed in the same way | it moves |
| connects, leaves a watch or a waiting call, and hangs up | each kept its connection's buffers, uncharged: with watches, 588 MiB after 25 s | 61 MiB |
| repeats `FORK`, or asks again and withdraws | two lists grew without bound: 675 MiB after 25 s, where 608 are allowed | 176 MiB |

Watches could also take the lock memory that is kept for links, and those of closed links kept their turns. The first fix for one of the lists weeded it in one go,
and the simulator's meter caught that as too long a step.

These were still missed then. The others' p99 was 8 to 130 ms under most floods on links, 214 ms when 200 links claimed that they were short of credit,
and 410 to 640 ms under costly requests, with 35 to 55% of their transactions refused. The likely cause is that one caller may have 131 ms of each round,
and that the time which it takes without spending credit shrinks everyone's. [Credit for each link](credit-by-wait.md) has since mended that.

## What it costs

    rowlock bench night --public-api --rate 8000 --rows 2000000,800000 --no-day --duration 8s
    rowlock bench uniform --public-api --duration 3s

Old and new alternately, three times each, with four nodes of four cores and one gRPC connection to each. That night is more than those four connections can carry, before and after.

| | before | after |
| --- | --- | --- |
| `night`, completed a second | 7,559, 7,572, 7,550 | 7,591, 7,603, 7,608 |
| its p50, ms | 76, 77, 76 | 49, 31, 35 |
| its p99, s | 12.6, 13.1, 13.0 | 12.8, 11.2, 11.8 |
| `uniform`, a second | 8,095, 10,017, 8,827 | 9,427, 9,253, 9,738 |

At 2,500 a second, which two nodes of three cores can carry, `night` had a p50 of 1.68, 1.78 and 1.69 ms before, and 1.82, 1.77 and 1.69 ms after.
Its p99 was 75, 36 and 78 ms before, and 33, 234 and 8 ms after: that machine was too noisy to say more.

The first version of the turns took four for each request, and a timer for each write. On two nodes of three cores `uniform` then fell from 11,800 to 14,400 a second to 9,800 to 10,900.
A short request now takes two turns and one timer.

## Wrong guesses

- **That bounding memory would do.** With the pool alone nobody lost a lock, but with all stalls at once the others' p99 in gRPC was 26 ms, and 81 ms without TLS, against 2 to 3 ms. Three things brought it down.
  A connection that had been closed still started the 300 requests in its buffer (to 9 and 6 ms). An offender that was closed came back at once, so one that stalls again is now ignored for 5 s first
  (from 19 to 2 ms, for the unfinished `KeepAlive`s). And what was left was the collector, which now runs less often while someone is being limited (from 11 to 5 ms, for 200 MiB more).
- **That a client which ignores its credit only lengthens its own queue.** With 300 links it lengthens the poller's round: 500 of 599 transactions of another certificate failed, with a p99 of 12 s.
  A caller's links now share a bounded part of each round. Counted by bytes alone that still left 45 to 560 ms, because a six-byte renewal visits every owner of the node. Counting those visits left 1 to 5 ms.
- **That Go's scheduler is fair.** It is, to goroutines, at 10 ms each. 300 connections that always had another whole `KeepAlive` made a two-core node's own lease lapse, and every holder lost its lock. Hence the turns.
- **That one ceiling on reservations would do,** lower for new transactions than for calls. One caller's waiting calls would then have refused everyone's `Begin`. Each kind has its own.
- **That strangers could be served in order.** All 3,000 then stood in mid-handshake at once, filled their pool, and cut off an honest scrape from the same address. Those that have begun now go first.

## Smaller decisions

**A probe's story is encrypted,** with the cluster's secret, in place of the seal that covered only its route. Signing it would have stopped the slander, but not the reading.

**One transaction may have 65,536 calls waiting in a shard.** The tests of large steps use 50,000, and no step is too long there. Ending them in order moved every later one in four lists, which the
simulator does not count, and took nearly half the CPU; see package `fifo`.

**A false report of being blocked is not prevented.** No owner can check it, since the wait is at another. It shuts a table, which the same client could do with one range.

**The messages for a node's lease** needed little. They are on a route that only a node's certificate opens, and have a limit on their size. They gained a deadline, and a reservation that no client can use up.

**Probes are plain HTTP on the TLS port.** Making the client's certificate optional would have put all of `net/http` within a stranger's reach.
