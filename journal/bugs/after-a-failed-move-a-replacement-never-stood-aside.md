# After a failed move, a replacement whose client did not answer never stood aside

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seeds 6070030898 and 8070050554 a call waited in a table where no holder was in its way. It queued behind [a replacement that waited for its own client's answer](a-replacement-whose-way-is-clear-waits-for-its-client.md), and that client was dead or cut off.
Such a replacement should give up its reservation after 0.1 s. These kept it, and would have until their client answered or its lease ended. Seeds 7055500033 and 7062000029 failed in the same way after moves, and pass with this fix alone.

**Cause.** The 0.1 s ran out while the shard was frozen for a move, and `noteLateAnswers` in `owner/question.go` dropped the question, since a next owner asks afresh. The move failed, and the same lock table served again with the question open and no timer.

**Fix.** The question of a shard that is not being served stays in the list, and is looked at again every 0.1 s until the shard is served or dropped.

**Cost.** None.

**Test.** `TestNorDoesItAfterAMoveHasFailed` in `lab/sim/world/withdraw_test.go`.
