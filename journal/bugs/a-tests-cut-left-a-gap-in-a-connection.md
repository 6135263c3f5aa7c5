# A test failed by chance because its cut left a gap in a live connection

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `TestNoRequestSucceedsInDoubt` failed in 4 runs of 99 on busy cores. After the cut had ended, its last request was not answered.

**Cause.** The test was wrong. Its cut threw bytes away, and afterwards let the same connection carry on, which TCP never does. If that connection was heard again before a new one replaced it, the client had missed the new owner's announcement of the shard, which is sent once on each connection.

**Fix.** A connection that has lost bytes stays dead. What the test asserts is unchanged.

**Cost.** None.

**Test.** `TestNoRequestSucceedsInDoubt` in `internal/node/gateway/doubt_test.go`.
