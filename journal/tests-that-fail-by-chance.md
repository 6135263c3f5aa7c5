# Tests that fail by chance

- **Problem.** The suite passed on one machine and twice failed on another, and whole runs find a test that fails once in fifty only by luck.
- **Options.** Repeat the whole suite; log how near each assertion comes to its limit; or give each test the same time, so that short ones run often.
- **Choice.** The last two.
- **Deciding number.** They found four such tests. One had failed 6 runs of 247, and failed none of 322 with its cause mended.
- **Status.** It stands.

*The code of what lost.* These are ways to search, so none has a commit.

## The problem

The suite passed here, and twice failed once elsewhere. The last time the machine was faster. Eight runs of the whole suite take 20 minutes, and show a test that fails one time in fifty only by luck.

Two things found more. One was to log, in a scratch copy, how near each assertion on a measured figure came to its limit: as usual, with `GOMAXPROCS=32`, under the race detector, and on an imitation of a fast machine.
The other was to give each test about the same *time*, ten at once on six cores, so that short ones ran many times. Most of them only wait.

    for i in 0 1 2 3; do timeout 600 taskset -c $i chrt -i 0 sh -c 'while :; do :; done' & done   # idle cores wake slowly
    TMPDIR=/dev/shm GOTMPDIR=/tmp taskset -c 0-3 go test -count=1 -p 4 ./...
    go test -count 100 -run DrainingMoves ./internal/node                                          # several copies at once

| test | what was seen | cause | cure |
| --- | --- | --- | --- |
| draining a coordinator | failed 6 of 247 | etcd had removed the member, which had not heard yet, and the status took its word | The status goes by the roster. 0 of 322 failed. |
| a silent node is named | failed once | A node answered after its `SIGSTOP`: in 165 of 300 tries some thread had not yet stopped when `kill` returned | The harness waits for the stop. 0 of 300. |
| replacing the CA | failed once, with a shard lost | [Two coordinators stopped together](trust-model.md) | They take turns by a flag. |
| `bank` deadlocks at least once | never failed; but about 250 deadlocks became 2, in 31 of 70 fast runs | Seed 1 has one burst in which two transfers queue behind a third | A seed with five, at the same rate: 35 to 169. |

No limit was changed. Only the last is a change to a test.

**Wrong guesses.** We expected trouble from memory limits and from the ledger's pauses. With the collector left to Go, a settlement grew its owner by 16 MiB of the 32 allowed, in each of three kinds of run.
The other figures that we logged stayed within half of their limits, or were set by the code and not by the machine. The exception is the locks of a paused caller or a lost gateway, which go after up to 1.48 s of 2: the lease is 1.5.
