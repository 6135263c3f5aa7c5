# The manual's check between two upgrades passed although the node had not started

Ids: u10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An operator followed the manual with a binary that did not start. The check said `ready` after each node, so he went on until no owner was left.

**Cause.** The check asked any node. One that stops resigns from the cluster, which is then ready without it.

**Fix.** The check asks the node that was restarted. That one answers only if it runs, and says `ready` only once it has joined.

**Cost.** None.

**Test.** `TestTheManualsCheckBetweenUpgradesWaitsForTheRestartedNode` in `internal/node/move_test.go` runs the line that the manual gives.
