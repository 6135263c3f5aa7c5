# Two ranges over 100,000 keys stopped their node for seconds

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under a raised budget, a job locked 200,000 scattered text keys in `Shared` and then in `Exclusive`, and took two ranges over most of them. Its node stood for 10 s, and 23 of 66 bystanders were aborted.

**Cause.** A record that lost some keys was indexed anew. Past the step's slice that made each a run, and those all overlapped. The second range then merged each record with every run.
And a range absorbed all its keys in one step.

**Fix.** A record that loses keys hands its id and its place to its successor, so only the keys that go are unhashed. That holds for `Unlock` too. It brought the case to 1.1 s, but a million keys still took 4.2 s and cost a bystander its lease.
So a request now absorbs about 32,768 keys at most, by whole calls. The change names those calls, so a standby takes the same steps. While more is left the owner has the client ask again, and so rule 7.5 holds.
The million keys then took 3 s in all, nobody was aborted, and others' cycle in that shard ended in 0.3 s.

**Cost.** The call after such a range takes a round trip for each slice. Under the default budget there is only one.

**Tests.** `TestLargeRangesAbsorbInStepsThatDoNotGrowWithTheKeys` in `internal/core/held`, whose longest step had 215 million units of work. `TestTheCallAfterARangeReportsAllAbsorbedHoweverManyKeysThatIs` in `lab/sim/world` guards rule 7.5,
and the comparison with the naive model now draws slices as short as one call.
