# A cycle through a transaction stands until its owner has read that transaction's burst of calls

Ids: none (found later). State: fixed, but for one case that is open.

**How it showed.** A transaction made 20,000 calls at once, at an owner that took 0.2 ms for each. It was also on a cycle across two nodes, which stood for 4 s.

**Cause.** A transaction's requests to one node kept their order, so its probes, and its release if it was the victim, waited behind its own calls.

**Fix.** A probe now passes the calls that wait for a link's window, since it changes no lock. A release passes them too, and they are then never sent (`holder/waiting.go`). That is not done for a transaction in doubt, which must first ask whether its locks have lasted.

What is open: if the call on the cycle is itself behind the burst, no owner has its edge until the burst has been read. That is also so for a call that is asked again because the transaction has outgrown a verdict. A client cannot know which of its unsent calls will close a cycle, so the first could only be met by refusing or delaying the calls of a burst that cannot be read in 2 s. The second call could pass, but owners rely on the ids of a transaction's calls rising, for one thing to tell a repeated rollback from a new one. Neither was tried. Bursts by very many transactions, each of 16 requests or fewer, hold up other transactions in the same way as before.

**Cost.** None.

**Test.** `TestManyCallsAtOnceHoldUpNoDeadlockOfTheirOwnTransaction` and `TestNorDoTheyIfItIsTheVictim`, and for the open case `TestNorDoTheyIfItsCallOnTheCycleComesAfterThem`, in `lab/sim/world/window_test.go`.
