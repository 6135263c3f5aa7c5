# A silent standby kept transactions that were not mirrored in the lobby

Ids: none (found later). State: fixed.

**Found by** a model that read the code for ways to break it, beside [a like bug](transactions-in-doubt-filled-a-healthy-shards-window.md). No release had it, and it was shown only with a scripted owner.

**How it showed.** A thousand `TryLock` or `LockAll` calls of mirrored transactions waited for a standby. No other transaction of that client could then begin in their shard, against rule 26.7.

**Cause.** A request leaves the window once its owner has read it and not answered. That was done only for those that may wait for a lock.

**Fix.** It is done for a mirrored transaction's tries too.

**Test.** `TestCallsThatWaitForAStandbyKeepNobodyInTheLobby` in `internal/core/holder/window_test.go`.
