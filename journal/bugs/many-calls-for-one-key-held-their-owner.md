# Thousands of one transaction's calls for one key held their owner for so long that leases ran out

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `TestATransactionMayHaveOnlySoManyCallsWaiting` failed every time under the race detector. When the key that 65,536 calls waited for was released, the node stopped answering, and a bystander lost its lock.

**Cause.** [Revocable grants](a-failed-call-keeps-its-keys.md) caused it. Such a grant satisfies no other call, so each of those calls got a record of the key until its client had answered.
Each of those grants went through all the records and all the waiters. Before, only the first call was granted anything.

**Fix.** While a transaction has 64 calls unsettled, a grant is final if another revocable grant already has one of its keys. It then satisfies all the calls that follow.
To allow 64 records of a key was tried first, and was still too slow, since each grant also goes through the waiters.

Ranges had the same fault: 8,000 calls for one range took 6 s to grant, and a snapshot of them seconds more. A range is now final in the same case, going by its first key.
The first form of this fix also made a `LockAvailable` final, which could then hold a key that it did not return if it was sent again. That call is now exempt.

**Cost.** Such a grant could not be taken back. [Counted claims](a-failed-call-in-a-burst-keeps-its-keys.md) have since taken the place of this fix. Their first form brought the failure back on a loaded machine: each grant again searched the whole queue, and under the race detector the node was held for up to 4 s. A grant now searches no queue for a key that a counted claim holds (`beyondCounted`).

**Test.** That one, unchanged, and `TestManyCallsForOneKeyLeaveFewRecordsOfIt`, `TestManyCallsForOneRangeLeaveFewRecordsOfIt` and `TestALockAvailableAmongManyCallsStillShowsWhatItPicked` in `internal/core/locktable/revocable_test.go`.
