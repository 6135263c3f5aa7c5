# The peak day as one recorded workload

- **Problem.** The target is 150,000 transactions a second from 1,000 clients, beside 20 settlements and an overloaded account, through a rolling restart or the loss of a zone. No workload had all of that, and benchmarks keep no history.
- **Options.** Add a history to `bench`; add the load to `chaos record`; or put the existing workloads, recorder and checker together in a small package.
- **Choice.** The third, `lab/peak`. Faults are made from outside, and are told to the report afterwards, so no machine has to record them as they happen.
- **Deciding number.** No measurement decided it. The unchanged checker took 30 to 80 µs for each transaction, the least at the highest rate, so a minute of the full load should take five minutes or more.
- **Status.** It stands. The runs below were on one machine, at a small part of the rate.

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
