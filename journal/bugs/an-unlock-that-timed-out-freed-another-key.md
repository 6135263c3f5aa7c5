# An `Unlock` that timed out freed another key

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An `Unlock` of key 1 timed out while its owner was away. Later, key 2 of the same transaction was freed and key 1 stayed. A rival was granted key 2, and both passed `Validate`. The public API did the same.

**Cause.** The pending UNDO pointed into its call's packed keys. The call gave those up by setting its slice to nil, but up to 192 bytes lay inside the pooled call itself, and the next caller packed its keys there.

**Fix.** Packed keys are written once, into memory of their own. [The decision](../recycled-memory.md) lists all other memory that is used again.

**Cost.** One allocation for each call with keys.

**Test.** `TestAnUnlockThatOutlivesItsCallNamesItsOwnKeys` in `internal/core/holder`, and the simulator's planted bug `packed-keys-reused`.
