# A LockAll can lose the room that it kept, and leave its range

Ids: none (found later). State: open.

**Found by** a model-run reading of the fixes for [false refusals](../undecided-calls.md).

**How it shows.** A `LockAll` that has coarsened in one table gets a true `ErrLimit` for another, and its range stays, against rule 9.4. There are two ways.

1. Its shared keys fit only inside a range that reaches the key of a later call, and that call is rolled back while the `LockAll` waits.
2. A limit of over 10,000 is lowered while it waits, and that table's shard also changes owners. Or the exact limit of a whole table is lowered whose budget was 1. These are known only from reading.

**Cause.** The first is new. Such a call used to be refused before it coarsened, falsely, and with no need of a rollback. That was worse, so the fix stays.
In the second, the new owner [does not believe the limit that the call carries](a-lockall-that-has-waited-can-pass-a-limit-and-keep-its-range.md). Under a budget of 1 it is given none, since that also stands for room for a second range.

**Attempts,** all on paper. To wait until it is decided never ends, since a rollback can come at any time. To coarsen that table first helps only if there is just one such table, and breaks the fixed order of parts.
To believe any limit would let a faulty client build a holding whose steps stop its shard. A full fix is to reserve all replacements, and then commit them together.

**Test.** `TestALockAllThatFittedOnlyByAKeyThatIsRolledBackLeavesNoRange` in `lab/sim/world` is marked.
