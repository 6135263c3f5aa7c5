# A refused call's other part passed a rising limit

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 500,000 seeds.

**How it showed.** For a moment a transaction held four keys of a sharded table under an exact limit of three.

**Cause.** One shard had refused a call's guess, while its request for another shard waited for a failover. A second call was counted without the first, and granted. Then the limit rose, and the first call's request was repeated with its old guess, and granted too.
[An earlier fix](a-rising-limit-was-passed.md) takes back the calls that a count leaves out, but only those that no shard has refused yet.

**Fix.** It also takes back the parts that a refused call still has out.

**Cost.** The count then waits to hear from those shards, if it needs their room (rule 9.7).

**Test.** `TestARisingLimitGrantsNoPartOfACallThatWasRefused` in `lab/sim/world`.
