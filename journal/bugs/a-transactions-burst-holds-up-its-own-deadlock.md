# A cycle through a transaction stands until its owner has read that transaction's burst of calls

Ids: none (found later). State: open in part.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A transaction made 20,000 calls at once, at an owner that took 0.2 ms for each. It was also on a cycle across two nodes, which stood for 4 s.

**Cause.** A transaction's requests to one node kept their order, so its probes, and its release if it was the victim, waited behind its own calls.

**Fix.** A probe now passes the calls that wait for a link's window, since it changes no lock. A release passes them too, and they are then never sent (`holder/waiting.go`). That is not done for a transaction in doubt, which must first ask whether its locks have lasted.

Two more kinds of request waited behind the burst, and now pass it. Reading the first fix found one, and the search for its twins the other.

- A call that is asked again, because its transaction has outgrown a verdict. A burst that is being granted makes that the usual case. Under a new id the call could not pass, since an owner would then take a rollback or an unlock that it had passed for a repeated one. So beside a burst it goes again under its old id, as it would if the verdict had been lost with a connection, and passes only what it was ahead of the first time (`askAfterVerdict`). An owner keeps the greatest weight that it has been shown, since older ones now arrive later.
- The first `FORK`, without which an owner cannot see a cycle that only the order of its queue has made. A copy of it passes, and it is still sent in order too, for the calls that have yet to leave.

The simulator's seeds never fill a window. With the old id used after every refused verdict, 12,000 of them broke no promise.

**What is open.** If the call on the cycle is itself behind the burst, no owner has its edge until the burst has been read. A large call goes in requests of 1,600 integers, and each waits for the window to be read, so asking again for 9,000 keys beside the burst above took the cycle 2.9 s. Bursts by very many transactions, each of 16 requests or fewer, hold up other transactions in the same way as before.

**Why no order of sending can end the first of those for a burst of any size.** Let T have calls out for a set A of keys, which have not left its client. Let transactions that wait for T hold a set H. There is a cycle exactly if A and H share a key. Only T's client knows A, and it knows nothing of H.

1. That is the problem of set disjointness. For sets of n keys, every protocol needs a number of bits proportional to n to cross between the client and the rest, in one direction or the other. That holds even if it may err a third of the time (Kalyanasundaram and Schnitger, 1992).
2. A link carries only so many bits in 2 s, and the contract bounds neither set: a transaction may make any number of calls, and any number may wait for it. So for a large enough n nobody can tell, within 2 s, some case with a cycle from one without.
3. In both the system must then do the same. If it aborts someone, it breaks rule 13 in the case without a cycle. If it lets all calls stand, it breaks rule 12 in the other.

That proves nothing about the burst of the test. Its 20,000 keys fit in 160 KB, and what takes the time is that each is a call. A client could send the keys of its waiting calls ahead in a few messages, or ask which keys those that wait for it hold. Neither was tried. Nor does the argument cover the call that is asked again, whose keys the owner has already seen.

For the largest bursts, all that is left is to fail calls without knowing of a cycle, whenever someone waits for a transaction whose burst takes over 2 s. Someone always waits for a settlement, so each of its attempts would fail in the same way, against rule 4. A cycle that ends when the burst has been read is the lesser harm. A caller avoids it by putting more keys into fewer calls, or by having only some hundreds out at once.

**Cost.** One more message for each shard where a transaction waits during its own burst.

**Test.** `TestManyCallsAtOnceHoldUpNoDeadlockOfTheirOwnTransaction`, `TestNorDoTheyIfItIsTheVictim`, `TestNorDoTheyIfItOutgrowsAVerdictMeanwhile` and `TestNorOneThatOnlyTheOrderOfAQueueHasMade`, and for the open cases `TestNorDoTheyIfItsCallOnTheCycleComesAfterThem` and `TestNorDoTheyIfItMustAskAgainForThousandsOfKeys`, in `lab/sim/world/window_test.go`.

**In the third core.** A call's weight is fixed when it begins (rule 14.2), so no victim asks again. That case ended by a changed rule: `TestAVictimDoesNotOutgrowItsVerdictInABurst`.

**The call behind the burst.** A client now sends the keys ahead. Once a burst has lasted for 250 ms, it `PEEK`s at them, 1,500 to a request, and moves the calls that will wait to the front (`holder/burst.go`). That takes no lock and leaves nothing at the owner. A shadow of all those keys would have had to follow each call's end and weight.

| calls ahead of the one on the cycle | 5,000 | 20,000 | 50,000 | 100,000 |
| --- | --- | --- | --- | --- |
| seconds to the victim's error, before | 1.01 | 4.01 | 10.03 | 20.04 |
| now | 0.30 | 0.42 | 0.67 | 1.48 |

The burst itself takes up to 1% longer. These are simulated, at 0.2 ms for a message of any size, which flatters a `PEEK`. A real owner was not timed.

What is left is a burst whose keys alone take 2 s to read, as argued above. So is one with 2 s of calls that all wait, though there the argument needs a larger burst than this design does.
`TestACycleEndsInTimeThoughItsCallComesAfterItsTransactionsBurst` in `lab/sim/world` and `TestTheCallsOfABurstThatWillWaitGoFirstButPassNoUnlock` in `internal/core/holder` are the tests.

**Still open.** The 2 s are missed at fewer waiting calls than a transaction is allowed.
That takes a slow owner. With a real one, on four cores of a busy host, a cycle amid 60,000 calls that all wait stood for 0.6 to 2.0 s in five model-run trials.

Two narrower answers to a `PEEK` were built and simulated. The call on the cycle is in the middle of 40,000, at 0.2 ms for each. These are the seconds for which the cycle stood.

| a `PEEK` reports | 8 holders of those keys | 100 | 2,000 |
| --- | --- | --- | --- |
| every key that is taken, as now | 10.04 | 10.05 | 10.28 |
| only one key of each holder | 0.44 | 0.45 | 7.44 |
| only one key of each holder that is itself waiting | 0.44 | 0.45 | 0.37 |

Neither was kept, since each would hide cycles that are now found in time. A key can have several holders, and a `PEEK` sees the first. And an owner is not told when a large transaction waits elsewhere, or one whose client is paused.
The last could be a second list in the answer, whose calls go ahead of the others. That was not built. It would still miss the 2 s where thousands of the holders wait.

`TestACycleEndsInTimeThoughItsCallIsAmidABurstOfCallsThatAllWait` in `lab/sim/world` is marked as expected to fail.
