# A client was taken for silent where it had just been heard, and a call hid its wait in the credit queue

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 1000920200 a sweep made a victim, though a call on its cycle had returned (rule 13). In seed 8040025745 a holder's `LockTable` waited for over 0.2 s where no probe could see it.

**Cause.** In the first seed, a shard was frozen just after its owner had paused for a second, so its snapshot said that a client had been silent for that long. The client's calls failed during the move, and it asked the next owner for routes until it closed. That owner forgot it, since it had no link and no record there. When the shard opened, the snapshot's figure was all that it knew. So it took the client for silent 0.8 s after it had last heard it, and its calls to wait.

In the second, a call had parts for 64 shards and credit for one at a time. Where the owner is not overloaded, a request could stay in the credit queue for 1.25 s, even if others waited for its transaction. That was no fault of the oracle: over a round trip of 200 ms, a cycle that such a request closed stood for 2.4 s (rule 12).

**Fix.** A node remembers when it last heard the clients whose links have ended, for as long as it takes to be silent (`owner/departed.go`). A shard that opens counts silence from the later of the two times. And a transaction that hears that it blocks someone sends the requests that have waited 100 ms for credit, unless their owner is overloaded (`letInBlocker` in `holder/overload.go`). That cycle now stands for 1.4 s.

Five other seeds had failed on earlier commits, and were not traced, since they have taken another course and pass: 7000921338, 7040006246, 8000001446 and 8040100711 had a cycle that stood for too long, and in 8040024760 no call returned for 30 s.

**Cost.** About a megabyte for each node at most. If over 16,384 clients leave a node within 1.55 s, the silence of every client whose shard then arrives counts from the last of them, so a cycle through a dead one can end later. Requests of blockers can exceed their link's credit.

**Test.** `TestNoSeedHasAVictimOfACallThatHadReturned` and `TestACallOnOneCreditDoesNotHideItsWaitInSixtyFourShards` in `lab/sim/sim_test.go` replay the seeds. `TestAClientIsNotSilentWhereItWasHeardJustBeforeItsShardCame` in `internal/core/owner/move_test.go` and `TestACycleEndsInTimeThoughItsClosingCallWaitsForCreditOnASlowRoute` in `lab/sim/world/creditqueue_test.go` show the causes.
