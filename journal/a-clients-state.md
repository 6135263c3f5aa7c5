# A client's state: five named states, and doubt as a reading of the clock

- **Problem.** The client's half of the protocol had 7,100 lines. A waiting call had 15 booleans, most of them added to mend one case, and each multiplied the cases.
- **Options.** Port it to the new messages, or write it anew from the model's client. For doubt: a state of each branch with a question to the owner, or nothing but the time. For a sharded table's limit: count other calls' keys in full, or merge them.
- **Choice.** Anew. A transaction, a call, a part, a branch and a route each have one state, and one `step` does all that a call can do. Doubt has no state. A recount merges, one call at a time.
- **Deciding number.** 4,000 lines with comments, where the aim was 3,000. A short transaction takes 2.7 µs of the holder, with packing and encoding, and allocates nothing.
- **Status.** It stands.

*The code of what lost.* The earlier client is `internal/core/holder` at 97072280. The recount that does not merge is in c626d630.

## What went, and why it could

| earlier | now |
| --- | --- |
| A branch was *doubted*, and after a longer silence had to ask its owner by CHECK. | A session that speaks again has kept its locks, and a new one is trusted only after RESUME. So a transaction is in doubt exactly while `now` is past some route's trust. |
| A call that had been granted could no longer fail, so a doubt that held it up needed its own bookkeeping, and a stale first grant was asked for again. | A call is open until it is handed back. One that is held up can still be undone, like any other. |
| A part was *refused*, *contended*, *passive* and more. | A part has six states. Only the first refused part matters, so the call keeps one pointer, and nothing is sorted. |
| A repeat kept its id, and each answer was checked against its link. | A repeat gets a new id, so a late answer matches nothing. |
| A window, a waiting room, backlogs and three rules for shedding. | Two lines of branches for each link, and one patience of a second. |
| A watch for each obstacle, with places and a pace. | The retry's call sends one AWAIT, or for an absent shard one PING. |

Dialling, and what counts as a silent link, were ported as they were. Each of their rules answers a bug that the protocol does not remove.

## Choices, each by itself

**A release in doubt still waits.** Any answer to a RELEASE proves that the locks lasted, so sending it at once looked simpler. But if only the answer is lost,
RESUME says that the branch is missing, and a released branch looks just like a reaped one. A cut of one direction for under a second would then fail a `Release` that had lost nothing.
So only the branches that are in doubt wait, and the others are released at once.

**A call's own parts do not make it go first.** The first guess was that a transaction with any weight is a holder, and goes ahead of newcomers. With that line alone changed,
the longest wait among 12 callers of a `LockAll` on one fee account was 395 turns when that table came last, and 22 on a sharded table. It is now 12 in every order.

**A recount merges the keys of concurrent calls.** The first version asked only how many of the call's own keys were new, and counted those of other open calls in full.
That keeps the limit, but it refused calls that fit, and three tests of concurrent calls failed. No cheaper rule is exact: the client cannot know which of another call's keys are held already.
So the call PEEKs for the union, and the calls of one table take turns. That is 160 lines, where the recount had 355. It gives up two things:

- Calls whose guess is refused are counted one for each round trip, and have no edges meanwhile. The earlier client counted many at once.
- One step merges at most about 100,000 integers, or 8 MB of long keys. Beyond that the other calls' keys count in full, so a call that overlaps them can be refused although it would fit.

*Both have since ended: see [admitting-calls-at-a-limit](admitting-calls-at-a-limit.md).*

**The requests of a `LockAll` in one table are one part.** They have one grant, so each of them reports the whole of its `Waited`, whichever key was in the way.

**Pools for branches and requests.** Without them a short transaction takes 3.8 to 4.0 µs and makes six allocations of 1.2 KB in all. With them it takes 2.6 to 2.8 µs
(`go test ./internal/core/holder -bench .`, on a busy machine). In a generator of `uniform` on one core the holder then takes a fifth of the CPU, and the generator's own check of exclusion as much.

*The scenes of overload have since replaced this, and brought the backlog back: see [porting-scenes-of-links](porting-scenes-of-links.md).* **Whoever has had a turn at the credit joins the newcomers' line.** With a strict preference for transactions that have begun, one call of millions of keys would take all of a link's credit until it had left. This was reasoned, and not measured.

**A PING follows a request that is unanswered after a tick.** A node drops a request for a shard that has just left. Without the PING that silence would pass for the node's, and its other shards would count as away.

Frames that go out together made 10,000 integers, and 1,000 keys of 256 bytes, take 1.1 round trips of 20 ms. They took 7 and 16.

## Tests that changed

| test | why |
| --- | --- |
| `TestACycleAfterAHolderCoarsenedOverTheKey` | Changed rule 14: weight is fixed when a call begins, so the survivor now locks two keys beforehand. |
| The gateway's tests of a victim that has not been told: those that use `stallVictim`, `TestAVictimThatHasSentNoKeepAliveKeepsItsLocksUntilItKnows` and `TestAVictimThatIsHeardButDoesNotHearKeepsItsLocksOnlyWhileItMayTrustThem` | Changed rule 15: it can lose its locks untold. They now check that the winner has the key only after the caller's trust has ended, and within 2 s. The known issue of a caller in HTTP/1 that does not acknowledge is one of them, and passes by that rule. |
| `TestNobodyYieldsForACallThatItsCallerHasCancelled`, `TestNorForANewCallUntilItsCallerHasShownThatItWaits`, and the known issue `TestNorForOneThatItHasCancelledInHTTP1` | Gone, by changed rule 24: a waiter counts until its owner hears it withdrawn. No owner asks a client anything. |
| The four known issues of a victim through a call that a caller of the public API has cancelled | Gone, by changed rule 13: a call counts until its owner hears it withdrawn. |
| The earlier holder's own tests of its window, its merge, its spans, its relayed questions and its last savepoint | Their mechanisms are gone. A savepoint is a call's number, and cannot run out. |
| `TestOnlyItsOwnConnectionVouchesForAGrant` and `TestAConnectionIsHungUpOnceANewerOneHasFencedIt` | Their mechanisms are gone: an open route has only its own session's trust, and no answer on a fenced one matches a request. `TestAGrantFromAFencedConnectionIsNotBelieved` is ported, with a scripted node. |
