# Deadlocks that a sharded call has not come to yet

- **Problem.** A call on a sharded table asked its shards one after another, so a cycle through a shard that it had not reached was invisible.
- **Options.** Document the limit; ask all shards at once; ask the rest after a long wait; let probes carry the keys; or send scouts, which wait and reserve nothing.
- **Choice.** Scouts.
- **Deciding number.** Such a cycle stood for 5.007 s, as long as a bystander held its key. With scouts it ended in 0.3 s.
- **Status.** It is replaced by [spanning-calls](spanning-calls.md), which is the second option.

*The code of what lost.* Scouts are in 3df8beb, and their earlier versions in 5222bfd, 73a801b and e483cff. The other options were not built then.

## The problem

A call on a sharded table asks its shards one after another, in the same order everywhere, so that two single calls never deadlock. But B can hold 32 and ask for {47, 44} while A holds 44 and asks for 32.
If a bystander holds 47, whose shard comes first, no owner knows that B wants 44. The two are deadlocked all the same. On an idle node, with a bystander that held for 5 s, the victim came after 5.007 s.
[The independent check](checking-the-promises.md) found it, since it judges by what callers see. The simulator reads waits off the owners, and so could not.

| option | why not, or why |
| --- | --- |
| Document it as a limit | What we did first (18de2fe). But the 2 s are promised for every real deadlock, and this limit is not physical. |
| Ask all shards at once | Two single calls on the same keys then deadlock all the time. Not built. |
| Ask the remaining shards at once after a long wait | The same, for just those calls that a long holder has gathered in one queue. Not built. |
| Let probes carry the keys to come | A probe has a fixed size, a sweep would need the keys too, and no edge could be confirmed by its stamp. Not built. |
| **Send scouts: calls that wait, but reserve nothing and are never granted** | **Chosen.** Owners read a scout's edges off the holders like any other, so probes, pairs, sweeps and moves needed no change. |

Scouts add no false cycle. The call cannot end without the key, so the edge is real; and among single calls each edge leads to a transaction at a later shard.

**When.** A call sends them once it has waited 250 ms in all, and only if its transaction may hold something. Our first thought was to send them when the transaction is nudged, which needs no timer.
That misses a cycle whose edges all lie ahead, in which nobody blocks anyone yet (`TestACycleThroughShardsThatItsCallsHaveNotReachedIsBroken`).

**Cost.** A call that waits that long sends a scout and a withdrawal to each later shard, and its release goes there too. Each scout counts as a waiter in `rowlock status`. Other calls pay nothing.
The new request made this version 2 of the protocol, and a status of their own for those turned away made it 3.

**Result.** In 150,000 simulator seeds, 2,085 of 531,000 victims were chosen at a scout, and no promise was broken.

## Too many at once

**A wrong guess:** that this cost was small. All who stand behind one holder fall due together, and their scouts left in one tick, past the window and the gate. On a real node with three cores, one client made
20,000 calls of 64 keys behind one holder. Without scouts nothing failed. With them the idle holder **lost its lease**, and 6,890 calls were refused.

Now a client sends at most 256 a tick, and none to an owner that is behind, and begins no more calls' scouts once 1,024 are out. A transaction that is nudged goes first, also to such an owner, and may go on to 8,192: a cycle with any edge that an owner knows has such a member.
The same run then failed nothing. A first version (5222bfd) allowed four times as many, and told each scout's owner of every grant by a probe. It lost leases when the calls moved on, or were released together.

In simulation, 3,000 such calls at 16 owners where a message costs 100 µs; transactions aborted once the holder lets go:

| clients | no scouts | 5222bfd | 73a801b | with the owner's cap |
| --- | --- | --- | --- | --- |
| 16 | 0 | 3,000 | 0 | 0 |
| 200 | 0 | 3, and an idle holder | **2,834** | **2** |

No cap of a client's own can know of 199 others. Making a call stop at the gate though its scout had been there did not help (2,169). So an owner now keeps only 256 scouts of transactions that block nobody; with 1,024 there were 11 to 256 aborts, by variant.
A refused scout leaves nothing behind, and its client tries again after a second. Refusals alone made it worse at first, since each freed room for another: such scouts now leave at 8 a tick.
The two that remain went away when the clients had connected beforehand; there a new connection costs an owner 2 ms.

A real node is far faster: at 73a801b, with 200 clients and 20,000 such calls it lost no lease in two runs, and refused 14,134 and 15,062 calls as overloaded, against 18,316 and 18,678 without scouts.

## Only those who block someone stay

