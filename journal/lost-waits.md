# The searchers keep the waits of a lost owner

- **Problem.** A wait that is not mirrored is known to its client and its owner. If both failed, a cycle through it stood until the client's lease ended. That was over half of the simulator's failures.
- **Options.** Mirror a waiter once its client is silent, as before. Mirror whoever waits for a mirrored branch. Stream waits to the standby without waiting for it. Or use the copy that exists anyway, at the searchers.
- **Choice.** The searchers keep an epoch's edges, and ask the next owner whether each waiter's client has come. If one has not, and its wait closes a cycle, that transaction is aborted.
- **Deciding number.** In seeds that are rich in such faults, 28 of about 58,000 had a late cycle or a late victim before, and 7 of about 116,000 with this change alone. Ten more of those were cut short by a fault of the simulator.
- **Status.** It stands. Rule 12.7 is new. What no copy can cover is a known issue, [as shown below](#what-no-protocol-can-do).

*The code of what lost.* The mirroring of silent waiters is `owner/carry.go` at `353e763b`. The other two were only weighed.

## The options

| option | what it leaves | what it costs |
| --- | --- | --- |
| Mirror a waiter after 0.5 s of silence, under a longer lease | any owner that fails within those 0.5 s, or before the client; and all default leases | A transaction was mirrored that rule 26.1 does not name. As a victim it then waited for a dead standby, for up to 2.1 s. That was 5 of the 13 failures in 150,000 ordinary seeds. |
| Mirror whoever waits for a mirrored branch | a stream that stalls first, waits of over 1,024 keys, and full memory | Each payment behind a settlement would wait for the standby, at its grant and at its release. |
| Stream waits, and do not wait | the same | A promotion can bring back a wait that had ended, and so make a live transaction the victim of no cycle. |
| Keep the reports | a wait that was never reported | Nothing until an epoch ends. Then one lookup for each waiter and holder, every 100 ms until its client is back. |

Reports are hints, so the last option has the third's danger. Two rules remove the harm. The one who pays is always the transaction whose wait was lost, whose client is out of touch. And it gets `ErrAborted`, which any fault may cause, and not `ErrDeadlock`, which says that the cycle was real. A prepared transaction cannot pay, so its waits are not kept.

A young wait used to go to the first searcher alone, which a zone can take with it. So one for a mirrored branch now goes to all at once. No other holder outlives its owner.

Shadows are still carried by moves and standbys. They are exact, so their cycles get a true verdict, and the right victim.

## What no protocol can do

A client fails. One of its calls has either not left it, or has reached only an owner that fails before it has sent another message. Let that call ask for a key of H, and let H wait for a key of the caller.

1. Take a second run, which differs only in that the call asks for a free key, or is never made. No process that survives gets a different message, so all do the same in both.
2. In the second run there is no cycle, and the client may only be paused. Rules 13.1, 17.2 and 17.3 then forbid aborting anybody before its lease has ended.
3. So in the first run nobody is aborted before then either.

To announce each call to the transaction's other owners first would only move the moment: the client can fail before that. The default lease ends such a wait in 1.55 s. A failover begins a mirrored transaction's lease anew, because its client may use its second of pause just as the shard comes back. Then it is about 2.4 s.

For the parts of one `LockAll` the argument is weaker. A part that has been granted is not yet held, so an owner could take it back without aborting anybody. That [was built once, and left out](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md). So that case is no physical limit.

The oracle forgets a wait at a failover only if no audit found it older than 3 ms and one message's delay, at an owner that had a searcher, or once all the coordinators of that time have died. It counts again as soon as its client is in touch. Audits are 50 ms apart, so a single seed can miss a report that is late by less than that.

## Wrong guesses

- That a wait could be forgotten once the next owner had its shadow. That shadow can then be refused for lock memory.
- That a client's `RESUME` shows that it has asked again. It can fail in between, so it must be heard for another second, or for 100 ms after an UNDO. 100 ms and two round trips were too little on a route that had just turned slow.
- That an UNDO always withdraws something at the next owner. One that found nothing left the lost wait standing, and twice in 55,000 seeds a transaction was aborted for a call that had returned. Any UNDO now ends it, and the oracle requires the call to be out.
- That a client which has resumed, and has not asked again in 0.3 s, must be deaf. A model-run review showed one that had nothing to repeat, since its isolated owner had confirmed the withdrawal (`TestAWaitThatEndedAtAnIsolatedOwnerClosesNoCycle`). No wait counts while its client is heard.
- That no edge need lead to a victim. A standby that has missed the verdict brings it back, so those to a mirrored one now stay until its locks go (`TestACycleEndsInTimeThoughAFailoverBringsItsVictimBack`).
- That the weakest member could pay for a prepared one's lost wait. In seed 82043318 at `59b8f2a3` that aborted a healthy transaction, whose new branch had been taken for the holder's. Both are mended: only a branch that has survived counts.
