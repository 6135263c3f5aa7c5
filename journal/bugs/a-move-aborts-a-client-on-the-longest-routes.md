# A planned move aborts a client on the longest routes, though it has connected to the next owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** While [far clients were told to connect beforehand](a-planned-move-aborts-a-far-client.md), a drain still aborted 16 of 16 idle holders at round trips of 750 ms, and 8 of 16 at 700 ms, under the default lease. None was aborted at 600 ms, without a drain, or under a lease of 4 s. That breaks P79, since routes of up to about 0.8 s are served.
The simulator agrees if the connection to the next owner is idle: of ten moves at different moments, none aborted the holder at 650 ms, five did at 700 ms, and all at 750 ms. A client that held a lock at the next owner was not aborted even at 800 ms.

**Cause.** The news of the move, and the answer to `RESUME`, took more of the lease than was left.

**Fix.** [That for a client with no connection](a-planned-move-aborts-a-far-client.md).

**Test.** `TestAPlannedMoveAbortsNoFarClientThatIsConnectedToTheNextOwner` in `lab/sim/world`.
