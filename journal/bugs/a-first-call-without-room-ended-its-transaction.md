# A first call that had no room ended its transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** In Java, a first call of 100,000 keys got `LIMIT` at a node with 128 MiB of lock memory. The next call got `ABORTED`.

**Cause.** The node used up the transaction's number, and did not begin it. Java also took no account of a node that has no room for the transaction itself.

**Fix.** The node begins the transaction, with its options, though it refuses the call. If a Java transaction's only call has got `LIMIT`, its next begins under a new number. TypeScript begins with a command of its own, and was right.

**Cost.** One more release after such a refusal.

**Test.** `TestATransactionBeginsWithItsOptionsThoughItsFirstCallHasNoRoom`, and `aTransactionLivesOnThoughItsNodeHadNoRoomToBeginIt` in `TestJavaLibrary`.
