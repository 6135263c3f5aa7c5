# An heir storms the coordinators while it waits for the old lease to end

Ids: none (found later). State: fixed.

**Found by** a model-run profile of `rowlock bench rough-night`, cut into slices of 20 ms.

**How it showed.** For the last 80 ms of every failover, each heir asked for its lease up to 14,000 times a second. With four nodes that took about two cores, just when the pile was largest.

**Cause.** A coordinator's reply says when to ask again. That woke the renewer so that it could set its timer, but it asked at once, and got the same reply.

**Fix.** It waits until the request is due. A new claim or a new link still makes it ask at once.

**Cost.** None was seen: the slowest transactions of a failover took no longer.

**Test.** `TestANodeThatIsToldWhenToAskAgainWaitsUntilThen`.
