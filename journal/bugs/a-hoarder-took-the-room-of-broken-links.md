# A caller that hoarded links cost holders their locks when their connections broke

Ids: a15. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A fleet had a third of a node's room for links. Its connections broke together for 0.16 s, and another caller took the room meanwhile. Of 100 holders, 72 lost their locks.

**Cause.** The room of a link was freed as soon as it closed.

**Fix.** The room of a link that was in use is kept for its caller for 2 s, and that caller's next link takes it. A link that dies without a word was [mended later](a-silent-links-replacement-found-no-room.md).

**Cost.** When the room for links is full, a new caller may wait 2 s longer for that of one who has left.

**Test.** `TestTheRoomOfBrokenLinksIsKeptForTheirCaller` and `TestARealLinkLeavesItsRoomToItsCallersNext` in `internal/node/callers/pool_test.go`.
