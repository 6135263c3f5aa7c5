# `rowlock certs` synced no file, so a power cut could lose the CA's key

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading. No power was cut: the test sees the calls.

**Cause.** Files were written and renamed with no `fsync`.

**Fix.** Each file is synced before it gets its name, and the folder afterwards.

**Cost.** None.

**Test.** `TestANewCAOutlivesAPowerCut` in `internal/net/certs/authority_test.go`.
