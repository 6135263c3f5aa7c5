# An owner takes a lease of one second at most

- **Problem.** A starved owner took a lease of up to 3 s by itself. If it then failed, a deadlock in its shards stood for up to 3.8 s, where 2 s are promised.
- **Options.** End cycles while their shard is away; never lengthen a lease; lengthen it to 0.75 s and keep the grace; or lengthen it to 1 s with no grace.
- **Choice.** The last. A node that keeps standing still for longer is given no shards for balance.
- **Deciding number.** A node that stands still for 1.2 s in every 4.2 fails over twice in a minute. It was once before, and 15 times with the shorter lease alone.
- **Status.** It stands, and amends [leases-finished](leases-finished.md). A node that keeps standing still now counts as [sick](sick-nodes.md). [An operator's longer setting](bugs/a-cycle-outlasts-a-slow-failover.md) still delays cycles.

*The code of what lost.* The longer leases are in c4073806. The other options were not built.

## Why the longer lease must give way

Let two mirrored transactions close a cycle at an owner just as it falls silent. The cycle ends when one of them is granted the other's key. Nobody may grant that while the owner's lease runs, since the owner may only be cut off, and be granting it too.
The next owner then needs a verdict, which has 0.2 s. And a victim that does not hear it may trust its locks for 0.8 s. That leaves one second of the two for the failover, which is how `lease.Long` is defined.

A standby could take waits and reach the verdict before it may grant. That would save at most the other second, so a lease of 3 s would still not fit, and it would give the lock table one more state.

## How to spend the second

| an owner's longest lease | replaced after a silence of | what it loses |
| --- | --- | --- |
| 0.5 s, never lengthened | 0.75 s | clients beyond about 0.3 s of round trip can trust nothing |
| 0.75 s, and the grace | 1 s | clients beyond about 0.55 s |
| **1 s, and no grace** | 1 s | a killed owner is replaced 0.25 s later than in the row above |

These figures are worked out, not measured. A request now says how much patience it wants, apart from its length. A node that owns nothing still asks for up to 3 s of that, since no cycle waits for it, and a thousand nodes that join at once need it.

**A wrong guess.** At first the coordinators derived the patience from the length. An owner that can send and hears nothing makes four more requests, so it was replaced after 1.3 s, and the new test failed for it in five phases of five. Its second now counts from when the answers stopped.

**A sweep of 17,500 seeds** then had three owners replaced after pauses of 0.81 to 0.83 s. Two had a setting of 1 s, asked every 0.2 s, and had lost their grace. Such an owner now asks every 0.1 s.
The third had heard nothing from stalled coordinators before its pause, and so had the usual lease by the rule above. The oracle now expects the longer one only of a node that is being answered.

## Failing over again and again

A node that is replaced joins again, and was given shards a second later. Three real nodes ran with no load, and one was stopped and continued by signals for a minute. These are its failovers, in one run each:

| it stands still, then runs | stalls | c4073806 | the shorter lease alone | as built |
| --- | --- | --- | --- | --- |
| 0.6 s, 0.4 s | 60 | 0 | 0 | 0 |
| 1.2 s, 3 s | 15 | 1 | 15 | 2 |
| 2 s, 3 s | 12 | 2 | 12 | 2 |

So a node that is held up for over 0.7 s, within 10 s of an earlier delay, says that it is *unsteady*, and for 10 s no shard moves to it for balance. It still takes the shards of a node that fails or stops, since a poor owner is better than none.
To count failovers at the controller would also have punished a node that is merely restarted, and the count would end with each controller.

## What it costs

A starved owner outlasts a pause of 0.85 s, where it was 1.3 s after one delay and almost 3 s after two. Where all machines stand still for longer, the operator must set `rowlock lease`.
