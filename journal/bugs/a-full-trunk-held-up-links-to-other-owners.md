# A full trunk held up a relay's links to other owners

Ids: none (found later). State: fixed.

**Found by** a model-run reading of [one connection for all owners](../one-connection-for-all-owners.md), and then a test.

**How it showed.** An owner stood still, and a settlement's frames filled its trunk. The relay then stopped reading every client that had a link to that owner, however little it sent.
So those clients' requests to healthy owners waited too, until the trunk was given up or the clients had dialled those owners themselves. No lock was at risk.

**Cause.** A full window parked requests, but a full socket still blocked the reader, as it did when a connection had one link.

**Fix.** A full trunk parks requests as a full window does. One request of each caller may still enter it, since the news that it was handled is what passes the others.

**Cost.** A full trunk can hold one more request for each caller. A client that has itself parked over 16 KiB is still not read from, so its own links to other owners wait.

**Test.** `TestAFullTrunkHoldsUpNoBystandersLinkToAnotherOwner` in `internal/node/server`.
