# When too many callers of the public API start together, all of them can be refused

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** The smallest node has room for more than ten callers that use six owners under TLS. Twenty went through the same tables in step, and each released its transaction when it was refused. None reached the last table. A model-run review of the fix that charges for links found it.

**Cause.** A caller pays for a link before its first call at an owner. So all are admitted, and the room is spent before any has all its links. One that was refused kept its links until it had had no transaction for 10 s, so to retry at once freed nothing. That the room is bounded is no bug: [the guide](../../docs/api.md#limits) has the limit, which is 25 callers of 64 owners with TLS at the default.

**Fix.** A link that no open transaction needs is only a cache. Before a caller is refused, the node closes such links, and idle clients, the longest idle first (`internal/node/gateway/reclaim.go`). So the room of a caller that gives up goes at once to those that are left. That does not help if all are refused before any has released. So one caller at a time may also borrow whatever its links lack from the room for calls. With TLS that holds links to about 200 owners on the smallest node, and 3,000 at the default. At first the loan was a sixteenth of the room for transactions, which is seven links on the smallest node, and none of 25 callers of 16 owners was served. To charge for every owner at `Begin` would do too, but [refused callers that use few](the-links-of-the-gateways-clients-are-not-charged.md).

**Cost.** None until the room is spent. Then a call can wait for the search, which takes a turn of other callers' clients, and a call whose link was closed waits for a dial. At most 200 links a second are closed, after the first 2,000, or callers that take turns could use up the node's ports; past that a caller is refused as before. While there is a loan, waiting calls have that much less room.

**Test.** `TestSomeCallersAreServedThoughTooManyStartTogether`, `TestOneCallerIsServedThoughAllWhoStartTogetherKeepWhatTheyHave`, `TestOnlyTheLinksThatHaveNoLocksAreReclaimed` and `TestOneCallerIsServedThoughAllWhoStartTogetherUseManyOwners`, in `internal/node/gateway/callers_test.go`.
