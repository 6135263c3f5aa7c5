# With TLS, a thousand nodes could keep one another from ever reaching etcd

Ids: s3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** When a small coordinator started, all nodes connected at once. The first two hundred got through, and then none did, however long one waited.

**Cause.** A node gave a connection 2 s, its handshake included, and then dialled again. The coordinator takes handshakes in turn. Once its queue was longer than 2 s, it shook hands only with nodes that had given up.

**Fix.** TCP's connection still has 2 s, but a TLS handshake has two minutes. TCP's probes end the wait within seconds if the member's machine has vanished.

**Cost.** If something accepts a connection and then says nothing, as a broken proxy may, that one member is out of use for two minutes. Calls go to the other members meanwhile.

**Test.** `TestANodeKeepsItsPlaceInAQueueOfHandshakes` in `internal/cluster/store/store_test.go`.
