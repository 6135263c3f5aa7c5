# `rowlock kill` missed a name that looks like an id

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `rowlock kill 0123456789abcdef-1` said that no node knew it, while a transaction that was prepared under that name blocked others.

**Cause.** The text was tried as a name only if it was no id.

**Fix.** It is also tried as a name once every shard has said that it has no such id. If both exist, the id wins.

**Cost.** A kill of an id that has ended asks every node once more, and fails if one is silent.

**Test.** `TestPreparedTransactionsOutliveTheShellAndAreListedAndKilledByName` in `cmd/rowlock`.
