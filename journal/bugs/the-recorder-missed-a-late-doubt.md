# The recorder of histories missed a doubt that began late in a call

Ids: none (found later). State: fixed. The fault was the lab's.

**Found by** CI, in which `TestPromisesHoldUnderFaults` failed under the race detector.

**How it showed.** In three model-run repeats on a busy host, 2, 11 and 13 calls were said to have been passed over for 1.5 s. Those that were read had waited for 11 s, and were then aborted for their lease on shard 0.

**Cause.** The plan first delays one node. A transaction whose call there takes a second is mirrored. The plan then kills the owner of shard 0, where it has locks, and takes etcd away for ten seconds.
So the transaction is in doubt, and rule 17.7 makes its call wait. The checker allows that if the history shows the doubt.
But the recorder called `Err` only once, a second into the call, which was 0.1 to 0.5 s before the kill.

**Fix.** It calls `Err` every second, until that fails or the call returns. The checker is unchanged.

**Cost.** One event a second for each such call.

**Test.** `TestABystanderIsCheckedForADoubtThatBeginsLateInItsCall` in `lab/history/txn_test.go`.
