# Checking queues and yielding from the clients' side

- **Problem.** Both checkers of real processes assumed that a call waits only for a conflicting one, in order of arrival, and knew no `ErrYield`.
- **Options.** Excuse every first call's wait and every yield, or demand evidence for each from the record.
- **Choice.** Demand evidence: a crowd for a wait with free keys, and a waiter and a long obstacle for a yield.
- **Deciding number.** The evidence found two defects in the first few runs. The blanket excuses would have passed both.
- **Status.** It stands, in [the one checker that remains](one-checker.md).

*The code of what lost.* The blanket excuses were not built, so they have no commit.

## What proves what

| promise | `lab/check` | `lab/audit` |
| --- | --- | --- |
| a first call waits with its keys free only in a jam or a burst | within a second of the wait, its table had 16 transactions, or 8 holders at once of which one did wait (4 and 2 for the sharded tables of a shard). A burst does not excuse being passed over | within a second, it had 16 transactions or 8 holders that waited (4 and 2 likewise) |
| a call is passed a bounded number of times | a call for one key is passed at most 64 times for itself and for each that was ahead of it | scene passing: at least once, and at most 64 times |
| a long wait holds up nobody on its other keys | no call is blocked only by calls that wait elsewhere for a holder that has been idle for 300 ms | scenes yielding and outside |
| a yield is allowed | the option is on, the priority is not raised, it has under 1,000 keys, and it is at most the third | the same |
| a yield is needed | the waiter that it names may have waited for it; the obstacle that it names may have been in its way, and was 100 ms old, coarsened, or behind such a one | the same |
| a yield that is due comes | within 1 s, where it certainly waits for an idle holder and another certainly waits for it | scene yielding, for three attempts in a row |
| a yield leaves nothing | the call explains no later wait, unless it names no holder, its table is sharded or a fault was near | the same |

A yield changes nothing in the search for cycles, so it excuses no deadlock.

## What they found

- **A table stayed closed with nobody in it.** A holder that joined a chain of waiters never gave its credit back. One transfer that
  lost deadlock after deadlock behind such a chain used up the table's credit in 17 attempts, and first calls then waited for the owner's
  clock. It was 22 to 27 waits of 30 to 160 µs in a run of 20 s. Such a holder now returns its credit when it leaves.
- **A call yielded for its own grant.** The grant came late and was asked for again. Meanwhile the owner said that the key was wanted,
  and the client took that owner for silent. Chaos saw it in 15 of 1,536 yields, and the audit in 3 of 590. The first mend met another change, and
  made clients panic until cd670d9.
- **A client panicked.** A holder that waited in the backlog of a shard that was away made a second call, which was then started twice.
  The audit met this in both of its runs of two minutes, once it drew `WithYield`. Chaos and the simulator had not.
- **A new client took a healthy shard for one that was away.** Its first connection took longer than a tick of 20 ms. One yield of 3,050, in the first
  50 ms of a run, was behind nothing long. That this was the cause is inferred; the simulator shows the same with a round trip of 14 ms.
  A shard that has never been reached now has 100 ms.

## Planted defects

Each group was built into one binary, and run for about 15 s.

| planted | chaos | audit |
| --- | --- | --- |
| passes are not counted | 7 calls passed too often | scene passing, 33 of 59 |
| a stuck call reserves all its keys | 5 calls held up | scene outside, 110 of 110 |
| every second transaction ignores its waiters | 5 late yields | scene yielding, 110 of 110, together with the row above |
| priority and the count of three are ignored; any queue counts as stuck | 128 of 458 yields | 25 of 102 not allowed, and 21 not stuck |

## A second reading

- **The new rules hid rule 10.** A call behind an idle holder leaves its other keys alone, whatever the rule for ranges does. With awaited ranges made
  to confine nobody, the scene outside passed 65 times of 65. It now lets three long holders follow one another first, and fails 35 times of 35.
- **Tests of memory ran with the gates off, and missed a breach of rule 11.** Calls that went back outside after a long wait were charged for a whole
  reservation, unchecked: a peak of 11.95 MB under a limit of 8.39. With no memory for that, a call now stays inside.
- **A call yielded for its own grant in a second way**, once in 524 yields of the audit. It had been stuck, and was granted while its client was paused.
  The client asked again, but still remembered the obstacle.
- **Sixteen idle holders excused any wait of a first call**, and so did two calls for several keys of a sharded table, even if neither had waited.

## What they cannot see

- The passes of a call for several keys, which may leave some of them unreserved. The lock table's model has those.
- At a busy table a first call always has an excuse. Such calls do not count as evidence: in one run they were 49,485 of the 92,090 that were
  granted beside a range. Holders' calls and `TryLock` are judged there as before.
- A yield that loses the race with a grant counts toward the three, and no client sees it. So `check` demands a yield only of a first attempt with at most three calls.
- Within 8 s of a fault, any obstacle that was in the way may have been stuck behind a shard that was away.
