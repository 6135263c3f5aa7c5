# Seeds of the simulator that still fail

Ids: none (found later). State: open.

**Found by** the simulator, under [the narrower oracle](../standbys-in-the-simulator.md).

About one seed in 28,000 fails. None in these sweeps broke exclusion or a fence, or brought a transaction back. Any change to the core gives a seed another course, so replay one at its commit: `rowlock-lab sim --seed N`.

| commit | seeds | failed | of those, late cycles |
| --- | --- | --- | --- |
| `257ddf8d` | 340,000, from 57000000 | 35 | 32 |
| `99942446` | 195,000, from 58000000 | 35 | 18 |
| `353e763b` | 150,000, from 80000000 | 13 | 7 |
| `200f05d7` | 28,881, from 80600000 | 0 | 0 |
| `391b7ce2` | 70,558, from 81000000 | 0 | 0 |
| `59b8f2a3` | 116,554, from 82000000 | 4 | 1 |
| `c64af51d` | 226,638, from 83000000 | 8 | 4 |

Not all of the fall since `353e763b` is the system's. The oracle has since come to allow these:

- A wait that only failed processes knew of does not count. That is [an open bug](../lost-waits.md#what-no-protocol-can-do).
- Nor does one that its owner has refused for the exact limit, or that an `Attach` or the end of a prepared transaction's lease has withdrawn.
- After several faults it takes off the outage what one failover cost the cycle's own shards, 0.75 to 1.1 s. It took 1.1 s whenever any node had failed over.

The seeds from 1,000,000,000 are rich in faults that strike a cycle. They found most of what was mended.

## What is left

These are at `c64af51d`, but for the last.

| seeds | what happens |
| --- | --- |
| 83204405, 83212694, 83099540 | [A failover outlasts the cycle's 2 s](a-cycle-outlasts-a-slow-failover.md). The first two have a lease of 3 s. In the third the owner could send but not hear, and was replaced after 1.85 s. |
| 83032938 | No owner has a wait of a dead client's `LockAll`, after two failovers. It was not traced. |
| 83029742, 83146999 | A retry comes back over 0.5 s late: once after a shard was out of reach for 5 s, and once from a long queue. They were not traced. |
| 83184515 | A connection to an overloaded owner stalls, and the transaction is aborted after 1.07 s, so its lease was shorter than the default. By reading, its client waits 0.9 s there before it dials again, and the oracle allows 0.6 s. |
| 83152266 | An `Attach` loses to the delayed one of a client that has died. Rule 27.7 allows that, and the oracle does not. |
| 82049706, at `59b8f2a3` | With little lock memory, a promotion seems to have kept one of a call's two waits in a shard. The other, which the searchers had, did not count beside it. |

## Older ones

| seed | what became of it |
| --- | --- |
| 59063694 at `719a38f8` | A silent client's waiter had been mirrored, and as a victim it waited for a dead standby. [No waiter is mirrored so any more](../lost-waits.md). |
| 58063626 at `99942446` | The oracle's fault. The call was refused while its transaction held nothing in that shard, and returned after another call had been granted there. |
| 11434 at `ebf17b31` | Open. Two calls that span shards recall each other's parts over round trips of 0.57 s. A round takes 3 s, and rule 2.5 ends that only after 16, so no call returns for 30 s. No later sweep has drawn it again. |
| 56140500 at `9c3ffd97` | The workload's fault: the lease of the client that attached was shorter than its round trip. |

This file's history has the earlier ones. Those that were not traced never got a cause, and nor did [five older ones](seeds-that-fail-and-were-not-traced.md).

This stays open until a sweep of 200,000 is clean.
