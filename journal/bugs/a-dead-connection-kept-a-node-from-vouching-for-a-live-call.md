# After one connection of a caller was lost silently, nobody yielded for its calls on another

Ids: none (found later). State: fixed.

**Found by** a tester of the running system. [The fix for cancelled waiters](a-yield-for-a-call-that-its-caller-has-cancelled.md) had caused it.

**How it showed.** A firewall forgot the connection on which a TypeScript transaction waited. The library moved to a new one, and the transaction asked again there. The holder then got stuck, and had not yielded after 50 s, against rule 22.

Deadlocks had a twin. Once the dead connection had been silent for 1.5 s, the node confirmed cycles through any call of that transaction without asking. A call that was cancelled on the live connection could then [cause a victim](a-victim-of-a-call-that-its-caller-has-cancelled.md), against rule 13.

**Cause.** The node waited for the pings of all of a transaction's calls before it answered about any. The abandoned call stays at the node, and its connection never answers.

**Fix.** The node asks each connection by itself. An owner's question, a confirmation or a roll call waits only for the connection of the call that it names.

**Cost.** A search that comes home to its victim does not say by which call it left, so it still waits for all of that transaction's connections, each until it has been silent for 1.5 s.

**Test.** `TestAHolderYieldsForACallThoughAnotherOfItsTransactionIsOnADeadConnection` and `TestNobodyIsTheVictimOfACancelledCallThoughAnotherIsOnADeadConnection` in `internal/node/gateway/yield_test.go`.
