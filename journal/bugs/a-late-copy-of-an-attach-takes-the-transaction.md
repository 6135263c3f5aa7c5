# A late copy of an `Attach` takes the transaction from its own repeat

Ids: none (found later). State: ended by a changed rule.

**Found by** a model-run check from outside.

**How it showed.** A single `Attach` request stalled for 1.5 s. Its caller gave it up, repeated it, and renewed the handle that it got. Its `Release` then failed with `ABORTED`, and the locks stayed until it attached again.
A later check showed the same on the stream, for 40 of 40 names. TypeScript gave up an `attach` at a node that was cut off, repeated it at another, and the cut healed. The simulated world showed it between two Go clients.

**Cause.** The request had only a name, so the home could not tell a late one from a second recovery, which must win by rule 27.7.

**Fix.** [An `Attach` reads the transaction's revision, and takes only that](../attaching-by-revision.md). The Go client and the TypeScript library do so by themselves. Other callers of the public API must send the new field `revision`. For a request without it [no fix is possible](../states-of-a-prepared-transaction.md#what-cannot-be-fixed).

**Cost.** One more round trip to the home. Through the public API it is one more to the node, and two more to the home.

**Test.** `TestAnAttachThatWasGivenUpLeavesTheTransactionToItsRepeat` in `lab/sim/world`, and `TestATypeScriptAttachThatWasGivenUpLeavesTheTransactionToItsRepeat` and `TestALateCopyOfAnAttachLeavesTheTransactionToItsRepeat` in `internal/node/gateway`. The last now sends the field.

**Still open.** A caller that sends no `revision`, as the libraries of e3ee674e do, still loses its transaction to its own late request. `TestALateCopyOfAnAttachWithoutARevisionLeavesTheTransactionToItsRepeat` shows that.
A second model checked the argument, and found that it holds: that test sends just what two recoveries would. The only way out is to refuse every request without the field. That was turned down, since no earlier program could then recover at all, where now it must attach once more.

**A third model's reading.** The argument holds. To prefer the earlier request would break rule 27.7, and to serve both would let two callers trust one lock. The `ABORTED` is true, and no lock is lost. It reaches only requests without `revision`.

**Now.** A request without `revision` is refused, with a message that says what to send. That path was kept only for old programs, and an error at once is better than a lost handle in a recovery. `TestAnAttachWithoutARevisionIsRefusedAndTakesNothing` shows it.
