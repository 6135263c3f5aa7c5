# What was left of a killed prepared transaction stayed for its last client's lease

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** An empty branch of about 1 KiB stayed for up to an hour.

**Cause.** A victim waits for its release or for the end of its lease, and this one had no client.

**Fix.** It ends with its locks if it has no connection, and an orphan has no more than the default lease.

**Test.** `TestNothingStaysOfAKilledTransactionWhoseClientHadALongLease` in `lab/sim/world`.
