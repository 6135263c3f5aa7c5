# The searchers keep the waits of a lost owner

- **Problem.** A wait that is not mirrored is known to its client and its owner. If both failed, a cycle through it stood until the client's lease ended. That was over half of the simulator's failures.
- **Options.** Mirror a waiter once its client is silent, as before. Mirror whoever waits for a mirrored branch. Stream waits to the standby without waiting for it. Or use the copy that exists anyway, at the searchers.
- **Choice.** The searchers keep an epoch's edges, and ask the next owner whether each waiter's client has come. If one has not, that owner checks the wait by its keys, and its cycle is tried like any other.
- **Deciding number.** In seeds that are rich in such faults, 28 of about 58,000 had a late cycle or a late victim before, and 7 of about 116,000 with this change alone. Ten more of those were cut short by a fault of the simulator.
- **Status.** Superseded by [silent-clients](silent-clients.md): no wait outlives its epoch any more. [The proof below](#what-no-protocol-can-do) stands, and is why a silent client's lease gave way. Rule numbers here are of their day. At first such a cycle aborted the lost waiter, under an earlier rule 12.7.

*The code of what lost.* The mirroring of silent waiters is `owner/carry.go` at `353e763b`. The abort of the lost waiter is `owner/lostwait.go` at `e592ee16`. The others were only weighed.

## The options

| option | what it leaves | what it costs |
| --- | --- | --- |
| Mirror a waiter after 0.5 s of silence, under a longer lease | any owner that fails within those 0.5 s, or before the client; and all default leases | A transaction was mirrored that rule 26.1 does not name. As a victim it then waited for a dead standby, for up to 2.1 s. That was 5 of the 13 failures in 150,000 ordinary seeds. |
| Mirror whoever waits for a mirrored branch | a stream that stalls first, waits of over 1,024 keys, and full memory | Each payment behind a settlement would wait for the standby, at its grant and at its release. |
| Stream waits, and do not wait | the same | A promotion can bring back a wait that had ended, and so make a live transaction the victim of no cycle. |
| Keep the reports | a wait that was never reported | Nothing until an epoch ends. Then one lookup for each waiter and holder, every 100 ms until its client is back. |

Reports are hints, so the last option has the third's danger. The first answer was to abort the transaction whose wait was lost, with `ErrAborted` and whatever its weight. That was a guess which only chose who suffered by it, and a settlement could lose to a payment. [The present answer](#a-true-verdict) checks the wait instead.

A young wait used to go to the first searcher alone, which a zone can take with it. So one for a mirrored branch now goes to all at once. No other holder outlives its owner.

Shadows are still carried by moves and standbys, since they also show holders that come later.

## A true verdict

A lost hop makes two claims, and each is checked where it can be.

| claim | who checks it | how it knows |
| --- | --- | --- |
| The holder is in the way. | the next owner, in its lock table | Each edge to a holder names its key or range. The searcher only keeps that, and hands it back. |
| The call is still out. | the next owner, and the one where the cycle waits for that transaction | A client's `PROGRESS` says which of its calls have ended. Moves and standbys carry that. |

So the hop is pinned and confirmed like any other, parts are recalled, and the weakest member gets `ErrDeadlock` with the whole cycle. A prepared transaction's wait needs no exception any more.

With the keys alone, and the lowest open call in whatever `PROGRESS` was sent anyway, 3 of 18,700 seeds had a victim of a call that had returned. Each piece that followed has its scene in `lab/sim/world/lostwait_test.go`:

| how the word was missed | what was added |
| --- | --- |
| Searchers other than the first get reports only every 20 ms. | The end of a wait for a mirrored holder goes to all at once. |
| The shard that had been told then moved. | Streams carry it. |
| The call had never been announced as waiting, so its end changed no progress. | A waiting call that fails always sends one. |
| The lock on the cycle was taken only afterwards. | A `LOCK`'s floor counts as such word too. |
| An earlier call was still out. No seed drew this. | 16 bits for the calls above the lowest. |

The other design was to have the next owner restore the wait as a real shadow. That needs a new branch there, which `RESUME` would then take for locks that had survived. It was not built.

## What no protocol can do

A client fails. One of its calls has either not left it, or has reached only an owner that fails before it has sent another message. Let that call ask for a key of H, and let H wait for a key of the caller.

1. Take a second run, which differs only in that the call asks for a free key, or is never made. No process that survives gets a different message, so all do the same in both.
2. In the second run there is no cycle, and the client may only be paused. Rules 13.1, 17.2 and 17.3 then forbid aborting anybody before its lease has ended.
3. So in the first run nobody is aborted before then either.

To announce each call to the transaction's other owners first would only move the moment: the client can fail before that. The default lease ends such a wait in 1.55 s. A failover begins a mirrored transaction's lease anew, because its client may use its second of pause just as the shard comes back. Then it is about 2.4 s.

The end of a call can be lost in the same way. Let an owner report a wait, and then be cut off together with that client. In one run the call is withdrawn there, and in the other it is not. The survivors get the same messages, and the second run has a cycle that must end in 2 s. So the first has a victim too, although its owner had heard.

For the parts of one `LockAll` the first argument fails, since each part could name the others. That stays [an open bug](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md).

The oracle forgets a wait at a failover only if no audit found it older than 3 ms and one message's delay, at an owner that had a searcher, or once all the coordinators of that time have died. It counts again as soon as its client is in touch. Audits are 50 ms apart, so a single seed can miss a report that is late by less than that.

## Wrong guesses

- That a wait could be forgotten once the next owner had its shadow. That shadow can then be refused for lock memory.
- That a client's `RESUME` shows that it has asked again. It can fail in between, so it must be heard for another second, or for 100 ms after an UNDO. 100 ms and two round trips were too little on a route that had just turned slow.
- That an UNDO always withdraws something at the next owner. One that found nothing left the lost wait standing, and twice in 55,000 seeds a transaction was aborted for a call that had returned. Any UNDO now ends it, and the oracle requires the call to be out.
- That a client which has resumed, and has not asked again in 0.3 s, must be deaf. A model-run review showed one that had nothing to repeat, since its isolated owner had confirmed the withdrawal (`TestAWaitThatEndedAtAnIsolatedOwnerClosesNoCycle`). No wait counts while its client is heard.
- That no edge need lead to a victim. A standby that has missed the verdict brings it back, so those to a mirrored one now stay until its locks go (`TestACycleEndsInTimeThoughAFailoverBringsItsVictimBack`).
- That the weakest member could pay for a prepared one's lost wait. In seed 82043318 at `59b8f2a3` that aborted a healthy transaction, whose new branch had been taken for the holder's. Both are mended: only a branch that has survived counts.
- That `streamHead` could pass on which calls have ended. It takes a copy that is still being filled to be up to date, so a grant was answered too soon. Two of 11,000 rich seeds showed that before it was merged.
- That a hop into a call which is over could simply lapse. The searcher then rested that edge again and again, which hid a real cycle that shared it. It is the stale wait that must rest (`TestALostWaitThatIsOverHidesNoCycleThroughAnotherCall`).
