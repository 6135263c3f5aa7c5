# The libraries stayed at a cut-off node behind a balancer

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A client's only address was a balancer. Its node was cut off and taken out of rotation, and every `run` timed out for the 30 s that were tried, in TypeScript and in Java.

**Cause.** Both left a node that was cut off only if they had another address.

**Fix.** That condition is gone. Such a stream is replaced at the same address, at most once in 1.5 s.

**Cost.** If the only address is the node itself, a transaction that has no lock yet is now ended after 1.5 s of the cut, where it waited. `run` tries it again.

**Test.** `TestTypeScriptLeavesANodeThatIsCutOffBehindABalancer` and `TestJavaLibrary/transactionsLeaveANodeThatIsCutOffBehindABalancer` in `internal/node/gateway`.
