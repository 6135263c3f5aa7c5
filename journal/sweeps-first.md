# Probes first, with less rationing; not sweeps first

- **Problem.** Deadlock detection had five allowances, three tiers of overdraft, surcharges for starved clients and three ways to ask for a sweep. Few could say what each was for.
- **Options.** Keep it; put sweeps first, with slow periodic probes behind them and no rationing; or keep probes first, and only the rationing that a measurement needs.
- **Choice.** The third. An owner has one allowance for probes and one for its round, and a client only counts the periodic probes that it starts.
- **Deciding number.** Where the nodes cannot reach each other, a tangle of 1,000 took 0.7 s with probes first and 2.4 to 2.6 s with sweeps first, which breaks rule 12. On 64 nodes small rings had a p99 of 14 to 24 ms against 76 to 79.
- **Status.** It is replaced by [searchers](searchers.md). It had replaced the rationing in [tangles.md](tangles.md), and not the sweep, and removed less code than we hoped.

*The code of what lost.* The old rationing is in 2091ced, and sweeps first is behind a switch in a546106.

## The three designs

- **Before** is `2091ced`. A fresh probe obeyed ranks, and made each higher rank start again, which had to be paid for, put off and owed.
- **Sweeps first.** A transaction that both waits and blocks asks for a sweep at once. Only periodic probes travel. It is `a546106`, built with
  `-ldflags '-X rowlock/internal/core/deadlock.trial=sweeps-first'`, and with `sweeps-first,unrationed` for no caps. `4858953` removed the switch.
- **Now.** A fresh probe ignores ranks and ends after 16 hops, where it asks for a sweep. So nobody starts again, and nothing is owed.

Sweeps first is the last design with 0 hops in place of 16. It saves only the few lines of fresh probes, because a partition needs all the rest.

## Real processes

On a 32-core virtual machine, in turn, three times each. Every run is shown. The host stole much CPU in the first run of each, which is the first figure.
"Now" is `a546106` here, which still had the mistake about the rest between sweeps that is described below.

| `rowlock bench` | before | sweeps first | now |
| --- | --- | --- | --- |
| `deep --duration 5s`: thousand a second | 12.7, 12.9, 13.3 | 5.1, 12.4, 13.1 | 7.7, 13.3, 13.4 |
| `deep --callers 10000 --duration 6s`: thousand a second | 10.0, 7.9, 12.8 | 5.7, 7.7, 12.1 | **0.09**, 9.2, 12.9 |
| `bank --rings 30`: a ring's p99, ms | 165, 18, 16 | 32, 26, 26 | 29, 16, 16 |
| a transfer's p99, s | 7.3, 3.3, 1.4 | 5.2, 3.1, 3.7 | 5.2, 0.6, 1.5 |
| `skewed --fault pause --stall 1s`: p99, ms | 586, 541, 557 | 561, 561, 573 | 549, 510, 578 |
| `rough-night --duration 8s`: p99 of those who need no lost shard, ms | 45, 3.3, 2.9 | 11, 3.1, 3.6 | 9.3, 3.2, 3.3 |
| `deep --nodes 64 --rings 30`: a ring's p99, ms | 88, 15, 19 | **78, 76, 79** | 24, 14, 15 |
| the servers' cores | 6.4, 6.5, 6.7 | 7.9, 6.8, 7.2 | 6.6, 6.3, 6.4 |
| thousand a second | 6.0, 14.0, 14.5 | 11.8, 9.4, 12.3 | 9.3, 11.7, 11.9 |

On four nodes the main job cannot tell the three apart. Sweeps first sends about half the probe messages in `deep`, and a quarter in `bank`.

The last row showed that mistake. With it mended, and the other changes of `4858953`, the comparison was repeated:

| | before | now |
| --- | --- | --- |
| `deep --nodes 64 --rings 30 --duration 3s`: thousand a second | 12.9, 11.9, 11.4, 11.0, 14.0, 10.2 | 8.8, 13.4, 13.5, 11.1, 10.0, 14.2 |
| a ring's p99, of about 90, ms | 46, 27, 44, 19, 18, 20 | 18, 18, 25, 14, 31, **52** |
| `deep --callers 10000 --duration 4s`: thousand a second | 8.6, 7.0, 1.2 | 3.8, 8.6, 11.0 |
| the slowest ring of 1,000 under 40,000 a second, ms | 52, 164, 35 | 89, 44, 58 |
| a tangle of 2,000 (`go test . -bench Sweep`), s | 0.11, 0.13, 0.12 | 0.14, 0.11, 0.11 |
| a tangle of 10,000, s | 0.69, 0.60, 0.67 | 0.68, 0.67, 0.70 |
| the same, with each member waiting in a second place | 0.86, 0.85, 0.81 | 0.88, 0.85, 0.91 |

