# An owner kept many times the memory that it charged

Ids: t6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With 16 MiB of lock memory, a client could make an owner keep 130 MiB of live heap by locking two keys of 1 KiB and rolling back, again and again. Three other patterns kept 42 to 55 MiB: bursts of transactions that were over, parts that had been given back, and big calls of long keys that were left unfinished.

**Cause.** A holding's bounds kept their two keys after the claims had gone. A client's map of records, and a transaction's lists, never shrank. The ends of a call's folded ranges were not charged. The owner's record of a transaction was charged at about half its size.

**Fix.** Bounds are cleared when a holding is empty, and charged once it has lost keys. The map is made anew when it is seven eighths empty, and a transaction's lists of parts, calls and claims when they are three quarters empty. A call is charged for the ends of its ranges, and a record for its size. Two small things are still uncharged: a transaction's label, of at most 128 bytes, and a long key that stays as a separator in the key tree after it has been freed, of which there is at most one for each charged leaf of a kilobyte.

**Cost.** A transaction is charged 184 bytes more in each shard. A list that shrinks and grows again is allocated again.

**Test.** `TestWhatAnOwnerKeepsIsCharged` in `internal/core/owner/memory_test.go`.
