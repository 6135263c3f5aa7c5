# A controller that returned found a sick node well at once

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the logs of `lab/outside`'s scenario `sick-of-three`.

**How it showed.** A node that was still losing packets was declared well 5 s after its verdict, and 0.14 s after the controller had changed. It was found sick again a second later. Nobody was aborted.

**Cause.** A coordinator keeps its ward when it stops being the controller. When it became that again, it counted the node's 20 s from the last verdict that it had seen itself, before the other's term.

**Fix.** After a gap in its reviews, a controller counts each sick node's wait afresh, as a new one does.

**Test.** `TestAControllerThatReturnsKeepsASickNodeEmpty` in `internal/cluster/controller`.
