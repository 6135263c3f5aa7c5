# An owner that was cut off blamed its clients

Ids: none (found later). State: fixed. No release had it.

**Found by** [a model-run check from outside](../the-final-check-from-outside.md), in `cuts` and `leases` at d443f8db.

**How it showed.** Under a long lease, an owner was cut off for 1.7 or 2.8 s and kept its shards. Nine durable transactions that others waited for were aborted, since their clients were "silent". Each was told so.

**Cause.** Since 90338246, a request from any one client showed that the owner was within reach, for as long as its lease lasted. One client did still reach it, as that of its own public API always can. So the cut counted against all the others.

**Fix.** A request shows that only for 0.5 s after the owner's last renewal (c88af58d). That is the default lease, so [what 90338246 gained](../warning-the-standby.md) stays.

**What is left.** An owner that one client still reaches can count those 0.5 s against the others. Their awaited locks can then go about half a second after its return, and not a whole one, as the last sentence of rule 26.4 allows.

**Test.** `TestAnOwnerThatIsCutOffBlamesNobodyThoughOneClientStillReachesIt`.
