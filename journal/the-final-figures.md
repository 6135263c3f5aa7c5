# The final figures, beside b8a2a260 and the first version

- **Problem.** The manual's figures were of many builds, and the release had not been timed against b8a2a260 or e2effa3.
- **Options.** All rounds in one sitting; or each round on a fresh machine.
- **Choice.** Both. The comparison had one sitting, whose host took up to 11 cores. The manual's figures then had a fresh machine for each round, with b8a2a260 beside the nights again.
- **Deciding number.** On a quiet host `night` has a p99 of 1.21 ms, against b8a2a260's 1.33.
- **Status.** It stands. **In two ways d443f8db is worse than b8a2a260.** Under stolen cores it fails transactions that b8a2a260 only delays. In a failover, those who need no lost shard have a worst second of 28 to 107 ms, against 4 to 7.

*The code of what lost.* Nothing lost here. All runs are model-run, on 32 cores of AMD EPYC. "New" is d443f8db. Later commits changed backlogs, credit, an owner's silence and coarsening, and were not timed.
No run is left out. The manual's tables have the quiet rounds, and its section on a busy host has the first sitting. To put the nights into the later rounds was decided after the first sitting was seen. `hot` ran only in the first.

Each cell has the rounds in order, and the stolen cores in brackets.

## The first sitting

    rowlock-lab compare night rough-night uniform hot --previous ./b8a2a260 --baseline ./e2effa3
    rowlock bench night --no-day --duration 12s --clients 200

Each version ran its own generator. e2effa3 has no `rough-night`, `--lock-all` or `--no-spin`. Its `hot`, and all runs with 200 clients, had seeds of their own.

| | new | b8a2a260 | e2effa3 |
| --- | --- | --- | --- |
| `night`, p99 in ms | **54,586 failed** (2.3), 19 (2.9), 4.7 (1.4) | 26 (3.5), 13 (3.6), 4.7 (1.4) | 12 (8.3), 18 (10.9), 22 (10.6) |
| without spinning | 4.9 (1.4), 54 (4.5), 11 (3.4) | | |
| 200 clients | 214 (7.2), 163 (9.8), 20 (9.3) | 6.9 (0.6), 406 and 549 failed (9.0), 35 (4.7) | 81 (3.5), not done in 35 s (6.7), 10 (1.2) |
| `rough-night`, p99 of all | **9,794 failed** (1.9), 424 (0.03), 442 (0.03) | 573 (2.1), 406 (0.01), 492 (2.1) | |
| of those who need no lost shard | failed, 8.8, 42 | 50, 1.8, 16 | |
| their worst second | failed, **43, 107** | 93, 3.9, 41 | |
| the shards were away, ms | 1,210, 428, 442 | 488, 441, 449 | |
| with a pause: p99 of all | **6,566 failed** (1.8), 672 (0.02), 864 (3.2) | | |
| the others' worst second | failed, 21, 176 | | |
| `uniform`, thousands a second | 368 (6.3), 632 (0.2), 312 (7.1) | 349 (5.8), 423 (3.7), 272 (6.9) | 162 (4.6), 172 (3.2), 140 (6.7) |
| from seven processes | 581 (1.4), 537 (3.9), 399 (7.9) | | |
| `hot` | 23.8 (0), 18.9 (0.3), 15.1 (0.4) | 25.1 (0), 17.1 (0.1), 19.7 (0.4) | 11.6 (0), 10.3 (0.4), 10.9 (0) |
| with `LockAll` | 25.7 (0), 20.1 (0.5), 21.5 (0.1) | 26.7 (0), 20.1 (0.8), 22.7 (0.1) | |

Under `uniform`, Redis did 49.9 (1.0), 55.1 (0.3) and 49.7 (2.2), and PostgreSQL 18.1 (1.5), 18.5 (0.9) and 13.4 (3.3).