**The cap was wrong too.** The independent check filled it with six calls of 64 keys on an idle node. Two transactions whose edges both lay ahead then stood deadlocked for as long as it watched.

But the scout of a transaction that blocks nobody is on no cycle. Its only use is to tell those in its way that they block someone. So the owner now nudges them, and turns it away with nothing kept.
A nudged transaction sends scouts that stay, which nudge the next member, and so on round. The last call to join a cycle sets that off. **So must a grant**, which we missed at first: with 20 other calls waiting, such a cycle stood for 4.6 s. In case a nudge is lost, a client sends four calls' scouts again each second.

Such a cycle is now broken within a second beside jams of up to 200 calls (`TestAJamHidesNoCycleWhoseEdgesAllLieAhead`), and the run of 200 clients above aborts nobody. The cap of 256 and the pause after a refusal are gone.
`Release` still waits for the failover of a shard that has a standing scout of the transaction.

Such a nudge also started a probe, at a holder that waited for nothing. The simulator caught that in 5 of 140,000 seeds at 82a5912, after passing the 15,000 tried before; it now starts none.

## Caps that hid a cycle for good

A client still sent only 1,600 a second of the scouts that are turned away, and it and each owner kept 8,192 of the others. Whoever came after those found no room, for as long as the jam lasted.

| option | why not, or why |
| --- | --- |
| Fail the calls that cannot be scouted in time | Rule 12 would always hold. But a holder that stalls for 3 s would then fail innocent calls, which is far more common than such a cycle. Not built. |
| Keep only the scouts that meet a holder, always | A key that was free can be taken later, so every blocker would have to scout again four times a second. Standing is cheaper while there is room. Not built. |
| **Pace by answers, and let scouts take turns** | **Chosen.** |

A client now sends twice as many each tick as were promptly turned away in the last, from 32 to 1,024, and has no cap of its own. An owner with 8,192 keeps only those that meet a holder, and each puts out the oldest (at 8d4aaec, where this was measured, only from 32,768).
Seconds until a cycle whose edges all lie ahead is broken, on one real node with one client, five cores, one run each. The jam's calls have 64 shards; "never" is 14 s or more.

| the jam | before (e483cff) | a call's scouts together | in turn, in every line that a call had joined | **now** | now, if the cycle's calls have 64 shards too |
| --- | --- | --- | --- | --- | --- |
| 200 that came just before | 7.8 | 0.6 | 0.3 | 0.3 | 0.6 |
| 1,000 | never | 1.6 | 0.4 | 0.4 | 1.7 |
| 140 that block a writer | never | 0.3 | 0.3 | 0.3 | 0.3 |
| 2,000 | never | 1.9 | never | 0.3 | 0.3 |
| 2,000, whose scouts all meet a holder | never | 3.2 | never | 0.3 | 1.9 |
| 20,000 | never | never | never | 0.7 | **never** |

Cancelling the whole jam at once took at most 0.4 s, and cost no lease.

**Wrong guesses.** That taking turns could only help: each nudge refilled a transaction before it had left the urgent line, which then never emptied, and starved the other. And that a scout which had been put out could wait for its
slow repeat: two members' scouts then never stood at the same time. A nudge for a new wait now makes them urgent again.

What is left is a rate. The last jam needs 1.3 million scouts.

## With every shard on one owner

The tests' jams were spread over 16 owners, and mostly found their keys free. A review of 8d4aaec simulated one owner, and a holder in every shard.

| what it found | why | now |
| --- | --- | --- |
| Beside 900 calls of one client, or one call each of 100, a cycle with one edge ahead stood for the 6 s tried | Scouts' nudges ran the allowance for periodic ones into a debt with no bound | 0.3 s. A scout's first nudge is free, and the rest have their own allowance. |
| At an overloaded owner, a cycle all ahead stood until the flood ended, 9 s later | That owner got no scouts of those who block nobody | 0.4 to 0.6 s. It gets ten a second from each client. |
| At 50 µs a message, a broken connection aborted all of one client's 600 calls; before 8d4aaec, none | 32,768 scouts went again at once | None. The cap is 8,192, and a ring of 8 beside 400 calls of 100 clients takes 1.5 s instead of 0.6. |
| At 25 µs, the holder's release aborted 592 of 16 clients' 600, and 234 with the lower cap | Each grant sent a call's scouts and weight again, since it looked as if it waited | None; at 50 µs 40, and at 100 µs 463. A call stands still only once its owner has read it. |

With caps of one and two, the simulator also made the client panic in one of 60,000 seeds. That needed no full owner, only a second call (`TestACallCanEndWhileItOwesScouts`).
