# A pile waits in a lobby

- **Problem.** [Bounding the pile](admission.md) kept a client alive, but a surge completed 0.3 to 0.7 of the peak, and at 0.7 of the peak a pile never drained. With 50,000 callers a transaction cost both ends nearly twice what it did with 4,000.
- **Options.** Fewer calls under way, in the client or by the owner's credit; the newest first; a smaller first pile; priority for admitted work.
- **Choice.** All four. About 1,000 calls are worked on, and further new transactions wait in a lobby. A busy owner narrows its windows at 2 ms.
- **Deciding number.** With 50,000 callers, the transactions that met another fell from 8% to 0.2%, and the owners' CPU for each from 30 µs to 19.
- **Status.** It stands, with [priority for admitted work](a-full-process.md) and [a window that follows conflicts](jams.md) added since. The figures here are from before that.

*The code of what lost.* The first rules are in 353e763b. The other trials changed only constants.

## What each step gained

These are single runs on eight cores of a busy virtual machine, so small differences mean nothing. Meanwhile [thin grants](thin-grants.md) made an owner three times as fast, and so the later rows have another peak.

| step | before | after |
| --- | --- | --- |
| a short call no longer [grows its stack](the-clients-cpu.md) | a pile of 110,000 took 1.6 GiB | 1.1 |
| the first pile is as large as its callers are patient | with deadlines of 2 s: 1.8 GiB, and 1.7 s in which almost nothing completed | 0.37 GiB, and 0.3 s |
| the lobby, with 50,000 callers in a closed loop | 77,000 a second | 94,000 |
| one refused caller in 16 reads the sockets | with all cores full, 0.15 of the peak | 0.26 |
| callers wake one another in chains | 0.26 | 0.40 |
| `Run`'s calls keep their places at an overloaded owner, and its retries queue too | at an owner with a quarter of a core, 0.40 | 0.81 |
| that, and credit narrows at 2 ms, with seven generators on an idle machine | at twice the peak 0.34 to 0.38; at five times 0.17 to 0.22, and hundreds of aborts | 0.53 to 0.64; 0.44 to 0.54, and none |
| the room grows back gradually | refusals went on for as long as 100,000 a second were offered | not timed apart |

The newest goes first only once the oldest has used seven eighths of its time. At a half, 50,000 callers in a closed loop with timeouts of 2 s starved 4,000 of their number, and were then refused a million times in 4 s. Now none fails.

## As it stands

One process can no longer offer twice what a core of an owner serves. So [figures/surge.sh](figures/surge.sh) uses seven generators of four cores each. These are three runs on an otherwise idle virtual machine, with surges of 10 s and timeouts of 2 s.

| | completed, of the peak | thousands a second: the peak; the surge | timeouts | aborts | a generator's memory, GiB |
| --- | --- | --- | --- | --- | --- |
| twice | 0.76, 0.97, 0.80 | 180 to 235; 161 to 180 | 2,600 to 6,000 | none | 0.4 to 0.5 |
| five times | 0.76, 1.02, 0.65 | 175 to 241; 158 to 179 | 4,000 to 4,900 | none | 0.5 to 0.7 |

The p99 was back within a second each time. This peak is measured as the surge is, beside 700 idle holders and with all cores busy.
Without those it was 260,000 to 340,000, which gave the lower ratios above: the surge itself completed about as many. In one profile of a surge, the owner spent a seventh of its time looking for full records, and none at its peak.

**One process on six cores** has a peak of 210,000 to 330,000 a second, and its owner is then far from full. A new goroutine with its context and keys costs about 10 µs, of which the refusal is a tenth. So to begin twice that peak would take nearly all six cores.
It began 1.3 times the peak and completed 0.37, in 0.4 GiB, and lost no lock. That is 76,000 a second, where the first rules completed 61,000 of a peak of 84,000.

After a stall of 5 s at 40,000 skewed transactions a second, the p99 is under 100 ms in the first second. [At higher rates it does not stay there](bugs/a-busy-client-stays-slow-after-a-stall.md).

## Wrong guesses

- *That waiting callers can be made free.* Each has a goroutine, a context and its keys, about 6 KiB whatever the client does. Six cores need a second to get 110,000 of those from the kernel. Only refusing sooner helps, and so the room follows the deadline.
- *That a short room is safe once a surge is over.* 3,000 calls are 30 ms at 100,000 a second, which any collection overflows. Each overflow renewed the spell.
- *That an overloaded owner's refusals shrink a pile.* Under `Run` each became a retry, and made room for a new transaction as well.
- *That a larger room gives admitted work a larger share of a full process.* With 10,000 or 20,000 pending, and windows of up to 8,000, 0.22 to 0.32 completed, against 0.33 to 0.40.
- *That the scheduler is fair to replies.* While its queues are not empty it looks at sockets every 10 ms, and puts their readers last. It does the same to all but 256 of the goroutines that one core wakes.

A window of 256 completed 0.59 to 0.80 where 1,024 completed 0.53 to 0.64. It was not taken: at a round trip of 3 ms it would limit a client to about 40,000 transactions a second.
