# When too many callers of the public API start together, all of them can be refused

Ids: none (found later). State: open.

**How it showed.** The smallest node has room for more than ten callers that use six owners under TLS. Twenty went through the same tables in step, and each released its transaction when it was refused. None reached the last table.

**Cause.** A caller pays for a link before its first call at an owner. So all are admitted, and the room is spent before any has all its links. One that is refused keeps its links until it has had no transaction for 10 s, so to retry at once frees nothing. That the room is bounded is no bug: [the guide](../../docs/api.md#limits) has the limit, which is 25 callers of 64 owners with TLS at the default.

**Fix.** Not tried. To close idle clients at once when a link is refused would let the last callers through. To charge for every owner at `Begin` does so too, but [refused callers that use few](the-links-of-the-gateways-clients-are-not-charged.md).

**Cost.** None.

**Test.** `TestSomeCallersAreServedThoughTooManyStartTogether` in `internal/node/gateway/callers_test.go`.
