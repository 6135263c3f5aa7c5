# A refused `TRY` hid its cycle for a round trip or more

Ids: none (found later). State: fixed.

**Found by** the simulator. It was the commonest cause of a late cycle with only one fault.

**How it showed.** A call of several parts closed a cycle, which stood for up to 3.4 s. Its client was 0.3 to 0.7 s away, or its transaction was mirrored beside a standby that could not be replaced.

**Cause.** Under the default lease a refused `TRY` left nothing at its owner. The edge came only with the client's next request, after the answer, a turn for credit and the way back. Each further round of tries took it away again.

**Fix.** A refused `TRY` of a transaction that holds other locks stays as a shadow, if the call is 0.1 s old, far or mirrored. It did so already under a longer lease. `wire.Request.LeavesShadow` is the one rule for both ends.

**Not chosen.** A refusal could overtake the answers that wait for a standby. But a repeated request replaces what its call had, and a promotion could bring that back after the call had failed.

**Cost.** Such a refusal is followed by one `SHADOW`, which a far or slow call sent anyway. A near, young call that is not mirrored pays nothing.

**Tests.** `TestAFarCallsCycleIsFoundAsSoonAsItsTryIsRefused` and `TestACycleEndsInTimeThoughARefusedTryWaitsForAStandbyThatCannotBeReplaced` in `lab/sim/world`.
