# A settlement lost to a transaction of six keys, for 2 s after it had refused a verdict

Ids: k14. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction outgrew a verdict when it had four keys. Its call went on waiting while another locked 20,000 rows. A second cycle then closed through the waiting call, with a transaction of six keys, and the large one was the victim.

**Cause.** After a refusal a transaction shows one weight for 2 s, so that it cannot outgrow every verdict. `judged` in `holder/weight.go` accepted that weight for any cycle, also one that closed after it had grown. The simulator weighed a victim only as it was when its call began.

**Fix.** A transaction that has grown since it fixed its weight refuses again, and shows its true weight, if the cycle has other members than those whose verdicts it has refused. It does that up to three times in a row, so that a tangle cannot put its end off. It always refuses if it has more than doubled. The simulator now also weighs a victim as it is when it gives in.

Some staleness must stay. While the members of a cycle go on gaining keys, every verdict is out of date when it arrives, and one of them must be accepted within 2 s. Such a victim now has at most twice the weight by which it was chosen.

**Cost.** One more search for each further refusal, and the call that asks again goes to the back of its queue.

**Test.** `TestASettlementOutranksAShortTransactionAfterItHasRefusedAVerdict` in `lab/sim/world/weight_test.go`.
