# With a `dns:///` address, a silent connection cost TypeScript its locks

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** The transaction was aborted at the end of its lease, though a new connection would have got through.

**Cause.** Before it opens a new channel the library probes the port, and it took all before the last colon for the host. So every probe failed.

**Fix.** The probe reads the forms of address that gRPC does: `dns:`, `ipv4:`, `ipv6:` and `unix:`, lists, and a missing port.

**Cost.** None.

**Test.** `TestTypeScriptReplacesASilentConnectionWhateverTheFormOfItsAddress` in `internal/node/gateway/typescript_test.go`.
