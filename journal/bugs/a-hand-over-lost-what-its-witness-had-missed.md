# A hand-over lost what its witness had missed

Ids: none (found later). State: fixed, before any release had hand-overs.

**Found by** [the model-run review](../changed-tests-reviewed.md) of [the proof](../a-restart-beside-a-dead-minority.md). The simulator's 1,500 hand-overs had not met it.

**How it showed.** B and C saved a setting and new epochs while A was cut off. C fell silent, and B got SIGTERM, reached A, and handed over. B came back with an old folder.
A and B then started a group without the setting, and with epochs that had been used, so fences could fall.

**Cause.** The proof needs one party that has all that was saved. That can be the one that leaves. Its survey only reads, and its request carried no record.

**Fix.** A witness saves the record of the one that leaves, in the write that saves its promise.

**A second gap.** A node gave up its standing as a survivor only if it was idle when the read before a rejoin returned. If it had accepted a plan during that read, it could remove its voter and still count.
Two silent members might then have been a quorum beside a new group. It now gives that up in both phases.

**Tests.** `TestAHandoverKeepsWhatItsWitnessHadMissed` and `TestASurvivorMustBeSureThatItsAddressHasAVoter` in `internal/cluster/membership/survivors_test.go`.
The simulator [now finds both](../eased-tests-and-checkers.md#the-membership-simulator) if they are planted.
