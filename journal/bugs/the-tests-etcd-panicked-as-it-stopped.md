# The tests' etcd panicked as it stopped

Ids: none (found later). State: fixed.

**Found by** the tests.

**How it showed.** One run of the tests of `internal/node` died of a nil pointer in a read of etcd.

**Cause.** By the stack, it was the external etcd of a test that had ended. Its database was closed while a node's last request was still being served.

**Fix.** Requests end before that etcd stops.

**Cost.** None.

**Test.** None: it showed once, and was not reproduced.