**The causes of those failures were not printed.** We take them for [admission's refusals](bugs/a-noisy-host-gets-a-night-refused.md). The failed kill had a p99 of 1.5 s in the second of the fault, and over 1% failed in the next.
Later rounds printed causes, from the second on, but no night failed anyone in them.

## The three later rounds

The host took under 0.16 cores, unless a cell says otherwise. No night or rough night failed anyone. Times are in ms.

| | new | b8a2a260 | c0e6f9a6 |
| --- | --- | --- | --- |
| `night`, p99 | 1.25, 1.20, 1.21 | 1.34, 1.25, 1.33 | |
| its worst second | 2.5, 6.0, 2.5 | 2.4, 1.9, 2.3 | |
| CPU for a transaction in µs, node + client | 97 + 230, 95 + 230, 95 + 225 | 88 + 210, 87 + 205, 88 + 211 | |
| 200 clients | 2.75 (0.6), 4.38 (2.3), 2.48 (0.2) | | |
| `rough-night`, p99 of all | 455, 483, 422 | 440, 383, 414 | |
| the shards were away | 472, 508, 439 | 469, 413, 416 | not run, 418, 498 |
| p99 of those who need no lost shard | **23, 6.4, 4.8** | 2.3, 2.2, 2.1 | not run, 5.3, 3.5 |
| their worst second | **70, 33, 28** | 7.2, 5.6, 5.6 | not run, 47, 13 |
| `scattered --scatter 36`, p99 | 2.04, 1.76, 1.71 | | 1.85, 2.00, 2.00 |
| its worst second | 6.8, 5.6, 5.0 | | 3.2, 5.2, 4.2 |

So the loss in a failover is older than c0e6f9a6. The new code's first second of a rough night is slow too, at 7 to 28 ms. One seed had a transaction of 4.0 s in both versions.

| new | the rounds |
| --- | --- |
| `scattered --scatter int`: p99; worst second; calm | 1.42, 1.31, 1.33; 8.5, 6.7, 13.4; 0.76 |
| `--scatter 16` | 1.69, 1.37, 1.60; 14.6, 3.6, 5.2; 0.87. With 36 bytes the calm one was 1.01 |
| `ledger` at 100,000: p99; calm; failed | 162, 60, 90; 53, 45, 29; 4,804, 1,508, 1,548 |
| at 50,000 | 4.5, 4.4, 5.1; 3.2, 3.5, 3.9; 841, 863, 820 |
| `account`: debits; reads; credits | 42.8, 41.5, 42.2; 37.6, 38.7, 40.7; 28.2, 28.3, 28.4 |
| the quick lease: away after a kill; after a pause | 86, 87, 83; 70, 97, 82 |
| `overload`: peak in thousands; % that commits | 84, 79, 81; 72, 78, 76. None was well within 3 s |
| `sale`: p99; calm | 3.2, 4.2, 4.2; 0.95, 1.22, 0.99 |
| `night --public-api` | 5.3, 6.7, 6.4 |
| `Prepare`'s p99; the bystanders' | 23, 32, 35; 1.8, 2.1, 2.0 |

In rounds 2 and 3, all of the ledger's failures were lock timeouts of payments that needed a settlement's rows or gaps. In round 1 at 100,000, over 1% of one second's bystanders failed too.
**The ledger's 10 ms are missed at 100,000,** even when calm. The ratios to the calm p99 were 3.0, 1.3 and 3.1. Both goals are met at 50,000.
`herd` failed 28,649, 22,437 and 4,103 transactions. Those of rounds 2 and 3 were all refused by their client as overload, in seconds 1 to 3. An earlier build had failed some in one run of three.

`docs/figures` has the other runs. Redis was not installed in round 1, so its run for that round was made on round 2's machine.

## Before the code was final

The peers' `bulk` and the fences ran side by side, and the echo alone, at a commit just before d443f8db with the same drivers. The echo is a separate program in C. With 200 clients on one core it took 11.3, 12.2 and 14.5 µs for a transaction.
That sitting also tried the commands at small sizes, under up to nine stolen cores. A `ledger` of 4 s failed 106,046 payments from one process, 56,705 from four and 160,964 from eight, so four were chosen.
