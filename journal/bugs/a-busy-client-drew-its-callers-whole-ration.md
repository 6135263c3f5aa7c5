# A busy client could draw its caller's whole ration of lock memory

Ids: none (found later). State: fixed.

**How it showed.** One client is promised to leave half of the scarce memory to the others of its caller. A `Client` that was busy on several cores left them nothing.

**Cause.** Each driver of its pool has an id of its own, and a node gave each id a ration.

**Fix.** A further driver shows the first one's token in its `HELLO`, and draws on that one's ration. The token is a secret, so nobody can spend another's. A moving branch names that ration too.
Ids that share their upper bits would have needed no field, but a forged id would then be sixteen times cheaper to find.

**Cost.** Sixteen bytes in a `HELLO`.

**Test.** `TestThePoolsDriversShareOneRation` in `internal/client/driver/pool_test.go`.
