# A call of a transaction in doubt waited for as long as its route was too slow

Ids: none (found later). State: fixed.

**How it showed.** A client with a lease of 10 s held a key, and its round trips to the owner rose to 1.6 s. Its call for a free key had not returned after 100 s, and it kept its lock meanwhile. With round trips of 1.4 s the call took 14 s. The search for its twins found another way there: with locks at eight owners and round trips of 1.1 s, each owner was trusted for a moment after each answer, but never all of them at once.

**Found by** a model-run review of the fix for the release.

**Cause.** That of [the release that waited so](a-release-in-doubt-waits-while-its-route-is-too-slow.md): every reply renews the client's lease, and is too old to end the doubt. Only a release gave up. `Validate`, `RollbackTo` and `Unlock` waited for the same thing, and so did a call to an owner nearby.

**Fix.** While calls wait for nothing but the end of a doubt, the client adds up how long each shard has been in doubt. When one shard's sum passes the client's lease, the transaction is aborted (`tendHeldUp` in `holder/doubt.go`). The call cannot just fail, since its grant is the transaction's by then, and a call that fails must leave nothing. The sums of different shards are kept apart, or short breaks to one owner after another would cost the locks. A transaction that makes no call keeps its locks, as before.

**Cost.** A call that would have got through by luck after more than a lease now ends in `ErrAborted`.

**Test.** `TestACallInDoubtOverARouteThatIsTooSlowEnds` in `lab/sim/world/longlease_test.go`, and in `doubt_test.go` there `TestEveryCallGivesUpADoubtThatOutlastsTheLease` and `TestACallEndsThoughItsOwnersAreInDoubtByTurns`. `TestACallOutlastsShortBreaksToOneOwnerAfterAnother` holds the fix to rule 17.
