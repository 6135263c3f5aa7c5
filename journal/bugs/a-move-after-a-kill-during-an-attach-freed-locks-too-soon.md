# A move after a kill during an `Attach` freed locks before the earlier client's `HeldUntil`

Ids: none (found later). State: fixed.

**Found by** the simulator, once in 58,000 seeds that were rich in faults.

**How it showed.** A prepared transaction was attached, killed and released, and its shard moved, all within 130 ms. Its lock went 0.45 s later, before the time that `HeldUntil` had given its first client. That is against rule 15.4.

**Cause.** [The earlier fix](a-kill-during-an-attach-freed-locks-too-soon.md) dated the session's last request in the future. A move tells how long a client has been silent, and that cannot be negative. So the next owner reaped the branch after the shortest lease.

**Fix.** No victim that has been prepared is reaped before its deadline, which a move does carry.

**Test.** `TestAMoveAfterAKillDuringAnAttachFreesNothingBeforeTheEarlierClientsHeldUntil` in `lab/sim/world`.
