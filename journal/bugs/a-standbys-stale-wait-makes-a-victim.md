# A wait that its owner knew to be withdrawn makes a victim after a failover

Ids: none (found later). State: fixed.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it shows.** An owner is cut off from its standby, and hears a mirrored transaction withdraw its call. The call returns. The owner then dies, and that client pauses for a second. Another transaction asks for one of its keys, and is the victim of a cycle whose waits never stood together.

**Cause.** [The standby kept a mirrored transaction's waits](../lost-waits.md), so that a failover hid no cycle. It could not know whether it had missed a withdrawal. Rule 13.2 said so, but the approved rule ends a wait when its owner hears.

**First attempt.** A client told the owners of its locks which calls had ended. That left a healthy victim if client and owner both failed before passing a withdrawal on, where [no protocol can know](../lost-waits.md#what-no-protocol-can-do).

**Fix.** A standby gets no waits, and the word of ended calls is gone too. [A silent client loses the locks that could be on a cycle](../silent-clients.md), so nobody needs to know whether it still waits.

**Cost.** The silent client's transaction can get `ErrAborted` before its lease has ended.

**Test.** `TestAMirroredWaitWhoseWithdrawalItsOwnerHasHeardMakesNoVictim` in `lab/sim/world`.
