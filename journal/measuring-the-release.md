# Measuring the release

- **Problem.** Each goal had been measured by a script of its own, on a busy machine. `compare` kept idle cores awake, under which nothing spins, so it did not measure the defaults.
- **Options.** Long runs of a few workloads; or short runs of all, each round on a fresh machine.
- **Choice.** The second, with a suite for each goal. The commands were fixed beforehand, and no run was repeated or left out.
- **Deciding number.** For minutes at a time the host took up to ten of 32 cores, and a short night's p99 was then 5.2 ms. Rounds that lie eight minutes apart seldom share such a spell.
- **Status.** It stands. [docs/performance.md](../docs/performance.md) has the result.

*The code of what lost.* The search for each system's best number of callers, before every suite, is in ae9974d2. It is now the suite `tuning`.

## Rehearsals

These are single runs, of commits up to an hour older than 7d4a1e3a.

| | figures |
| --- | --- |
| PostgreSQL under `uniform`, with 16, 32, 64 and 128 callers | 17.6, 22.7, 22.6 and 22.1 thousand a second |
| Redis there on shared cores, with 512, 2,048 and 8,192 | 56, 52 and 47 |
| with a core for each instance, on a busy host, with 512, 2,048 and 4,096 | 50, 51 and 48 |
| Redis under `hot`, with 16 callers and each doubling up to 512 | 10.8, 11.8, 11.8, 12.5, 7.9, 5.1 |
| PostgreSQL there | 11.2, 11.0, 10.6, 12.2, 11.0, 10.5 |
| over ae9974d2: one core, 200 clients, one table | 3.7, 2.7, 5.0 |
| `uniform` over Redis, with all servers sharing their four cores | 8.0, twice. With a core each, both are faster |
| surges of two and five times the peak | 62% and 64% complete |
| `stall --load 0.7`, when one process peaked at 185,000 a second | the p99 was back after 3 s |

- **One process now peaks at about 285,000,** so the same command for a stall offers half as much again, and misses its goal in every run.
- **A large release stopped its node for 61 to 89 ms,** against 8 to 13 in ae9974d2. Its slices gave up the shard's mutex, but ran on the thread that reads all links. They are now deferred.
- **Idle clients are `rowlock shell` processes on 28 cores,** where ae9974d2 takes 9.5 cores. [On eight](resting-clients.md) it cannot take that many, so the ratio is worse there.
- **`herd` was cut to 5 s,** so its 50,000 waiters arrive in one second and not in six. That overloads both versions. Why the present one is slower there was not found.
