# Above 32,768 keys, keep-gaps can close a wide gap

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under a budget of 50,000, a gap of a billion rows was closed in 6 of 20 jobs, while 510 gaps of one row stayed open.

**Cause.** It is new with [the fix for a stall](keep-gaps-stopped-its-shard.md), which chooses the gaps from a sample. If that skips a lone key, its two gaps look like one, and only one stays open.

**Fix.** Before the gaps are chosen, all keys that lie in the sample's widest gaps are added to it. If those are too many to find or sort in one step, it does that for a quarter as many gaps.
To add the ends of the parts and choose again was weighed too, but finds only two lone keys of a gap in each round.

**Cost.** A second sort of the sample, and a bounded number of searches, above 32,768 keys only. A gap that is no wider than those which sampling itself makes can still be missed.

**Test.** `TestAReplacementOfVeryManyKeysKeepsTheWideGapsBesideLoneOnes` in `internal/core/held`.