**The collapse to 90 a second belongs to no design.** The first burst of 10,000 callers makes a knot, which comes apart at about 100 victims a second. On four busy cores it outlasted
the 6 s in 2 runs of 4 before, 3 of 9 now, and 1 of 5 with sweeps first. We suppose that starved holders look idle, so that the gate lets more in, but did not trace it.
Starting no fresh probes while sweeps find cycles did not help: 1 of 5.

## In virtual time

There are 16 nodes, and a round trip of 1 ms. The tangles have three seeds each.

    go test ./lab/sim/world -run xxx -bench 'Rings|Herd|TangleWithoutSweeps' -benchtime 1x -cpu 1

| | before | sweeps first | and no caps | now |
| --- | --- | --- | --- | --- |
| rings of 2 to 8 under traffic: median and longest, ms | 16, 27 | 15, 26 | 15, 26 | 14, 20 |
| messages a second; sweeps | 10,700; 0 | 1,200; 87 | 1,300; 87 | 16,100; 0 |
| rings beside 50,000 waiters: median and longest, ms | 10, 12 | 137, 253 | 129, 212 | 9, 10 |
| the cores that the simulation takes meanwhile | 0.04 | 0.47 | 0.36 | 0.04 |
| nodes cut off from each other: a tangle of 500, s | 0.26 to 0.35 | 1.2 to **2.6** | 1.1 to **3.1** | 0.22 to 0.27 |
| a tangle of 1,000, s | 0.77 to 0.83 | **2.4 to 2.6** | **2.1 to 2.6** | 0.65 to 0.69 |
| its messages, in millions | 0.4 | 0.5 | 1.9 | 0.4 |
| a tangle of 2,000, s | **2.2 to 2.4** | not run | not run | 1.95 to **2.2** |

A sweep reads every holder's call that waits, and beside a settlement those are thousands. That is the second reason against sweeps first.

## What a sweep costs in a large cluster

It asks the nodes that own shards, so 200 or 1,000 nodes with 64 shards are the 64 owners above. There sweeps first added about half a core to the servers, and already missed the 50 ms,
because the leader rests 1 ms for each owner. With 1,000 owners it rests half a second, and so does each owner between two requests. That case is reasoned, and was not run.

## What had to stay

Each was taken out, and measured.

| without | what happened |
| --- | --- |
| breaking a cycle of two in the step that closes it | A transfer's p99 in `bank` was 5.6 s, against 6 ms (one run). |
| shortest probes first, and the overdraft for those that do not multiply | With the nodes cut off, a ring of 4 beside a tangle of 2,000 stood for over 10 s. It takes 12 ms. |
| the shortcut to a probe's origin | That tangle took 8.5 s, against about 3 s then. |
| letting fresh probes wait their turn too, in place of dropping them | A tangle of 1,000 took 1.1 to 1.6 s, against 0.7. So this special case went. |
| a second search after each confirmation | Tangles took up to 4 s while fresh probes were dropped, and no longer since. It stays for a cycle that another hides, which would wait for a round. |

These went, and nothing that we measured missed them: both of a client's allowances, its measures of lag and its surcharges; the probe that only complained; one of an owner's allowances;
the charge of a sweep to the probes; the hash of a probe's path; the second look at a soft edge; and a task for unfinished walks.

## Lost packets

At 10% loss [one deadlock had stood for 2.38 s](checked-from-outside.md). `go test . -run xxx -bench Lossy -benchtime 1x` shows the same with real processes, at a round trip of 30 ms.
A ring of 8 takes some 40 hops, and each loss holds its link for 200 ms or more, so it is the sweep that keeps the time. But a sweep has three steps, each waited for its slowest owner,
and two losses in a row made it give that owner up. Now a step that has no answer after 75 ms is sent again on another connection.
The times include the closing calls' way to their owners. The machine was busy.

| | runs | median, s | over 2 s | slowest, s |
| --- | --- | --- | --- | --- |
| before | 5 | 0.77 to 0.95 | 25 of 1,357 | 3.2 |
| probes alone | 2 | 2.2, 2.6 | 278 of 459 | 21 |
| now, without sending again | 3 | 0.89 to 0.96 | 15 of 797 | 2.8 |
| with it, at `a546106` | 3 | 0.65 to 0.75 | 4 of 812 | 2.3 |
| with it, at `4858953` | 3 | 0.66 to 0.70 | 8 of 832, all in one run | 2.8 |

**So the 2 s is still missed now and then.** The closing call and the verdict each have only their own link, which three losses in a row stall for 1.4 s. We suppose that this is what is left, but did not trace it.

## Wrong guesses

- *That a sweep's rest could follow from its size alone.* A knot has no cycle for a moment after each victim, and then stood for a whole rest behind the next. `904445f` brought the doubling back.
- *That any periodic probe of two hops could ask for a sweep.* Ordinary traffic then caused several a second, and each would read all who wait behind a settlement. The call must have waited 100 ms too.
- *That probes could go altogether.* Any two owners with leases share a coordinator, which could relay a sweep, so whatever stops a sweep would end a lease.
  But an owner's lease can be 3 s, and rule 12 allows 2. On paper only.
