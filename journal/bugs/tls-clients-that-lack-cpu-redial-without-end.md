# Many TLS clients in a process that lacks CPU redial without end

Ids: none (found later). State: open.

**Found by** tracing [the runs of the quick lease's trial that collapsed](../the-quick-lease.md#the-trials-runs-with-tls-that-collapsed). It happens under the default lease too.

**How it shows.** The process dials again and again, until it has no file descriptors left.

**Cause.** Its handshakes come too late, and nothing bounds those of a client across nodes.

**Attempts.** None.

**Test.** None yet.
