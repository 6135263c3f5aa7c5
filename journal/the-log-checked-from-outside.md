# The log of prepared locks, checked from outside

A model-run check on real processes, by one who did not write [the log](the-log-of-prepared-locks.md). It had five shared cores, so no time here is a measurement. Its programs were not kept.
A cut here is SIGKILL for every node, which cannot show a missing sync.

It found [a loss](bugs/a-damaged-root-undid-a-prepare.md) and [a hang](bugs/a-far-prepared-call-never-returned.md), which are fixed.
Rule 27.3 also promised too much: if one of three keepers has lost its whole folder, the cluster waits for `rowlock recover`. The locks then come back.

## What was tried

| subject | how | result |
| --- | --- | --- |
| cuts under load | 86 rounds on one to five nodes, beside a naive model. Ten workers prepared, locked on, rolled back, unlocked, attached, killed and released. Most cuts followed a SIGTERM, a kill, a pause or a restart, and about a third were repeated during the return. One log was often old, empty, truncated, bit-flipped or gone. 36 rounds had a lease of 80 ms, and 36 an adaptive budget | nothing was lost or came back. Ready after 5 to 7.2 s |
| a large holding | 1.5 million keys of 16 bytes, and 500,000 more rolled back; two cuts, one with a log gone | attached after 5.8 and 6.5 s, and all 1,000 probes were right. Each log had up to 84 MB, and 32 KB after the release |
| never prepared | a million mirrored keys | no file |
| a full disk, and a read-only one | one of four nodes, through a cut each | all back. The full disk delayed one `Prepare` by 0.4 s, and the status did not show it |
| `--single`, `up`, `--closed`, `--scratch`, a restore, another cluster's log, folders of b8a2a260 | by hand | as the manual says. b8a2a260 stored no prepared locks, so its folders start open |

## `lab/outside`

No run broke a promise of exclusion, fences or prepared locks. `disasters`, `two-phase`, `two-holders`, `power`, `lost-folders`, `old-folders`, `lone`, `blackouts`, `mirrors` and `moves` held at `-load 0.2 -for 8s`, and `two-phase-storm` at `-load 0.3`.

Five of those had failed earlier, while they shared their cores with other work: `two-phase` (P79, P82), `two-holders` (P8, P47), `blackouts` (P47, P57), `lone` (P57, P65, P67) and `old-folders` (P67).
Those were leases that ran out, refusals for overload, yields, standbys that counted as silent, and a withdrawal that was still under way after 0.17 s. Starvation is the likely cause, and none was traced.

`disks` failed P67 in both of its runs, and P57 in the crowded one. In the other, one call yielded as the load began, because its shard had not answered for 80 ms. That was not traced either.

## Not reached

The scenarios with an external etcd, which was not installed, and the other default ones. TLS. The public API beyond `lab/outside`. A disk that is slow or hangs. Both logs old at once. A prepared shared transaction.
