# TypeScript's KeepAlives piled up, and cost 20,000 transactions their leases

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** One client with about 20,000 open transactions lost most of them. A model-run check of the running system found it.

**Cause.** All handles were sent every 100 ms, whether or not the last round had been answered. Once a round took longer than that, the queue grew until none was answered in time.

**Fix.** With over 1,000 transactions at a node, a round waits for the last, for up to 350 ms. On four cores a client then kept 30,000. It kept 40,000 in one run, with its event loop 90% busy, and lost their leases in another, on a busier machine.

**Cost.** Such a client notices a cut up to 0.3 s later, and its trust can lapse between rounds. How many transactions one process can renew still depends on its CPU.

**Test.** `TestTypeScriptsKeepAlivesForACrowdDoNotPileUp` in `internal/node/gateway/typescript_test.go`.
