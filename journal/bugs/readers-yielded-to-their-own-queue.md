# A reader yielded to a queue that had only other readers in it

State: fixed. It came with [long queues](../long-queues.md), and was in no release.

**How it showed.** The check of a chaos run found a transaction that had yielded after 31 ms, behind one writer.

**Cause.** Readers that had waited for long made their queue long for later ones, although all of them are granted together.

**Fix.** A queue of holders' calls that do not conflict is long only behind a long queue of calls that stop them.

**Test.** `TestAQueueOfReadersIsLongOnlyBehindALongQueueOfWriters` in `internal/core/locktable`.
