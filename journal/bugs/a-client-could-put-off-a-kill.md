# A client could put off an operator's kill for ever

Ids: d2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Once a second a hostile client said that it knew of the kill, and then had the transaction lock a key in another shard of the same owner. It kept all its locks. And a client that answered at the last moment kept them for 6 s, where the command promises 5.

**Cause.** Each new record of a killed transaction starts the killing afresh, because its client may not have known of those locks when it answered. That also moved the time at which the old records were to go.

**Fix.** The records that are there when the client says that it knows keep their time. Only new ones wait afresh. That time is at most 5 s after the kill, and is kept exactly, not at the next round.

**Cost.** A client that hears of a kill in its fourth second has 0.9 s to undo its work, where it had 2 s. A client can still take new locks under the same id, as it can under any other.

**Test.** `TestAKillCannotBePutOff` and `TestAKillIsNotPutOffByALateAnswer` in `internal/core/owner/kill_test.go`.
