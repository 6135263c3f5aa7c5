# With TLS, a coordinator whose folder had `%`, `#` or `?` in its name never got a quorum

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The cluster did not start.

**Cause.** The path of the socket of the node's member of etcd was dialled as a URL.

**Fix.** A member has no socket any more, since another fix. Only the test was added.

**Cost.** None.

**Test.** `TestTheLeastLockMemoryServesOverTLSInAFolderOfAnyName` in `cmd/rowlock/up_test.go`.
