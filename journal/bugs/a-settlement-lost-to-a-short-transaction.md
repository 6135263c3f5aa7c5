# A settlement lost to a transaction of six keys, for 2 s after it had refused a verdict

Ids: k14. State: open.

**How it showed.** A transaction outgrew a verdict when it had four keys. Its call went on waiting while another locked 20,000 rows. A second cycle then closed through the waiting call, with a transaction of six keys, and the large one was the victim.

**Cause.** After a refusal a transaction shows one weight for 2 s, so that it cannot outgrow every verdict. `judged` in `holder/weight.go` accepted that weight for any cycle, also one that closed after it had grown.

**Fix.** Not reached. It should refuse once more for a new cycle, and a bounded number of times in all.

**Cost.** None yet.

**Test.** `TestASettlementOutranksAShortTransactionAfterItHasRefusedAVerdict` in `lab/sim/world/weight_test.go`.
