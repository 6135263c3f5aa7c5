# A burst of calls in TypeScript ended its own stream

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** At a node with 128 MiB of lock memory, 10,000 calls at once met a conflict on a key of 1 KiB. The node had no room for the answers, and the client's other transactions were aborted.

**Cause.** The library wrote the whole burst at once. It read the answers, but its word of that stood behind all those commands.

**Fix.** At most 512 KiB of commands, and one more, are on their way beyond the latest that has been answered. Each counts 256 bytes more than its length. A `cancel` of id 0 follows each quarter of that, so calls that wait do not close the window. In Java each call needs a thread, and it was left alone.

**Cost.** A stream sends about that much in a round trip. It was not timed.

**Test.** `TestATypeScriptBurstOfRefusedCallsEndsNoTransaction` in `internal/node/gateway`.
