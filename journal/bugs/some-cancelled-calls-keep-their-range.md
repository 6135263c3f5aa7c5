# Some cancelled calls fail, and keep their coarsened range

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** At its budget, a transaction's `lock` on the stream was cancelled, and an `unlock` in another table or a `prepare` followed at once. The call was answered as cancelled, and its range stayed.
A `LockAvailable` of 3,000 keys whose deadline passed in its first round also kept that round's range.

**Cause.** The gateway abandons all of a transaction's cancelled calls before those two commands, without the owner's answer. And a `LockAvailable` that needs more rounds fails, whatever the first has done.

**Attempts.** The plain cases of both are fixed: a cancelled call now waits for the answer that is out. These are what a second check found to be left.

**Test.** None yet.
