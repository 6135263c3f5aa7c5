# A wait that its owner knew to be withdrawn makes a victim after a failover

Ids: none (found later). State: open in part.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it shows.** An owner is cut off from its standby, and hears a mirrored transaction withdraw its call. The call returns. The owner then dies, and that client pauses for a second. Another transaction asks for one of its keys, and is the victim of a cycle whose waits never stood together.

**Cause.** [The standby keeps a mirrored transaction's waits](../lost-waits.md), so that a failover hides no cycle. It cannot know whether it has missed a withdrawal. Rule 13.2 said so, but the approved rule ends a wait when its owner hears.

**Fix.** A client tells the owners of its locks which calls have ended, and no cycle leads from there through such a call. If it reaches none of them either, [no protocol can know](../lost-waits.md#what-no-protocol-can-do).

**Cost.** Five bytes in a `PROGRESS`. A waiting call that fails sends one to each shard where its transaction holds locks, as most already did.

**Test.** `TestAMirroredWaitWhoseWithdrawalItsOwnerHasHeardMakesNoVictim` in `lab/sim/world`.

**Still open.** A healthy transaction can be the victim if client and owner both fail before passing a withdrawal on. That is a limit only while a silent client keeps its whole lease. No fix has been tried yet.
