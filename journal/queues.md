# Queues: nobody starves, and a range blocks nothing outside itself

- **Problem.** A call must reserve its keys or starve, but one that waits behind a settlement must not hold up those who want its other keys.
- **Options.** No reservations; reserve everything; reserve nothing while a range blocks the call; or reserve only inside that range.
- **Choice.** The last.
- **Deciding number.** None: the first three break the contract. Handing on a hot key takes 7.6 µs with 10 waiting, and 8.3 µs with 10,000.
- **Status.** It stands. [backlogs](backlogs.md) and [gates](gates.md) amend who goes first.

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

Two promises pull apart. A call for many keys must reserve them, or hot keys starve it (rule 4). But a call that wants one
key inside a settlement's range waits for minutes, and if it reserved its other keys, all who want those would wait too, and then all who
queue behind them. The range would become a table lock by contagion (rule 10).

## Options

1. *No reservations.* Starves writers among readers, and any range under traffic.
2. *Reserve everything.* The contagion above.
3. *A call that a range blocks reserves nothing.* Simple, but a stream of shared ranges starves a writer inside them.
4. *It reserves only inside the range*, and keeps its age for when the range goes. Chosen.

The first three break the contract, so they were not built. The rules and the proof are in `internal/core/locktable/doc.go`.

The contract leaves one starvation, and so do we: a call that always has some other range in its way, such as a wide range under a stream
of narrow ones, reserves only inside each in turn.

## Keeping it linear

A waiting call is parked on one cause, and looked at only when that changes. The cause is the *nearest* call ahead, not the holder, so a
hand-over wakes one call. A range that widens needs only its new flanks, and takes over the old range's waiters without waking them.

    go test ./internal/core/locktable -run xxx -bench 'HandOver|Crowd|Blockers' -cpu 2

Single runs on a heavily loaded VM:

| | |
| --- | --- |
| hand a hot key on and queue another call, with 10 and 10,000 waiting | 7.6 and 8.3 µs |
| the same for a hot range | 10 and 15 µs |
| a settlement's step while 50,000 calls wait in its range | p50 7 µs, p99 61 µs |
| listing the blockers of those 50,000 | p50 0.13 ms, p99 1.3 ms |
| granting them all (16 keys each) after the release | 0.63 s, in slices of p50 47 µs, p99 0.39 ms |
| listing blockers at its worst: 5,000 waiting among 20,000 holders | 7 to 9 ms; 2.0 to 5.2 ms in three runs on a quieter one |

## What went wrong

- A hot range took 2.5 ms a hand-over with 10,000 waiting. Each grant searched the whole queue for calls to confine, and all were confined
  already. The table now counts those.
- Granting the 50,000 first took 2.7 s, nearly all of it in the trees. Held keys now go to a hash table, and the waiters' old entries are
  taken out after the last grant.
- The naive model found a call that had passed an awaited range, because that range waited behind another call of its own transaction,
  and that went on reserving outside the range after this other call was withdrawn. It is rare: one run of 20,000 random histories missed it.
- To see whether the model can fail, we removed eight wake-ups and stamps, one at a time. It caught seven in a default run. The eighth,
  an awaited range that grows over a waiting call, now has a script.
