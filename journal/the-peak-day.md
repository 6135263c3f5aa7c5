# The peak day as one recorded workload

- **Problem.** The target is 150,000 transactions a second from 1,000 clients, beside 20 settlements and an overloaded account, through a rolling restart or the loss of a zone. No workload had all of that, and benchmarks keep no history.
- **Options.** Add a history to `bench`; add the load to `chaos record`; or put the existing workloads, recorder and checker together in a small package.
- **Choice.** The third, `lab/peak`. Faults are made from outside, and are told to the report afterwards, so no machine has to record them as they happen.
- **Deciding number.** No measurement decided it. The unchanged checker took 30 to 80 µs for each transaction, the least at the highest rate, so a minute of the full load should take five minutes or more.
- **Status.** It stands. The day keeps its 3 s on separate machines, at a lower skew than the night has.

*The code of what lost.* The other two were not built. `chaos record` has traps for each promise, which would not be the ledger's load.

## Who counts

A *bystander* wants neither the hot account nor a row of a settlement. Its time runs from when it was due until `Run` has returned, so a late generator counts against rowlock, and is also shown apart.
A payment locks ordinary daytime rows first, and then the hot account, so it can be in a bystander's way. It gives up after 5 s.
A silent zone's clients are not live from 3 s before the silence, since what was due then could not have had its 3 s. Their histories are checked all the same.

## The first runs

Nine nodes in three zones shared 8 or 12 busy cores with six generators. Each row is one run. **No history broke a promise.**

| fault | a second | clients | bystanders that failed, or took over 3 s | the slowest, s | settlements that started over |
| --- | --- | --- | --- | --- | --- |
| a zone is paused for 6 s | 6,000 | 60 | none | 1.5 | none |
| a rolling restart | 20,000 | 120 | none | 2.4 | none |
| a zone is paused | 10,000 | 300 | **10 were late** | 3.8 | none |
| a rolling restart | 10,000 | 300 | **9 were late** | 4.0 | none |
| a zone is paused | 50,000 | 60 | **nearly all**, from before the fault | 37 | 15 |

In the last three the machine was short of CPU: the generators were up to 0.5 s late, and in the last 10 s.
We read four slow calls of the third. Two had waited for a row that went from one payment to the next. Each of those took it, asked for the hot account, and yielded 10 to 170 ms later.

## The questions for separate machines

One machine cannot offer this load from 1,000 clients. The smallest cluster that has carried it has 24 nodes and 30 client machines, of four cores each.

1. What made bystanders late in [the first days there](the-brief-on-its-machines.md#the-long-runs): the hot account, moves, or machines that lost their CPU? And why did one lose its locks?
2. Once those causes are ended, does the day keep its 3 s through both faults?
3. At what rate does that cluster give way?
4. Do 200 one-core nodes still carry the brief's night after those changes?

## The days on separate machines

Every run is listed. All had 24 nodes, `--table-skew 0.4 --key-skew 0.5` and 150,000 a second unless it says otherwise. Each commit had other machines, so no row isolates one change.

| commit | what was new | client machines | over 3 s: a silent zone | a rolling restart | no fault |
| --- | --- | --- | --- | --- | --- |
| 07b73544 | a slow node loses its light shards | 30 | 104 | 291,765 | 1,633 at 240,000 |
| db1ff5aa | [a node whose CPU is stolen loses its heavy ones](slow-machines.md); no limit on yields to a long queue | 30 | 221 | 5 | |
| 86f2cb16 | [a long outage's pile is replayed at its pace](replaying-a-backlog.md) | 30, all of an older kind | 183,877, and 1,467 failed | | 665,471 at 240,000, and 98 failed |
| 4031e938 | a saturated client keeps its leases, and trims its pile; moves go to another zone | 39 | **none** | **none** | none at 220,000; 8,460 at 300,000 |

One more day at 86f2cb16 never began, since its nodes were started too late.

- **Machines that lost their CPU were the first cause.** In the rolling restart of the first row, the busiest shard's owner had 20 to 50% of its CPU stolen. It was marked as slow, but its restart cleared the mark, and the shard went back to it.
- **The zone's return was the second, and not its silence.** Its clients sent ten seconds of calls within one, and were then slow holders of warm keys. One such key was held for only a quarter of the time, with 85 ms between holders.
- The five of the second row came, it seems, from one client machine that lost 50 to 90% of its CPU. Three attempts in that run lost their lease, which fits the one loss of the earlier day.
- In the third row the calm median was 34 ms, against 14 to 18 in the others. Three live client machines fell 2 to 4 s behind when the zone came back. A regression was not ruled out.
- **The last row has 30% more client machines,** so its pass is not due to the code alone.

*A wrong guess:* that moves for load made the first day's transactions late. The logs put those moves four seconds after the trouble began.

The brief's night on 200 one-core nodes was run again for 45 s, and refused nothing. Its 15 minutes were not repeated. In its failover the slowest transaction took 5.5 s, against 3.5 s before, and the next owner's relays came 1.6 s after its promotion.
That run's probe for the shard's return gave 0.23 s, which is before the promotion, so it must have reached the old owner.

The reports of the last row are [of the zone](figures/peak-day-zone.txt) and [of the restarts](figures/peak-day-restarts.txt).
