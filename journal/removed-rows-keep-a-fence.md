# Removed rows keep a fence

- **Problem.** [A stale increment was accepted](bugs/pgfence-accepts-a-stale-increment-of-a-replaced-row.md) by a row that had taken the place of another. An increment has read nothing, so something must outlive the old row.
- **Options.** An entry for each key for ever, one fence for many keys, or both in turn. The table below has the rest.
- **Choice.** Recent removals one by one, under their locks. Older ones are folded into a floor for each table and shard.
- **Deciding number.** 70,000 deletions left 70,003 rows with an entry for each key, and now leave under 32,768.
- **Status.** It stands. `pgfence/sql/removals.sql` has the rules.

*The code of what lost.* An entry for each key's text is in c4073806. The other options were rejected by argument.

## The options

| option | verdict |
| --- | --- |
| Leave the deleter's stamp in `rowlock_stamps` | The deleter could write a row that another has inserted. A stamp also belongs to one partition, and the new row may be in another. |
| Remove such a stamp at the commit if the row is then absent | It misses a holder that deletes and inserts in two transactions. |
| One highest fence for each table | Fences of different shards cannot be compared, so healthy increments would be refused for good. |
| One for each shard, or for each of some thousand hashes | Unrelated deletions would wait for each other's commits on that row, and could deadlock. |
| Entries that expire | A pause has no bound, so safety would rest on a clock. |
| The increment first reads which row it means | Every credit takes a second round trip, and must then check its lock again. |
| An entry for each key's text, for ever | It [leaked](bugs/pgfence-keeps-a-row-for-each-removed-key.md), [missed other spellings](bugs/pgfence-compares-removed-keys-as-text.md), and [failed 2% of serializable transactions](bugs/pgfence-refuses-some-valid-increments.md). |
| Recent entries by lock, and floors | Chosen. Folding only ever refuses more, so it is safe. A new grant is above its shard's floor, so a retry passes. |

## What the floors needed

**Long transactions.** One that locks early and increments after minutes would meet a higher floor at every attempt. So it first asks how far the folding has got, and then sees that it still trusts its locks.
No removal up to there can be of a later holder. The transaction's age decides only whether that is worth a round trip.
After a `RollbackTo` or an `Unlock` the client does not know cheaply whether a grant is still whole, so it claims nothing. Such a transaction has to lock the row again before a late increment.

**Folding at the commit.** In the midst of a transaction, the folder could wait for a user's row while that row's holder waits for an entry. A prepared transaction still keeps what it has folded locked until it is finished.

**The upgrade.** An entry of c4073806 has a key's text, from which no lock can be told. But it guards only against grants from before the upgrade, which is a full stop. The increments of earlier programs are now refused outright, so the old table is dropped.

## Wrong guesses

- A long transaction first asked for the number of the latest removal. That read the end of the index where all deletions write, and two serializable transactions with no row in common failed again. It now reads only the floors.
- The first test for SERIALIZABLE passed on the old code. A failure takes both searches before both deletions.

## Generations

The floors above [refused valid increments](bugs/pgfences-floors-refused-increments-at-every-attempt.md) in four ways, and their folds [collided with other work](bugs/pgfences-folds-collided-with-other-work.md) in three. None accepted a stale write. All options but the last were rejected by argument.

| option | verdict |
| --- | --- |
| No removals: each INSERT numbers its row from a sequence | A number cannot be compared with a fence, so every increment must first read the sequence while it holds its lock. A crash can set a sequence back, which would admit a stale write. It also needs a column or a trigger for every INSERT. |
| The row's `xmin` tells its age | A busy row's is always new, and a view has none. |
| Keep entries for some minutes | Space grows with the rate, and a longer batch is still refused. |
| Generations of 8,192 removals, folded only when older than every running transaction | Chosen. All seven cases pass on real processes. |

Nobody else writes to an old generation, so the fold need not wait for the commit, and its trigger is gone. What a running transaction holds back, VACUUM could not have freed either.
A long transaction now names the newest committed generation, and the client knows which grants an `Unlock` or a `RollbackTo` can have reached.
The age of a transaction has since been [replaced by a record of those that are running](bugs/several-slow-reads-can-make-an-increment-stale.md).
