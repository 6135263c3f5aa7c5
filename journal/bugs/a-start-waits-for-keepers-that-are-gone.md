# A full start waits for keepers that it should have forgotten

Ids: none (found later). State: fixed for a new address. After `recover --stopped` the wait must stay.

**Found by** a model-run check from outside.

**How it showed.** A keeper restarted with its folder at another address. The next full start waited for the old address, and the advised `give-up NAME` failed as ambiguous. After `recover --stopped`, the next full start waited for the same nodes again.

**Cause.** Absent keepers are listed by address alone, and an unforced recovery leaves that list as it is. Both came with [the fix for keepers that had left](copies-do-not-wait-for-a-keeper-that-had-left.md).

**Fix.** No two members have one name. So a keeper whose name is in use at another address leaves the list at once, and is forgotten once the record has the new address. Any later copy of a folder then waits for that node where it is now.
The list follows changes of names, or a renamed keeper could be taken for one that has moved. Where two keepers still have one name, `rowlock status` gives the address in its advice.

One of only three keepers must still be given up, since a name does not show that the folder is the same. So must a node that is named by its address.

**Why a recovery may not forget.** In a recovery that is not forced, `--stopped` promises only that a node is not running just then. Its folder stays good, and it may return.
Suppose that it is forgotten, and the other folders are copied. It returns, becomes a keeper again, and saves a setting. After a power loss the others start on their copies, and lose that setting, which is [the bug](copies-do-not-wait-for-a-keeper-that-had-left.md) that the absent keepers have mended.
They cannot tell this from a history in which it never returned. So a start without an operator gives way. The recovery now says that `rowlock give-up` ends the wait.

**Cost.** A change of a keeper's name is now a change of the list.

**Test.** `TestAFullStartDoesNotWaitAtAKeepersFormerAddress` in `internal/node`. `TestAKeeperAtANewAddressIsAwaitedOnlyThere` and `TestAKeeperIsListedUnderItsPresentName` in `internal/cluster/membership`.
