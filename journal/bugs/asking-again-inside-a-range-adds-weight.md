# Asking again for a key inside its own range makes a transaction heavier

Ids: d19. State: open.

**How it showed.** A locked a range of two keys, and then asked for one of them 20 times. It then weighed more than 20 keys, and B, which had locked 10 different ones, was the victim of their cycle. That breaks rules 1 and 14.

**Cause.** `sift` in `locktable/plan.go` counts every key that lies in a held range, each time that it is named. That is how a settlement goes on gaining weight once it has coarsened.

**Fix.** Not reached, and only a part is possible. A range has two endpoints, and a transaction may retain no more than its budget. To tell a new key from an old one inside a range takes memory in proportion to the keys named, which is just what coarsening is there to avoid. So for a coarsened range the count must be of keys named, with repeats, or else an estimate. What can be done: keys inside a range that was asked for could count for nothing, as rule 1 suggests, and a sketch of fixed size could estimate the distinct keys inside a coarsened one. The first would make a job that locks a range and then its rows very light, so it needs a decision.

**Cost.** None yet.

**Test.** `TestAskingAgainInsideARangeAddsNoWeight` in `lab/sim/world/weight_test.go`.
