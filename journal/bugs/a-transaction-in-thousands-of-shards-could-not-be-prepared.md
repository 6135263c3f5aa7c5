# A transaction in over 2,500 shards could not be prepared

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With 4,096 shards and 6,000 keys of a sharded table, `Prepare` failed after 10 s with `ErrUnavailable` from a healthy cluster. The client made 12 new connections a second, also afterwards.

**Cause.** The list of tickets took about seven bytes a shard, and so passed the 17 KiB of a request. The node closed the link, and the client repeated the request.

**Fix.** The list is kept as runs of shards. It takes under one byte a shard in such a case, and four at the worst, so it always fits.

**Cost.** A transaction can be attached two million times, and not four million.

**Test.** `TestATransactionInMostOf4096ShardsIsPreparedAndAttached` in `clustertest`, and `TestTheLongestListOfTicketsFitsARequest` in `internal/net/wire`.
