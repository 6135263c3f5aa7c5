# Measuring the headline

- **Problem.** The headline p99 should be a fraction of a millisecond, and so are the errors that a load generator makes.
- **Options.** Wait for each arrival with `time.Sleep`, with a timerfd, or by spinning.
- **Choice.** An open loop on a timerfd, timed from when each transaction was due. The generator's own lateness is printed beside the result.
- **Deciding number.** The generator's median lateness was 28 to 40 µs with the timerfd, and 357 to 372 µs with `time.Sleep`.
- **Status.** It stands.

*The code of what lost.* All three ways to wait are in `BenchmarkLateness`, at 3df8beb. The peers' first tries are the parents of 4672ee7 and 797fdfc.

## The problem

The headline is the p99 of the time that bystanders spend acquiring locks during `rowlock bench night`. It should be a
fraction of a millisecond, and that is also the size of the errors that a load generator makes. This is how they were
found and what was done about each. The figures come from a 32-core virtual machine that had other work on it, so they
compare options with each other and are not results.

## What is timed

From the instant at which a transaction was *due* until its last `Lock` returns. The arrivals are Poisson and follow from
the seed alone; a generator that falls behind skips none. So a stall is charged to every transaction that it delayed,
and the load does not ease off when the service is slow. A failed transaction, a failed release included, counts as
infinitely slow: with more than 1% of them the headline is `inf`. Histograms are HDR, good to 1%, and are saved whole,
so several generators' are merged rather than averaged.

A transaction that begins inside a settlement's span asks for that key in a call of its own, before any other, and is
reported apart. Had it waited while holding daytime keys, bystanders would have queued behind it for the rest of the
night, and the headline would measure the workload. Its key comes from the part of the span that is due to be settled by
then; from the whole span, half of them would not have waited at all.

## The generator's own lateness

Timing from the schedule charges the generator's lateness to the service. So it is printed (`lateness_p99_us`), and was
measured alone, as the delay after each Poisson arrival in an otherwise idle program
(`go test ./lab/workload -run - -bench Lateness`; ranges of 3 to 7 runs):

| waiting, at 40,000 a second | p50, µs | p99, µs |
| --- | --- | --- |
| `time.Sleep` | 357 to 372 | 1,117 to 1,245 |
| a timerfd, read through Go's poller (**chosen**) | 28 to 40 | 512 to 1,587 |
| spinning | 0 | 51 to 162 |
| the timerfd, with `--keep-awake` | 22 to 26 | 98 to 240 |

An idle Go program sleeps in `epoll_wait`, whose timeout is in milliseconds. A timerfd wakes it exactly. I expected that
to be the whole story, and it fixed only the median. The tail is the hypervisor's: a virtual core with nothing to do
halts, and can take a millisecond to get back.

Spinning hides that from the pacer, but not from the goroutines that it starts, nor from the servers, and it takes a core
that a one-core generator does not have. `--keep-awake` instead runs a spinner at idle priority on each core in use, as
`idle=poll` would. It matters far beyond the pacer. The same closed loop on Redis, alternating, gave 19,400 and 17,000
txn/s without it, and 43,300 and 47,700 with it. It is off by default, because it burns the cores, and on in
`rowlock-lab compare`, for every system alike. It cannot help when the host itself is short of cores, and then slows
everything else on the machine. So each run also prints
`stolen_cores`. **Distrust a run that has more than about half a core stolen.**

In a whole run the lateness is worse than in the table, because the pacer shares Go's scheduler with the client. Against
the bare echo at 40,000 txn/s on the busy machine, p99 was 8.8 ms and the lateness's p99 3.2 ms. So the headline is
only ever compared with the echo's and the day's from the same sitting.

## What the generator costs

In a profile of that run, 19% of the process was the generator: pacing 5%, drawing keys 4%, growing stacks 4%, and the
exclusion check 7% (rounded). The client's `write` calls alone were 39%. `client_cpu_per_txn_us` includes all of it.

The check notes every key of a short transaction and every range, but only one in 32 of the keys of a settlement's call.
At first it noted them all. Beside rowlock they are soon dropped for a range, and beside the echo never, so the check
would have slowed the floor and flattered rowlock.

## Keeping the peers honest

Each gets the number of callers that suits it best, found by a short sweep, and one round trip a call.

| peer | first try | kept |
| --- | --- | --- |
| Redis, `uniform` | `SET ... EX` for each key in the script: 43,300 and 47,700 txn/s | one `MSET`, and one lease key a transaction: 51,900 and 53,200 (`4672ee7`) |
| PostgreSQL's advisory locks, 1M keys | transaction locks: 144 s | session locks in a transaction: 3.4 s (`797fdfc`) |
| Redis, `hot` in an open loop | any number of open transactions: it collapsed under its own retries | as many at once as the advisory peer's pool allows it: the number from the sweep |

The first advisory figure would have made rowlock look 40 times better. The likely cause is that it hands each statement's
locks to the transaction by scanning all that the session holds; I did not profile it.

**That peer was misnamed.** It was called "PostgreSQL" everywhere, and the README said that PostgreSQL grows by 4,400 MiB for 8M keys. That is true only of its advisory locks,
which no ledger would use for its own rows. It is now `postgres-advisory`, and `postgres-rows` locks 8M real rows with `SELECT ... FOR UPDATE`: in 4.0 s and 72 KiB as one statement,
and 5.4 s and 104 KiB in statements of 1,000 ([the runs](earlier-runs-on-one-machine.md#postgresqls-real-row-locks)). The model that found this measured 1.65 s and 64 KiB in a run of its own; I did not find out why that was quicker.
Either way rowlock saves no memory over a single PostgreSQL, and the README now says so.

The echo shares rowlock's client and transport. It is therefore a floor for the server's work, and says nothing of
whether a better client or transport exists.

## What is still wrong

- `herd_stall_us` includes the generator waking its own 50,000 goroutines. Compare it with `lateness_max_us`, or run
  `herd --rate 0` and `day` as two processes against one `--addr`.
- The exclusion check sees one process, and misses overlaps shorter than a round trip. `rowlock chaos` judges whole histories.
- Settlements lock their rows in ascending order, the scattered ones too.
