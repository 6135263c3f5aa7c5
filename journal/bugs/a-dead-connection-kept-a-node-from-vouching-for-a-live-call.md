# After one connection of a caller was lost silently, nobody yielded for its calls on another

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. [The fix for cancelled waiters](a-yield-for-a-call-that-its-caller-has-cancelled.md) had caused it.

**How it showed.** A firewall forgot the connection on which a TypeScript transaction waited. The library moved to a new one, and the transaction asked again there. The holder then got stuck, and had not yielded after 50 s, against rule 22.

Deadlocks had a twin, for as long as the node [pinged before it confirmed a cycle](a-victim-of-a-call-that-its-caller-has-cancelled.md). It no longer does.

**Cause.** The node waited for the pings of all of a transaction's calls before it answered about any. The abandoned call stays at the node, and its connection never answers.

**Fix.** The node asks each connection by itself. An owner's question waits only for the connection of the call that it names.

**Cost.** None is known.

**Test.** `TestAHolderYieldsForACallThoughAnotherOfItsTransactionIsOnADeadConnection` in `internal/node/gateway/yield_test.go`.
