# Every rule against that of b8a2a260, and the changes that nobody had checked

- **Problem.** A promise may give way only if that was planned, or to a written argument that someone else has checked. Three had changed without either. Some changes of checkers and tests were unread too, and several leads of wrong answers were untried.
- **Options.** For each rule: restore it, or judge its argument. All of this is model-run, by a model that wrote none of the code that it read.
- **Choice.** Rule 9.6 is restored for every program of b8a2a260. Rule 12.7 gives way. One lead was a wrong answer of pgfence, and is fixed.
- **Deciding number.** Without the 0.3 s of rule 12.7, a client that is 60 ms from a new owner gets a false `ErrUnavailable`. With them, the longest of 32 cycles behind a client that was cut off still lasted 1.5 s.
- **Status.** It stands. A second model has read the arguments that are new here, and the change for rule 9.6, and accepts them. Those are the arguments for rules 6.5, 9.6 and 9.9, and for a late `Prepare`.

*The code of what lost.* No design lost here.

## The rules

Each rule was compared with that of the same number in b8a2a260's `docs/contract.md`. These promise less, or add a refusal or a wait:

| rule | verdict |
| --- | --- |
| 4.2, 4.3, 9.4, 9.7, the burst of 11.8, 26.9, 27.3, 27.5, 27.10 to 27.13 | Planned. [The key that is only taken for busy](logs-and-leases-read-again.md) and [the disk that has no spare](spares-relays-and-ranges-read-again.md#promises) go further, and have been checked. |
| 4.10, the pause of 11.8 and 11.9, 16.4, 26.1 | Not planned, but [argued and checked](arguments-read-again.md). |
| 6.1, 6.4, 6.5, 9.9 | Planned, as the new default. They apply only under an adaptive budget, which an upgraded cluster and an explicit `--budget` do not have. In a new cluster, a sharded table whose exact limit is raised can meet the quarter, where it once could fill the node. A fixed budget undoes that. |
| 17.5 | No old cluster is affected. A quick lease is below 0.3 s, which b8a2a260 refused. |
| 9.5, 14.2, 20.2 | Not weaker. They describe ranges in sharded tables. A table lock weighed two in each shard then too, though the rule did not say so. |
| 9.6, twice | See below. One half is restored, and the rest concerns only new calls. |
| 12.7 | See below. Accepted. |

### Rule 9.6

At b8a2a260 a sharded table refused `LockRange` and `LockPrefix`, but it took `LockTable`. So the question for each change is what it does to a table lock.

**"A range counts for each open call that names it."** No old program is worse off. Table locks are counted by `admitTableLock`, whose logic is that of b8a2a260: a second one was two keys then too, unless the first had returned before every open call began.
[The reason to keep no list of ranges in the client](ranges-on-sharded-tables.md#counting-a-range-once) holds. The rule costs two entries for each repeat, only while that is out, and keys still count once. Accepted.

**"While a call from before a savepoint is out, a range from after it spares no key."** This did hurt an old program. Let a call wait, take a savepoint, lock the table, and then lock more keys than the limit in that mode. That was granted, and had come to get `ErrLimit`.
[The bug behind the change](bugs/a-count-relied-on-a-range-that-an-earlier-call-could-not.md) was real: the *earlier* call's keys need their room, or rule 9.2 breaks. But the fix also took the table lock from the later calls.

| option | why not, or why |
| --- | --- |
| A savepoint for each key of a count | It is exact for all ranges. But owners would have to keep a savepoint for each claim, and the merge would have to carry it. Not built. |
| One count for each savepoint, added up | A grant between two of them would change their sum. Not built. |
| **The client leaves out the keys that a table lock spares their own call** | It knows its table locks already. The count then goes to every shard, so that each owner hears that the lock's call has returned. |

`TestATableLockSparesALaterCallThoughOneFromBeforeItsSavepointIsOut` failed before. It also requires that a key beyond the limit is still refused.

What is left of the exception is for `LockRange` and `LockPrefix`. It takes an open call, then a savepoint, then a range, and a transaction at its limit. The cost is an `ErrLimit` that changes nothing, that the rule states, and that ends when the earlier call returns.
The other side of that choice is a limit that does not hold. Those calls are new, so no promise is taken from anyone. Accepted.

### Rule 12.7

[The argument](bugs/a-stale-map-failed-a-call.md) trades a false refusal for a cycle that can last 0.3 s longer. True answers rank above the 2 s, so the trade is the right way round. Three things were checked:

- **Is the wait needed?** The fix's own test passed without it, since a near client has connected before `CUT_OFF` comes. The test now also has a client at 60 ms, which fails without the wait.
- **Can it be renewed without end?** No. Only a higher epoch of that shard begins it, and a route's epoch never falls.
- **Does a cycle still end in 2 s?** A client was cut off from both the old and the new owner of the shard that closed its cycle. The shard moved, or its owner paused, at eight times from 0 to 1.4 s, with and without a stale map. The longest cycle lasted 1.5 s, with the wait and without. In four scenes the wait added about 0.1 s.

Accepted.

## Changes of tests and checkers

| change | verdict |
| --- | --- |
| d52bf5ba, the checker's hash | Sound. Its test fails with the old hash. The product uses `Key.Hash` only to place keys in shards and to count them. |
| b5974024, P159 | It only takes excuses away. An epoch counts as having lasted only if it granted before the transaction began, and to a call that was asked after its end. |
| 93e32ca0, `FlushAndClose` | Sound. Its loop ends, since a closing link queues nothing and the socket's `Write` never blocks or calls back. |
| 78388429, the quarter | Sound. Every holding that can be refused counts towards the quarter, from half as many ranges on. A range that is held already is not refused. |
| `reports-believed` | It plants the same fault. The refit only fills in a field that the report of the cycle reads. |
| 3a85aa26, marks within 0.5 s | **Weaker, and made up for.** A line that nobody joins now takes 0.44 s to empty, so the new bound fits the new rule. But nothing showed any more that busy streams are served in 0.2 s. `TestBusyStreamsAreAllAnsweredSoonOnceTheNodeKeepsUp` does. It fails if a joining mark lets none out while the node is prompt, which the eased test passes. |
| `TestAShardedTableIsItsOwnAndTakesNoRanges` | Its successor lost only the refusal of a range. `shardedranges_test.go` checks all 25 pairs of modes, both ends, and the keys just outside. |
| the oracle | It has not changed since 10463bdc. d16f9a84, 478beefb and ab209348 came just before. They loosen times that no rule sets, and a pass that rule 13.3 requires. A known cause still fails its seed. |
| one list, one heap and one interval tree | No fault found in 713cba79, ef889c19, 6e52c50c, f00541dc, 64d1af0a or c7680746. A list now points into itself, so a copy would be a bug. With a mutex put into it, `go vet` finds no copy in the core or the client. |

`TestACallThatSpansShardsIsPassedAtMost64Times` fails under some other seeds, and that breaks no promise. It adds up the passes at all of a call's keys, where rule 4.3 bounds those at one.
In 48 runs the sum reached 71, and 66 at b8a2a260. At one key the most were 50 and 47.

## The leads

| lead | outcome |
| --- | --- |
| A cached layout misses that a table is now partitioned. | **Real, and [fixed](bugs/a-stale-layout-left-a-stamp-behind.md).** |
| `Close` makes an `Attach` say `ErrAborted`. | Gone. It says `ErrUnavailable`. |
| An `Attach` says `ErrLimit` after it has aborted the earlier client. | True, and no wrong answer. The transaction stays prepared, as `Attach` promises. |
| A late copy of a refused `Prepare` can succeed. | True of the public API's single requests, and only if that copy had no answer. To remember the refusal would also refuse a caller that asks again once its other call has returned. The manual now says to repeat or release. |
| Java's `TIMEOUT` says that nothing changed. | Its comment was wrong, and is mended. After its deadline a transaction can only be released, so no program can act on the grant. |
| `twophase.Transient` does not know 08P01. | It does now. That has no test. |

### The `ErrLimit` of seven keys

No cause was found in the client. A count adds the keys that shards hold, those that open calls name, and those whose `UNDO` is unanswered. The first two are distinct keys, so at most seven.
Only the third can count a key twice. But if that is what passes the limit, the count is repeated or waits for those `UNDO`s.
The public API also says `RESOURCE_EXHAUSTED` when a caller's share of memory is full, and the traffic records that as `ErrLimit`. That is the likeliest cause. A history now keeps the texts of `ErrLimit` and `ErrInvalid`.

## What came after c0e6f9a6

This covers main up to 30ec3d8b, by reading unless it says otherwise.

| change | verdict |
| --- | --- |
| [the line for a rush](a-line-for-a-rush.md) | **Two faults, reproduced and fixed** in 30ec3d8b: it held up calls in other modes, and the key's own holder. It had also changed rules 4.10 and 5.4 without saying so, and they now do. Its argument holds: a call there ends within 1 s, and waits only while its owner is behind. 2,500 seeds reach every statement of `rush.go`. A holder is still missed if it got its key before the rush, and is not the last known blocker. |
| drafts of a large call | No fault found. Four bugs were planted in its notes of rivals, and the naive model caught each. |
| a warning of silence to the standby (rules 17.2, 17.9 and 26.4) | Accepted. No lock goes while it is trusted, and a client that renews at the standby loses nothing. Its cost was wider than first argued, and the rules say so. We suspected that a warning outlives a released branch. A scene showed that it does not: the release sends a head first. |
| rule 12.7 for a transaction that may yield | Accepted. The refusal is true, the locks stay, and `Run` retries either error. |
| the oracle's `isEndingForSilence` | Accepted. It still requires all that rule 12.6 does. |
| thin grants for 0.4 s | No fault found. A grant that anybody meets is inflated with its true age, so rule 22.2 holds, and none outlasts the shortest lease. |
| an image read outside the mutex | No fault found. Only the one goroutine of `Work` reads a listed image, and a shared group is copied before it changes. |
| a first call that tries an overloaded owner first | No fault found. It costs a second round trip, but only where calls already wait for credit. |
| the line of shared transactions, relays for an heir, and a settlement's own links | No fault found. |

## Two disks on one machine

Spares were the next nodes by address, so a node on the owner's own host came *first*. That breaks no promise. If such a machine loses both folders, the shard stays closed, and whoever puts back old folders must say so (rule 27.3).
But it made a recovery likelier, and such a spare may share the disk that lags. Nodes on the owner's host now come last. The map has no `--machine`, so nodes of one machine with different addresses are still taken for strangers. A spare can also be on the standby's host.

## A page that had been overwritten

d8f01eaf wrote a new `jams.md` over the one about gates, which is why five links led nowhere. The earlier page is back as [gates.md](gates.md).
