# A few callers can shut others out

Ids: none (found later). State: open.

**Found by** a model-run reading of the documents.

**How it showed.** Three callers of the public API can use up their node's ration of lock memory. With 64 owners, 25 certificates fill a node's public API. One client can make a shard too large to be drained. That is against rules 11.2 and 11.6.

**Cause.** Nothing is kept back for callers that have yet to come.

**Attempts.** None yet.

**Test.** None yet.
