# Java's stream ended with its caller's gRPC request

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Called from the handlers of a gRPC service, 50 of 50 transactions failed.

**Cause.** The first dial ran on the caller's thread, so its RPC took that request's context, with its cancellation and its deadline.

**Fix.** Every dial runs in the root context.

**Cost.** None.

**Test.** `aTransactionOutlivesTheGrpcRequestInWhichItBegan` in `clients/java/test/Checks.java`.
