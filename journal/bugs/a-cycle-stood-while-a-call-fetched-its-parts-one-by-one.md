# A cycle stood while a call fetched its parts one round trip at a time

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The simulator showed it on a slow route. A call for keys in many shards had met another holder in each, for a moment. Its transaction waited in another call, and the holder there wanted one of the first call's keys. With 64 shards and a round trip of 0.1 s, that cycle stood for over 2 s.

**Cause.** Parts that have had to wait are given back, and each is asked for again only when it has become the lead. If their keys are free by then, the call takes a round trip for each. An owner that insisted on a granted part was heeded only while the lead stood in a queue, since otherwise the call was taken to be about to return.

**Fix.** If an owner insists while the lead is in no queue, the call asks for all its other parts at once (`contested` in `holder/span.go`). After one round trip it has returned, and the cycle gets a victim, or else it waits, and gives way.

**Cost.** Such a call may ask once more for parts that it must give back again.

**Test.** `TestACycleThroughACallThatIsFetchingItsPartsEndsInTime` in `lab/sim/world/route_test.go`.
