# TypeScript was refused at an IPv6 address

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under TLS every `begin` got HTTP status 403.

**Cause.** Node leaves the brackets out of `:authority`, and the node does not go by such a name.

**Fix.** The library sets that header itself.

**Cost.** None.

**Test.** `TestTypeScriptCallsANodeByItsIPv6AddressInBrackets` in `internal/node/gateway`.
