# Under a raised budget, keep-gaps stopped its shard

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under a budget of 3 million text keys, the call that coarsened took 4 s, and bystanders lost their leases.

**Cause.** It sorted every key, and then tested each against the new ranges, once to plan and once to grant.

**Fix.** The gaps are chosen from a bounded sample, and all records in the replaced mode go without a look at their keys. [The design](../steps-under-a-raised-budget.md) has the options.

**Cost.** Above 32,768 keys the choice among gaps of similar width is approximate, and among hundreds of scattered calls fewer than 511 stay open. Integer keys have lost their radix sort.

**Test.** `TestLargeReplacementThatKeepsGapsDoesNotGrowWithTheBudget` in `internal/core/held`.
