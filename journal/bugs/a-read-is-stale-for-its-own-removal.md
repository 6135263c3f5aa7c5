# A read is stale for a removal by its own transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One lock key guarded several rows. A transaction locked it twice, deleted one row under the later grant, and read another under the earlier one. Every attempt was `Stale`, if that row had never been written.

**Cause.** [The check of a first read](a-stale-read-could-stamp-a-replaced-row.md) goes by the lock key, and does not know the transaction's later fences. So that fix caused this.

**Fix.** A transaction logs each fence that pgfence uses, and a read sends the later ones, as an increment does. A rival's removal that an own one hides is of a holder whose lock has ended, and the read sees all that it wrote.

**What lost.** To send those fences changed nothing by itself, since they were logged only from a call for `Increment`. To log every writing grant would cost all transactions an allocation, and was not tried.

**Cost.** A transaction keeps 8 bytes for each grant and shard that pgfence has used. One that reads under thousands of grants in falling order sends thousands of fences with each read.

**Test.** `TestAReadIsNotStaleForARemovalByItsOwnTransaction` in `pgfence`.
