# In a busy process, one call that spanned many nodes held back the renewals to all of them

Ids: c6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With 24 nodes, and twelve goroutines that computed on one processor, a client lost its lease though no goroutine waited for over 0.25 s.

**Cause.** After its turn a goroutine yielded to the scheduler before each busy connection that it wrote, to let callers share the write. Nobody else writes those connections meanwhile.

**Fix.** It yields at most once in a turn.

**Cost.** Writes to several nodes may be shared a little less.

**Test.** `TestATurnYieldsOnlyOnceHoweverManyConnectionsItWrites` in `internal/client/driver/turn_test.go`.
