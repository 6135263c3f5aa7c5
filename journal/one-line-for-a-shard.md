# One line for a shard that is away

- **Problem.** In `rough-night`, those who needed none of the lost shards were fine during the outage, and suffered when the shards came back. One run in three never recovered.
- **Options.** Pace only new transactions, as before; or put retries and waiting holders into the same backlog, and let lock waits slow it.
- **Choice.** One backlog for all three.
- **Deciding number.** Their p99 was 37 and 111 ms before, and 29 and 7 ms with one line, in turn on a busy machine.
- **Status.** It stands, but the pace is now fixed: see [credit](credit.md).

*The code of what lost.* Pacing only new transactions is in b248ccf. The rows of the table of paces have no commits of their own.

Three crowds came back to a recovered shard, each at its own pace. New transactions were [replayed from the backlog](replaying-a-backlog.md). Those that had yielded were let go by the owner.
And those that held only cold keys had never had to yield, so they were all sent at once. Before yielding, the last two had been refused and were spread out by `Run`'s backoff, by accident.

On a machine short of CPU it was worse. The burst overloaded the owners, calls were refused, and `Run` retried each within 200 ms: 4.8 million retries in a few seconds, until leases ran out.
A refusal is of no use to `Run`. So under it a new transaction waits in the backlog, and one that was refused with locks in hand waits there, holding nothing, before it tries again.

## The pace

A backlog goes at 1.5 to 4 times the rate at which it came, by how long calls take. That left out calls that had waited for a lock, but hot keys run out before the CPU does.
The p99 of those who needed no lost shard, in ms, in three runs on a host that took away two cores on average:

| | p99 | worst second | the pile was gone after, s |
| --- | --- | --- | --- |
| waits left out | 10,289, 37, 25 | 11,207, 72, 46 | never, 1.2, 1.2 |
| at most twice as fast | 22, 10, 33 | 55, 20, 100 | 3.2, 2.6, 2.8 |
| **waits counted** | 17, 28, 17 | 27, 48, 36 | 1.3, 1.3, 0.9 |
| waits left out, and no admission | 69, 53, 56 | 146, 115, 112 | 1.6, 1.5, 1.6 |

The second row was a change of one constant, and was not committed. **A wrong guess:** we put the run that never recovered down to a waiter that had used up its three yields and then held a hot key for the rest of a settlement.
Three more runs had no such waiter. In one of them, on a starved machine, the hot tables simply could not carry 40,000 a second and the pile too.
