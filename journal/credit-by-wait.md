# Credit for each link, sized by how long that link waits

- **Problem.** One pool of credit, sized from the node's idle time, was shared by all links. So one link's costly requests got everyone refused, and a node that was merely busy with small packets counted as overloaded.
- **Options.** Keep the pool, and share it by certificate; or have no pool, read links fairly by the time that they cost, and let each link's credit follow its own wait.
- **Choice.** No pool. The link that floods is the one that waits, so it alone loses its credit and is told that the node is overloaded.
- **Deciding number.** Under one link's costly requests the others' p99 was 410 to 640 ms, with up to 55% refused. It is now 1.2 ms in Go and 5.8 ms in gRPC, with none refused. The flood with breaks passed 10 runs of 10, and on later code 5 of 6; it had failed half its runs.
- **Status.** It stands. **At twice the peak from one client process, the rate is still well short of 0.9 of the peak.**

*The code of what lost.* The pool is in 4a4d989, and [credit.md](credit.md) tells its story. Shedding that renewed itself is in 60feaa9. A pool shared by certificate was not built.

## The design

`internal/net/transport/fair.go`, `owner/credit.go` and `holder/overload.go` have the rules. They came in 60feaa9.

1. **The poller shares out its time,** first among certificates and then among each one's links. A turn ends after 200 µs. At both levels half of the time goes to whoever has had the least, and half goes round in order of arrival.
2. **A link's credit follows one figure:** how long its requests wait at the node before they are read. The node measures that itself, so a slow route is not taken for a queue, and what a client says affects only its own credit.
3. **A link is overloaded** once its calls have been late and short of credit for 250 ms.
4. **Its client then sheds load** if its line still grows after half a second. For the next 2 s it refuses a newcomer after 25 ms, and for 4 s a holder after 100 ms, so that a call which closes a cycle is not hidden for long.

## The flood with breaks

It is [the same check](checking-the-promises.md#an-overloaded-owner) as before, with the load, the limits and the checker of `lab/audit` at 60feaa9. It is now `rowlock-lab chaos flood`.
Each run had six cores of a 32-core virtual machine, and two ran at once. Every run:

| code | runs | passed | lost a lease | a cycle over 2 s | refused at a node that was not slow | given up as "does not answer" |
| --- | --- | --- | --- | --- | --- | --- |
| 60feaa9 | 8 | 3 | 0 | 0 | **3 runs**, up to 18,112 calls | **2 runs**, 1 and 3 calls |
| 8663643, before it was rebased | 4 | 4 | 0 | 0 | 0 | 0 |
| 9a4bd60 | 4 | 4 | 0 | 0 | 0 | 0 |
| 30f9a09, before it was rebased | 10 | **10** | 0 | 0 | 0 | 0 |

**At ab922f6 it passed 5 runs of 6,** as `rowlock-lab chaos flood`, while the whole test suite ran on the machine's other cores. In the first, one cycle of 1,987 stood for 2.05 s. That has not been traced.

Both failures at 60feaa9 were the system's, and 8663643 mends them.

- **Shedding fed on itself.** Each refusal renewed it for 2 s, and a link that sheds refuses any burst. In the simulator, bursts that took two thirds of an owner's time
  had 6,244 of 7,000 calls refused, over 3 s after a flood had ended (`TestBurstsAreServedAgainAfterAnOverload`). Now the overload must show itself again every 2 s.
- **Only an overloaded owner got more time after a break.** That had meant the node, and now meant the link. So a modest link gave up after 1.25 s on a starved owner that was in touch,
  and was working through what had been sent again. Any owner that is in touch now gets 1.75 s.

## Twice the peak

    rowlock bench uniform --nodes 1 --server-cores 20 --generator-cores 21-31 --rate 300000 --duration 8s

One generator process with four clients, three rounds in turn, while other work kept the machine's other cores busy. The peak was 157,000 to 178,000 a second, in one run of each.

| | the pool, 4a4d989 | shedding that renews itself | as it stands |
| --- | --- | --- | --- |
| thousands completed a second | 49, 79, 57 | 70, 99, 97 | 69, 110, 55 |
| a call's p99, ms | 412, 57, 112 | 44, 40, 38 | 549, 249, 502 |

So a fresh look at the overload costs the calls that are served meanwhile up to half a second. Whether it costs rate cannot be told from three runs. The generator took 8 to 9 of its 11 cores, and the owner was never full.
On a quiet machine at bcf10d2, four generator processes completed 1.00, 0.89 and 0.79 of the peak. One process completed 0.81, 0.85, and once nothing: it fell 4 s behind while the owner was half idle.
**A client that is itself the bottleneck never sheds,** since its owner never says that it is overloaded.

In the simulator, 4 or 200 clients at 1.2 to 4 times an owner's capacity complete 0.90 to 0.99 of it. 10,000 seeds from 4000000000 found no violation at 7a16014.

## Wrong guesses

- *That a starved owner was slow to accept connections after a break.* A greeting took 15 ms in the middle of the flood, and 68 at most. The time went in reading what was sent again.
- *That a link's fair share protects it from its own certificate.* Beside about 400 flooding links of the same certificate, an honest link with 200 transactions a second wanted more than its part of one or two cores.
  It kept its locks, and 54 to 81% of its new transactions were refused.
