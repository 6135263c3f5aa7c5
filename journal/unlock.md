# Unlock: taking single keys out of a claim

- **Problem.** READ COMMITTED gives back the rows that did not match, a few at a time, and a claim of up to 4,096 keys used to come and go whole.
- **Options.** Drop the claim and hold the rest anew, as a rollback does; or take the keys out in place.
- **Choice.** In place. Only the keys named are counted afresh, and a claim's array shrinks once it is three quarters empty.
- **Deciding number.** A scan that locks 1,000 keys at a time and gives back nine in ten takes 1.7 µs a key, and 23 bytes for each that it keeps (`BenchmarkScan`).
- **Status.** It stands. One weakness is left: see the end.

*The code of what lost.* Holding the rest anew is in 0bcfb76.

## Holding the rest anew

This was built first (`0bcfb76`, replaced in `d7bf8b9`), since it needed only one more kind of cut. It was not timed. Its cost follows from the code: every key of every claim that is touched.
Under a raised exact limit, one request with 1,800 scattered keys could touch 1,800 claims of 4,096 keys, all in one step.
The model also found that the keys which were held anew got a new age, so that their waiters counted the same holder as another long one.

## Order

An unlock that came after a later call for the same key would free a lock that the caller believes in. So all requests of an unlock leave in one step, ahead of any later call,
and an owner does not repeat one once it has seen a later call. A larger unlock goes 4,096 keys at a time. In the public API it is numbered among the rollbacks, for the same reason.
It is refused while a call in its table is out, because a waiting call forgets the keys that its transaction already held.

## What is left

A client watches an obstacle as a whole, and not the keys at which its transactions were stuck. So an unlock that frees anything lets all who yielded to that transaction try again,
as a rollback does. Behind a settlement that unlocks all the time they would use up their three yields, and then wait while holding their locks. That was later measured, and [a watch now names its locks](bugs/retries-came-back-for-the-wrong-keys.md).
