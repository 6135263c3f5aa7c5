# Past waits: an owner follows long waits by the clock, and charges each holder for its own share

- **Problem.** Three seconds after a long wait, nothing in the cluster named its blocker. And a trace charged a whole wait to its first holder, though that left at once and a second held the key for 2 s.
- **Options.** Note the blocker at each look of the lock table. Keep a log of holders, and join it with a wait when that ends. Sample long waits by the clock.
- **Choice.** Sample every 25 ms, from a wait's 50th. A share begins at its lock's own time and ends when its holder lets go, so the times are exact though the looks are not.
- **Deciding number.** A short wait and its release took 8.1 to 8.9 µs at the owner before, and 7.7 to 9.3 µs after, with the same nine allocations. No wait or branch has grown by a byte.
- **Status.** It stands.

*The code of what lost.* The first version kept its line and its pointers in each wait, and was not committed. The other options were reasoned and not built.

The figures are of `go test -run xxx -bench ShortWaits ./internal/core/owner`, six runs each in turn, on two cores of a busy machine. They include the test's own client.

## How to learn who is in the way

| option | why not |
| --- | --- |
| at each look of the lock table | A hand-over looks only at the front of a queue. Followers, companions and tails, which are the long waits, would keep their first holder. And every short wait would pay. |
| a log of holders | A release would have to find out which of its keys somebody waits for. It says nothing of a wait behind a reservation. |
| samples alone | A hot key's holder of 0.2 ms would be charged 25 ms whenever a look met it. |
| **samples, with the lock's time and the holder's end** | A holder is never charged for another's time. One that comes and goes between two looks is not named, and that time is shown as the rest. |

The holder's end also saves the searches. While it has given nothing up, a look is one comparison.

## Bounds

A settlement can have 30,000 waiters. To follow them all would take megabytes that nobody is charged for, and they would push every other wait out of the history.

- A shard follows 256 waits. Once it has 128, it takes at most 8 for one holder or key, so a wait for something else still finds a place. It looks at 2,560 new ones a second at most.
- A node keeps 512 waits in each of three lengths, so a flood of 100 ms waits does not push out one of 30 s. Each has four shares at most, and keys of 64 bytes.
- An answer says when it lacks some. It does not say how many, since those that were missed were not followed to their end.

## Traces

A traced wait has a message of its own again, `BLOCKER`, as it begins and whenever its holder changes. It used to ride on `QUEUED`, on which the client acts, so a traced call did not behave quite as another.
The client calls its `Tracer` once for each share, so a search for a blocker's id adds up to that blocker's time. One span with a list of holders would have needed a new query in every tool.
A traced wait that finds no place among the 256 still has its first share ended in time, and the rest goes to nobody.

## Wrong guesses

- That 48 bytes more for each waiter would not matter. `TestThoseThatHaveYieldedCostNoWorkAndComeBackAtAPace` allows 3 KiB for one, and 8 bytes were left. So the owner keeps the young waits in a list of its own, and two flags fit in padding.
- That the list could slide along its array. That made 48 bytes of garbage for each short wait. It is now moved down once a round.

## What it does not show

- A wait that a move, a failover or a new connection interrupts is two waits.
- Of several holders at once, such as readers, one is charged until it leaves, and then the next.
- The history is in memory, so it goes with its node's process.
