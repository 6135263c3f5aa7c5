# A read of no rows pinned the database to no cluster

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A job found nothing due, locked no keys and read no rows. A database with no pin then refused every later grant. One with a pin refused the read, as of the wrong cluster.

**Cause.** The grant of no keys names no cluster, and `rowlock_stamp` took that for a name. The test of no ids had used the grant of one key.

**Fix.** Such a grant neither sets the pin nor is checked against it.

**Cost.** None. `rowlock pin` repairs a database that was pinned so.

**Test.** `TestTheGrantOfNoKeysNeitherSetsThePinNorIsRefusedByIt` in `pgfence`.
