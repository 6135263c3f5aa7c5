# A writer's `LockAll` can be passed more than 64 times for each call ahead

Ids: none (found later). State: fixed.

**Found by** the simulator, while [the commoner case](readers-of-two-tables-passed-writers.md) was being fixed.

**How it showed.** 13 writers and 3 readers each made one `LockAll`, for a row of their own in one table and the same 30 keys of two sharded tables. The readers held them for 130 ms.
A writer waited for 61 s, and for 1,282 grants to readers, where 64 for each writer are 832.

**Cause.** Each call has its first part, so all go first at the others, as holders do. By reading, passes are counted for each part. A writer that has got one gives it back
when it finds a long holder at the next, and that count begins again. It does so for three long waits and 16 deep ones at most.

**Fix.** Not tried. An owner could tell the client that a part is overdue, and the client could say so in all that the call asks afterwards.

**Cost.** None yet.

**Test.** `TestAWriterIsPassedOnly64TimesForEachCallAheadThoughItsLockAllBeginsWithARowOfItsOwn` in `lab/sim/world/fair_test.go`. Another fix gave its first seed a course that passes, so it now tries eight.

**In the third core.** Queues go by the age of calls, and a call's own parts do not make it go first. `TestAWriterIsPassedOnly64TimesForEachCallAheadThoughItsLockAllBeginsWithARowOfItsOwn` passes on its eight seeds.
