# pgfence, stops and limits, checked from outside

- **Problem.** Fixes of lost data and false answers had been tested only by their authors. One was a safety argument whose earlier form had been wrong, and several had replaced or loosened tests.
- **Options.** Trust those tests, or have a model that wrote none of the code use the fixes on real processes, and read each changed test. This is the second, and all of it is model-run.
- **Choice.** Small programs against PostgreSQL, PgBouncer, `etcdctl` and grpc-go. They are not kept in the repository.
- **Deciding number.** No stale use passed and no update was lost in 28,262 commits, amid 17 faults and 77 moves. Four other bugs were found, and are fixed.
- **Status.** It stands.

*The code of what lost.* The rule that took a partition's column by its zeros is in de4c8be3.

## The bugs

| bug | found by |
| --- | --- |
| [A user's column was overwritten](bugs/pgfence-took-a-column-by-its-name.md), in an attached partition with `default 0` | a trial |
| [A paused `Move` held up all of pgfence](bugs/a-paused-move-held-up-all-of-pgfence.md) | a trial |
| [A new pin forgot the moves](bugs/a-new-pin-forgot-the-moves.md) | reading |
| [A victim's timer crashed a node](bugs/a-victims-timer-outlived-its-sealed-shard.md) | a sweep that was run for another reason |

The first had been kept for the sake of a check. The script that showed the original bug has a control, which attaches a table with `fence bigint not null default 0` and expects `Install` to take it.
A user's own column of zeros is the same to PostgreSQL in every respect, so no rule can take one and spare the other. The control now gives its column the comment `pgfence`. It asserts what it did before, and the case itself is unchanged.

## The argument that [a held lock is never Stale](a-held-lock-is-never-stale.md)

It holds. Its weakest step seemed to be the question whether the lock is held, since a client can be late to hear of a loss. But the answer only has to cover the time up to the later grant, and that grant comes from the same shard.
A move adds one offset to both fences, so the room between them is still the transaction's own.

Eight workers used six rows on three nodes. Each transaction had two goroutines that locked, rolled back and unlocked at random, with deadlines from 1 to 60 ms. They read, wrote, replaced and incremented under any grant that they had ever had, also after the release.
Each commit logged the order of its grant. A run fails if a commit follows a conflicting one of a later holder, or if the balances lack a commit.

| run | commits | faults (kills and pauses) | moves |
| --- | --- | --- | --- |
| a whole table | 7,324 | 5 | |
| both tables locked, as in the recipe for new bounds, behind PgBouncer | 4,341 | 6 | 31 |
| the same, directly, with replaced rows | 6,528 | | 46 |
| a sharded table, behind PgBouncer in the simple protocol | 10,069 | 6 | |

Two increments were refused as "still held", probably because another goroutine's rollback was under way when they were sent. `Run` would retry that.
All of pgfence's tests passed on PostgreSQL 18.6 as well as on 15, with those of rewrites and of upgrades from every release. That matters because the mark is found in the stored text of a default. Version 14 was not run.

## Operations

| three coordinators are stopped | seconds |
| --- | --- |
| at once, with a client that holds a lock or without | 2.7 and 3.2 |
| one second apart, with that client | 4.6 in all |
| each after the last has ended, without clients | 1, 9 and 2 |
| the same, just after callers of the public API have gone | the second takes 18, or 23 if they left transactions open |
| the second, while the first is down and a lock is held | it waits, and leaves 1.1 s after the first is started. The lock is kept. A second signal ends the wait at once |
| `rowlock up`, by Ctrl-C or SIGTERM, with that client | 0.03 |

A node's own clients for the public API linger and count as use, which explains the 18 s. It is bounded, and was left.

- Nineteen commands of `etcdctl` cost no lock. Upkeep, changes of members, `put` and `del` were refused.
- A cluster was started with its nodes' names swapped, killed, and started with one old folder. It kept its latest setting, and `status` named the right node.
- `init` with a restored backup kept the setting and raised the fences. Beside an old cluster's keys it refuses.
- Two nodes had joined a `--single` one at b8a2a260. After the upgrade that one waits for them, and they refuse to start. The setting survived, and fences rose, in each of three ways out: a restored backup, the earlier binary, and `rowlock recover`. The refusal advised a backup that the new binary cannot take, and now says to use the earlier one.
- The clock's correction was only read. A correction is replaced by one with a lower offset only after it has expired, and the floor covers all that it gave.

## The public API

The client was grpc-go with its default of 4 MiB, and 8 KiB of trailers. With keys of 4 KiB, a conflict, a timeout and a cycle of 20 had at most 3,017 bytes of status. The largest answer had 3.4 MB.
A `LockAll` of 1,000 requests beside 16 such ranges is refused for room before it locks anything, and one of 200 is answered in 0.9 MB.
`Truncated` was set when a limit had left out free keys, and not when only held keys were skipped. An `Attach` without a revision, bad settings and lock timeouts from 1 ns to 600 ms all did as documented.

## The changed tests

| test or checker | verdict |
| --- | --- |
| `TestAnEarlierReleasesSingleNodeAllowsForASecond` | Rightly replaced. The setup is refused, and `TestNoNodeJoinsASingleNode` shows that on real nodes. |
| `clock/suspend_test.go` | As strict without a slew. Its runs between measurements are 1 ms and not 1 s, and a new test bounds the measurements in a second. |
| `TestARepeatableReadWritesWhatThePoolHasReadSinceItBegan` | A changed rule, and not a fix. PostgreSQL hides that stamp, `Read` had always said so, and the successor wants an error that says what to do. |
| `TestAFoldAndOtherWorkDoNotHinderEachOther`, 9 to 13 | Looser by the generations that a running batch may have named, and it now also wants a fold. The documented 24,576 still held over 120,000 deletions, with 24,425 as the most seen. |
| `TestInstallTakesNoColumnOfTheUsersForFences` | Stricter. Its scenes with row security moved to the only check of values that is left, that of an upgrade. |
| `atlimit_test.go` and `concurrentlimit_test.go` | Each scene that was deleted or turned round tested kept room, deferral or displacement, which rules 4.5, 9.4 and 9.7 no longer have. The successors add bounds on what a refusal leaves. |
| `TestARangeAtTheBoundNeverPassesIt` | The same upper bound. It has lost its coarsened range by rule 9.4, so the count starts two lower. |
| `lab/sim/settings.go` | Stricter. |
| `lab/sim/outcome.go` | A range after `ErrLimit` is excused as rule 9.4 says. But it also took any `Truncated` on trust when memory was small, which was a new excuse. That is gone, and 26,000 seeds did not need it. |
| `isEndingForSilence` | Accepted. It has the conditions of the existing excuse, and only moves it earlier. Any outage of the shard since the transaction began counts, which is a little wider than its comment. |

That sweep had five other failures, which were not looked into: a call that was passed three times (seed 4264), a wait that no owner knew of (7580), and three cycles that stood for over 2 s (13239, 18331 and 19480). The seeds are those of 3bc3c9fe.
