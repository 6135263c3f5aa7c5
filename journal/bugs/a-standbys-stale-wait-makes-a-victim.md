# A wait that its owner knew to be withdrawn makes a victim after a failover

Ids: none (found later). State: open.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it shows.** An owner is cut off from its standby, and hears a mirrored transaction withdraw its call. The call returns. The owner then dies, and that client pauses for a second. Another transaction asks for one of its keys, and is the victim of a cycle whose waits never stood together.

**Cause.** [The standby keeps a mirrored transaction's waits](../lost-waits.md), so that a failover hides no cycle. It cannot know whether it has missed a withdrawal. Rule 13.2 says so, but the approved rule ends a wait when its owner hears.

**What a fix needs.** None was tried. To forget such waits would trade this for cycles of over 2 s.

**Test.** `TestAMirroredWaitWhoseWithdrawalItsOwnerHasHeardMakesNoVictim` in `lab/sim/world`.
