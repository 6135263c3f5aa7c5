# The idle limit counted the time for which a node held its caller's answer back

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Under `--idle-limit 1s`, six transactions of the public API were aborted for sitting idle, although each made its next request 0.7 to 0.9 s after its last answer. Each answer had come 0.3 to 0.5 s after its grant. Some met no fault.

**Cause.** A node holds back the answer to a grant until the new shard's lease covers all the trust that it has promised (`promiseAll` in `internal/node/gateway`). That happens beside a settlement, whose owner has a longer lease. The node's own client has finished the call by then, and counts the transaction as idle. So the limit is short by under a second, which matters only if it is a few seconds.

**Fix.** The gateway's client now asks until when an answer was last held back (`RelayedAnswer`), and counts idle time from then. That covers the answer to `Validate` too, and a wait in doubt.

**Cost.** None.

**Test.** `TestACallerIsNotIdleWhileItsAnswerIsHeldBack` in `internal/node/gateway/idle_test.go`.
