# Impatient calls for a rushed key have a line of their own

- **Problem.** With a machine of 32 cores to itself, [the sale](flash-sales.md) of 15,000 buyers still took the orders' p99 from 1 ms to between 95 and 246, in six runs of six. Retries under short deadlines, or within one transaction, were hardly slowed.
- **Options.** More threads at the owner; a window that does not narrow; a cheaper wait; or a line in the client for the calls that are likely to time out.
- **Choice.** The line. It is clocked by grants and by round trips, so it holds calls back only while their owner is behind.
- **Deciding number.** The orders' p99 is 4.1 to 7.1 ms on that machine, in ten runs of ten. In the simulated world it is the calm one under deadlines of 30 ms, where it was eight times that.
- **Status.** It stands. Three times the calm p99 is [still missed](#what-is-left) on real processes.

*The code of what lost.* Each variant was a changed line, and is described below. All runs were model-run.

## Where the orders' time went

An order makes three calls, to three owners. We timed each, on an AMD EPYC virtual machine of 32 cores that ran nothing else.
The calls to the owners of the shops and of the orders kept a p99 of a few milliseconds. The call to the owner of the stock had a median of 130 to 250 ms, from 0.2 s after the first timeouts.

The stock is one table, so one mutex. In a profile of the rush it was taken for about three quarters of the time, and its thread also made the system calls.
No step was over a quarter of that. So the owner was full, and gave less credit. Buyers and orders both hold a shop's row by then, and stood in the same line for it.

| each alone, in single runs | the orders' p99, ms |
| --- | --- |
| unchanged | 284, 318 |
| on 12 of the cores | 226 |
| the owner adds a thread when two links wait, and not eight | 633, and calls were refused |
| the client's window never narrows | 335, and seven orders failed |
| buyers with no timeout | 4.4 |
| **the line** | 5.5, 7.2, 8.2, 8.7, 11.9, 13.1 |

Those p99s are of the sale's first 4 s. A cheaper wait would only move the edge, and was not tried.

## The rules

1. When a wait is withdrawn, the owner's answer names the key that stopped it. The link takes that key to be *rushed* for 0.2 s.
2. A call for a rushed key whose timeout or deadline is within 1 s stands in a line of its own, behind all other calls.
3. One leaves for each such call that is granted, and one more in each round trip. The oldest goes first, unless it has used half its patience.
4. A call that times out in the line sends nothing, so its transaction's thin grants stay thin. It takes a pause, by the pace at which the key has served this client.
5. It may end there only if the owner has named a blocker of the key since it began. Otherwise it is sent after all, so that its error names one, or it gets a key that is free. While that call's answer is on its way, others name the last blocker that is known.

[An earlier trial](flash-sales.md#each-part-alone) sent four calls for a key, and let the rest wait in the client. It was dropped for four faults, and this design avoids them as follows.

- *It hid deadlocks.* A call in this line ends within 1 s by its own timeout, and is there only while the owner is behind.
- *It lost the order.* A call keeps its age at the owner. Only calls that would time out are passed.
- *It named no blocker.* That is rule 5.
- *Its bound grew with the clients.* This one does too, but is one unread call for each client, and not four waiting calls for each key.

Only a call for up to 64 keys of one table and shard stands in the line. A `LockAll` that spans tables holds parts while it waits, and its owner must be able to recall them.

## Wrong guesses

- *That the last pause which the owner gave would do for those who time out in the line.* The owner then sees few timeouts and gives none, and the buyers' other calls fill it.
- *That a `PING` is needed whenever no reply is due.* Any reply ends that state, so each `PING` brought more, up to 80,000 a second. The orders' p99 was 40 to 300 ms. There is now at most one for a round trip.
- *That every call without a fresh blocker could be sent after all.* Under deadlines of 30 ms a late answer then brought more such calls, and the orders' p99 was 61 ms.
- *That the key's pace is enough for the pause.* At a key that had stopped, 100 callers then paused for 0.8 s. A link now lets one return each millisecond in any case.
- *That any call for a rushed key would have to wait.* A second, model-run reading found two that need not. Beside `NoKeyUpdate` buyers with deadlines of 30 ms, 925 of 1,500 `KeyShare` calls timed out in the line, and 7 did without it.
  And an item's holder that asked for it again stood behind its own waiters, so the item sold a fifth slower. The line now takes only the modes that have timed out, and no call of a transaction that may hold a rushed key in that shard. `TestARushHoldsUpNoCallThatNeedNotWait` failed before.

## What is left

- The whole sale ran ten times on that machine, one at a time, before other modes were kept out of the line. The orders' p99 was 4.1 to 7.1 ms, against 0.9 to 1.1 before the sale. Nobody failed, and the last buyer finished after 4.7 to 5.2 s. So it is four to seven times the calm one. Patient buyers alone make it 3.4 times.
- A merchant's overloaded account has no timeouts, so the line does nothing for it. It was not measured again.
- Callers that repeat a call of 40 ms within one transaction no longer hurt the orders: in the simulated world their p99 was 4.9 s. But the items then sell at 86% of their capacity. With 200 ms it is over 90%.
