# A waiting call is passed after a break or a move

Ids: none (found later). State: open in part.

**Found by** a model-run check from outside.

**How it showed.** After a drain, a reset or a failover, 200 later readers were granted ahead of a waiting upgrade, against rules 4.2 and 4.3.

**Cause.** `RESUME` withdrew a branch's waits, and their repeats came a round trip later. No wait outlives its epoch, so a next owner serves whoever reaches it first.

**Fix, for a break.** A wait that reserves something now stays until it is repeated or undone. It could always be granted during the break, so clients already did one or the other, and ignored an answer with its earlier id. `Attach` still withdraws all waits.

**Cost.** A key can be granted to a call whose repeat has yet to come, and stand idle until then. None was measured.

**Still open.** A call in the tail of a queue, or outside a gate, is still withdrawn, and can be passed if its turn comes before its repeat. A repeat of several frames reserves nothing until its last has come, and a repeat's count of passes begins anew.
Nothing has changed for a move or a failover.

**Attempts.** The waits in tails and outside gates were kept too. `TestABreakInAFloodLosesNothing`, in which 5,000 waiters reconnect at once, then had 4 to 18 calls fail with `ErrUnavailable` in each of nine model-run variations, against none before and none with the fix as it stands. Why was not traced.

For a move, clients held their first calls back for 0.3 s after they had found the next owner, so that holders' repeats came first. The marked test passed in a model-run simulation.
But every move then delays every new transaction by that much, a client that is slower is still passed, and nothing orders two holders or two first calls. `TestAKillTakesNoLongerThoughItsShardMoves` and `TestALongWaitHoldsUpNobodyOnItsOtherKeysJustAfterAMove` failed, so it was not kept.

Two other ways were only weighed. To carry the waits would bring back [the copies that made false victims](../silent-clients.md), unless they had no edges, and does nothing for a failover. To grant nothing until every client has resumed would stop the shard for up to a second for one paused client.

**Tests.** `TestAnUpgradeKeepsItsPlaceThroughABreakOfItsConnection` in `lab/sim/world`, and `TestResumeKeepsLocksAndWaitsUntilTheyAreUndone` in `internal/core/owner`, which replaces a test that required the withdrawal.
`TestAnUpgradeKeepsItsPlaceThroughAMove` is marked as expected to fail.
