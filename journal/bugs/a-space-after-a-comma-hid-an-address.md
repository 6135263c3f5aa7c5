# A space after a comma hid an address

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With `--etcd "a:1, b:2"`, or such a `join`, a node reached only the first address. Nothing showed until that one failed.

**Cause.** The space became part of the host.

**Fix.** The items of every list are trimmed, as those of `--addr` are. `--stopped`, `--http-names` and `--txn` had kept the space too.

**Cost.** None.

**Test.** `TestANodeThatMissedAForcedRecoveryTakesTheNewID` in `internal/node`, whose only live seed follows a space, and `TestAValueIsReadAsItWasMeantOrRefused` in `internal/flagvalue`.
