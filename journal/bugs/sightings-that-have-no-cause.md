# Sightings on real processes that have no known cause

Ids: none (found later). State: open.

**Found by** model-run checks from outside.

**How it showed.** Each was seen once or a few times:

- [A `TryLock` was refused](../thin-grants-and-relays-checked-from-outside.md) behind a call that waited for a range elsewhere.
- Cycles stood for [2.1 s](../checked-from-outside-again.md) to [3.6 s](../standbys-checked-from-outside.md), amid successive faults or at a starved owner. One of 4.9 s has since been [traced and fixed](a-cycle-stood-while-a-member-was-cut-off-from-one-owner.md).
- Transactions were aborted [under a lease of 0.5 s](../checked-from-outside-again.md) with no fault, and [in rolling restarts](../the-peak-day.md).
- Under TLS on two cores, cutting off four relays aborted 41 to 54 of 120 holders. On four cores it aborted none.
- [A call waited for 0.83 s](../ci-in-lanes.md) with nothing in its way.

**Cause.** Not traced.

**Attempts.** None yet.

**Test.** None yet.

**More, around 300797dc.** `rowlock-lab chaos audit --nodes 3 --rate 500 --api --kinds pause-long-lease,past-lease` failed on busy cores, with yields that had no reason, and a displaced prepared `Release` that took 14 s.
`TestPromisesHoldUnderFaults` failed once on three starved cores, with first calls that waited for up to 0.5 s for free keys.

**Leads from model-run readings, not reproduced.** pgfence's `Install` takes over any column that is named `fence`, so writes would overwrite a user's own. A connection's cached layout could miss that `search_path` now leads to a partitioned table.
An `Attach` that is cut short by `Close` may say `ErrAborted` of a whole transaction, and one that meets a full owner says `ErrLimit` after it has aborted the earlier client. A backup whose line ends were changed is read without its checksum.
