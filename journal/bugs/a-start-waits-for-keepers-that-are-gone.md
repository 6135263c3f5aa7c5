# A full start waits for keepers that it should have forgotten

Ids: none (found later). State: open for a new address. After `recover --stopped` the wait must stay.

**Found by** a model-run check from outside.

**How it showed.** A keeper restarted with its folder at another address. The next full start waited for the old address, and the advised `give-up NAME` failed as ambiguous. After `recover --stopped`, the next full start waited for the same nodes again.

**Cause.** Absent keepers are listed by address alone, and an unforced recovery leaves that list as it is. Both came with [the fix for keepers that had left](copies-do-not-wait-for-a-keeper-that-had-left.md).

**What is mended.** The list follows changes of names. Where two keepers have one name, `rowlock status` gives the address in its advice, and `rowlock give-up` with that address ends the wait.

**A fix that was taken back.** A keeper whose name was in use at another address left the list at once, and was forgotten. But a name does not show that the folder is the same.
A later model-run check from outside started n4 as `n5` by mistake while n5 was down, and copied four folders then. On those copies the four later started without n5, lost a setting and lowered fences, in two runs of two.
That is worse than a wait.

**A second attempt, which was not kept.** Each folder noted its first address. A fit node at another address reported that, and the steward forgot the silent keeper there.
The marked test then passed in three runs of three. But a node was also started on a copy of n4's folder while n4 was down, and n4 then returned and saved a setting.
After a power loss, old folders served without n4, and without that setting, in three runs of three. Without the attempt they wait for n4, and lose nothing.

**Why no fix is safe.** Take two histories in which n4 stops, and a node starts elsewhere on the same bytes. In the first the folder was moved. In the second it was copied, as when a machine that seems dead is rebuilt from a snapshot.
An id in the folder is copied with it, so no node can tell which. In the first history the cluster now stops, and should start without the old address.
In the second, the other folders are copied at that moment. Then n4 returns and saves a setting, and after a power loss the others start on their copies before it does.
They have the same folders, and get the same messages, in both. So they either wait in the first, or lose a setting in the second, though n4's folder is good and nobody has given it up.
To bar n4 from being a keeper again would lose the same setting. Only an operator knows that the folder has left its old address, and `rowlock give-up` says just that.
The argument needs a copied folder, which the manual forbids. But so does every loss that the wait for absent keepers prevents.

**A second model's reading of that.** It holds for any fix that forgets n4 and lets it become a keeper again. It does not rule out barring n4 for good: every keeper's folder is then old in the second history, and that loss is a stated limit.
But the cluster would then give a keeper up without an operator, and the wait is the safer choice. So it stays, and stays listed.

**Why a recovery may not forget.** In a recovery that is not forced, `--stopped` promises only that a node is not running just then. Its folder stays good, and it may return.
Suppose that it is forgotten, and the other folders are copied. It returns, becomes a keeper again, and saves a setting. After a power loss the others start on their copies, and lose that setting, which is [the bug](copies-do-not-wait-for-a-keeper-that-had-left.md) that the absent keepers have mended.
They cannot tell this from a history in which it never returned. So a start without an operator gives way. The recovery now says that `rowlock give-up` ends the wait.

**A second model's reading.** The argument holds. The copies and the messages are the same in both histories, nobody was given up, and one good folder must then be enough. Saved settings and rising fences rank above a start without an operator.
It reaches only a recovery that is not forced, and only while `--stopped` lets the node return. It does not excuse the wait at a former address.

**Cost.** A change of a keeper's name is a change of the list.

**Test.** `TestAFullStartDoesNotWaitAtAKeepersFormerAddress` in `internal/node` is marked as expected to fail. `TestCopiesWaitForAKeeperWhoseFolderWasCopiedToAnotherAddress` there fails with the second attempt.
In `internal/cluster/membership`, `TestAKeeperIsAwaitedThoughAnotherNodeHasItsName` fails with the fix that was taken back, and `TestAKeeperIsListedUnderItsPresentName` covers the names.
