# A LockAll can lose the room that it kept, and leave its range

Ids: none (found later). State: ended by a changed rule.

**Found by** a model-run reading of the fixes for [false refusals](../undecided-calls.md).

**How it shows.** A `LockAll` that has coarsened in one table gets a true `ErrLimit` for another, and its range stays, against rule 9.4. There are two ways.

1. Its shared keys fit only inside a range that reaches the key of a later call, and that call is rolled back while the `LockAll` waits.
2. A limit of over 10,000 is lowered while it waits, and that table's shard also changes owners. Or the exact limit of a whole table is lowered whose budget was 1. These are known only from reading.

**Cause.** The first is new. Such a call used to be refused before it coarsened, falsely, and with no need of a rollback. That was worse, so the fix stays.
In the second, the new owner [does not believe the limit that the call carries](a-lockall-that-has-waited-can-pass-a-limit-and-keep-its-range.md). Under a budget of 1 it is given none, since that also stands for room for a second range.

**Fix, for the first way in one table.** A part that only the second count has admitted coarsens before the others (`phase` in `internal/core/holder/part.go`). If it is refused, there is no range yet.

**Cost.** One more round trip for such a call. It also waits in another order than other calls that coarsen, so two of them can deadlock, as rule 2.6 allows.

**Still open.** With two such tables, one range is final while the other can be refused. That was run with the fix, and no order helps. The second way is untouched.

**Other options,** on paper. To wait until it is decided never ends, since a rollback can come at any time. To hold the rollback back would let a later call rely on a range that it then takes away.
To believe any limit would let a faulty client build a holding whose steps stop its shard. A full fix is to reserve all replacements, and then commit them together.

**Tests.** `TestALockAllThatFittedOnlyByAKeyThatIsRolledBackLeavesNoRange` in `lab/sim/world`. `TestALockAllThatFittedInTwoTablesOnlyByKeysThatAreRolledBackLeavesNoRange` is marked as expected to fail.

**Now.** [Rule 9.4 has changed](../each-owner-judges-its-part.md): a refused `LockAll` may leave a range. The tests above are gone with the kept room.
