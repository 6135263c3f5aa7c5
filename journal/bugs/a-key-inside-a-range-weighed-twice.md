# A key inside a range weighed twice in one call

Ids: none (found later). State: fixed.

**Found by** the naive model of `internal/core/held`, once in about 10,000 cases. It said that the store's weight was one too low.

**How it showed.** A call widened a coarsened `NoKeyUpdate` range, and named a key inside it which another open call held exclusively. It weighed one more in one request than in several frames. Weight only helps to choose a victim.

**Cause.** The store was right for frames, and the model had copied its mistake for one request. The key counted as named inside a range, and again as absorbed beside an exclusive lock. Packing had no part in it.

**Fix.** The second count leaves out keys inside an earlier range, in the store and in the model.

**Test.** `TestAKeyInsideARangeWeighsTheSameInFramesAsInOneRequest`.
