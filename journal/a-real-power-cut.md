# A power cut on separate machines

- **Problem.** Killing a process leaves its page cache, so no test on one machine can show that [the log of prepared locks](the-log-of-prepared-locks.md) lacks an `fsync`.
- **Options.** The simulator's disk, which drops what was not synced; machines that really lose it.
- **Choice.** Both.
- **Deciding number.** After three cuts none of 768 prepared payments was lost, and every table granted again within 5.6 s. Without the `fsync` no table came back.
- **Status.** It stands.

## The question for separate machines

Does every prepared payment come back, and no released one, when all nodes lose their unsynced writes at once? Does the same check fail without the `fsync`? Three nodes and a client answer that.

## The run

It is model-run, at 7b7d6736, on virtual machines of two cores whose host drops all that was not synced. `rowlock-lab power-cut --cuts 3` was the client, and the power was off for 6 s.

| cut | prepared payments lost | released ones back | from the nodes' start until every table granted |
| --- | --- | --- | --- |
| 1 | 0 of 256 | 0 of 992 | 5.5 s |
| 2 | 0 of 256 | 0 of 998 | 5.3 s |
| 3 | 0 of 256 | 0 of 997 | 5.3 s |

Fences rose each time. With `lab/sim/testdata/log-without-fsync` the check failed at its first cut: all 64 shards stayed closed, and `status` said that no copy could be trusted.
Those disks never write half of a block, so torn writes are left to the simulator.
