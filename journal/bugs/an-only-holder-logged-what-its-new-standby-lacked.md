# An only holder logged a branch that its new standby lacked

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 600,000 seeds.

**How it showed.** `Attach` succeeded for a transaction that had lost its locks, and whose `Prepare` had failed with `ErrAborted`.

**Cause.** A shard's only holder had named a standby, and had not heard that the write succeeded. So it went by its old mark, and put a new `Prepare` on its disk at once. The stream to the standby was stalled, and nothing was answered.
The holder failed, and the standby opened the shard without the branch. The standby failed too, before a mark named its own log. The first disk then brought the branch back, though others could have had its keys meanwhile.

**Fix.** A branch enters a log only once every candidate that may have been named has it. That was the rule already where there are two holders.

**Cost.** While an only holder is naming a standby, a `Prepare` waits for that node and then for the disk, and not for both at once.

**Test.** `TestAnOnlyHoldersDiskGetsNoBranchThatItsNewStandbyLacks` in `lab/sim/world`.
