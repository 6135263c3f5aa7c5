# Sightings on real processes that have no known cause

Ids: none (found later). State: open.

**Found by** model-run checks from outside.

**How it showed.** Each was seen once or a few times:

- [A `TryLock` was refused](../thin-grants-and-relays-checked-from-outside.md) behind a call that waited for a range elsewhere.
- Cycles stood for [2.1 s](../checked-from-outside-again.md) to [3.6 s](../standbys-checked-from-outside.md), amid successive faults or at a starved owner. One of 4.9 s has since been [traced and fixed](a-cycle-stood-while-a-member-was-cut-off-from-one-owner.md).
- Transactions were aborted [under a lease of 0.5 s](../checked-from-outside-again.md) with no fault, and [in rolling restarts](../the-peak-day.md).
- Under TLS on two cores, cutting off four relays aborted 41 to 54 of 120 holders. On four cores it aborted none.
- On full cores, [calls yielded to a shard that "does not answer"](../recovery-checked-from-outside.md), once after 0.4 ms, though no node had a fault.
- [A call waited for 0.83 s](../ci-in-lanes.md) with nothing in its way.

**Cause.** Not traced.

**Attempts.** The `TryLock` was sought on three real nodes, and did not repeat. 150 callers at a time each waited for a coarsened range, for a key outside it that another shared, and for a free key.
A third client tried the free key, the shared one, and that one again as soon as its release was confirmed. None was refused in 113,842 scenes. Ranges that were asked for, and faults, were not part of that.
Its record is gone, and allowed two causes: rule 4.6, or [a call that had stepped aside 16 times](a-call-behind-ranges-held-up-keys-outside-them.md), which has been fixed.

**Test.** None yet.

**More, around 300797dc.** `rowlock-lab chaos audit --nodes 3 --rate 500 --api --kinds pause-long-lease,past-lease` failed on busy cores, with yields that had no reason, and a displaced prepared `Release` that took 14 s.
First calls that waited for up to 0.5 s for free keys have been [traced and fixed](a-handful-was-kept-outside-after-a-jam.md). The wait of 0.83 s may have been the same.
Two tests [lost a lease in one run](../stalls-in-tests-that-allow-no-abort.md#stalls-under-the-race-detector) under the race detector.

**In CI at cdfc2c1b, under the race detector and beside six other lanes.** `TestASilentClientLosesJustTheLocksThatAHolderWaitsFor` once granted a newcomer the lock of a silent client. By the code, a newcomer's wait counts once its own client has been quiet for a moment. 200 more runs without the detector passed.
`TestATransactionMayHaveOnlySoManyCallsWaiting` once lost its lease as 65,536 calls returned together, in the process that is also its node. Neither is traced. Both are unchanged, and their lane now runs by itself.

**Leads from model-run readings.** [Those of wrong answers have been followed up](../weakened-rules-read-again.md#the-leads). These two can only cost time or a transaction, and were not tried:

- Java does not count part of a long answer as a sign of life, as TypeScript does.
- A node that has never passed a stream on has no addresses to fall back on while etcd is away.

**From model-run tests of de84848f and 2f8b2c89.** No fix was tried for these.

- A `Prepare` whose other shards' leases end in a break of 2 s is aborted, but its home keeps its keys for 10 s after the `Release`. That repeats. Rule 27.8 allows it of a client that has gone. `lose` does not set `frees`, as `condemned` does.
- `Prepare` aborted four transactions that held nothing in the lost home of their name, which had no standby for want of memory. `takePrepared` seems to count an empty home as holding.
- `rowlock locks` once listed nothing, without INCOMPLETE, while etcd started afresh.

**In CI just after 432fcf41, under the race detector and beside a sweep on 24 cores.** `TestASilentClientLosesJustTheLocksThatAHolderWaitsFor` failed again, and so did `TestACycleThatATimeoutHasOpenedHasNoVictim`. Both are unchanged.

**In a model-run `chaos audit --api --crowds` of 337d7d4d, on a busy machine.** A call of the public API got `ErrLimit` in a sharded table whose limit was 8. Its transaction had named 7 distinct keys there, 8 with a repeat, and no range. Three of its calls were out at once, and a killed node had come back a second before.
The history did not keep the error's text, as it does now, so it may have been for memory. [A reading found no other cause](../weakened-rules-read-again.md#the-errlimit-of-seven-keys). Eleven more runs, which did log that text, did not repeat it. Nor did [250,000 such calls](../ranges-and-the-default-checked-from-outside.md) of the Go client and of shared transactions, through twelve faults.

**In CI at 4db64bc0, under the race detector.** `TestTheBooksBalanceThroughAPowerCutAtEachStepOfACommit` failed once, and is unchanged. The books balanced in every account. But the test also demands that recovery has committed a prepared part, and none was counted.
By reading, the trap may have sprung at a transfer's part that the new process was finishing, and not in the settlement. Or a part was committed just as its database was killed. Neither is shown.
