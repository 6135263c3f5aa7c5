# A client bounds its own pile

- **Problem.** At twice an owner's peak a client completed nothing and grew to 14 GiB, and a stall of 5 s never ended. Credit did not help: the client was the bottleneck, so no owner said that it was overloaded.
- **Options.** A bound on open transactions; a bound on how long calls wait; or a bound on the calls that wait for the service and not for a lock.
- **Choice.** The last, with a large room for bursts that shrinks once it has overflowed. `WithMaxOpen` bounds the open transactions too, by default far higher.
- **Deciding number.** At twice the peak the client stays under 2 GiB, completes 0.56 to 0.70 of the peak, and serves as before a second after the surge.
- **Status.** It stands, with [a lobby and a smaller first pile](the-lobby.md) added since. The figures here are from before those.

*The code of what lost.* The first version, whose refusals prolonged every spell, is 495c2b77.

## Why pending calls

A bound of 20,000 open transactions ends both collapses, but refuses a program that has 100,000 callers behind a settlement. What tells the two apart is whom a call waits for.
A link's echo says which requests the owner has read, and one that is read and unanswered waits for a lock. So that needs no message.

A bound on time was not built. It lets in all or none between two ticks, which at five times the peak is 13,000 callers, and it refuses a burst on a slow machine.
No rule can tell a burst of 100,000 from the start of a surge, so the room begins that large.

One sum shares the room among the shards: each counts for at most as many calls as the newcomer's own shard has. An absent shard with 50,000 then counts for a handful at a shard that answers.

## What each step gained

One process offers twice the peak of a one-core owner, with six cores and deadlines of 2 s. These are single runs on a busy machine, where the peak itself varied from 54,000 to 120,000 a second.

| | completed once the first pile has gone, of the peak | the client's memory |
| --- | --- | --- |
| no bound | 0 | 14 GiB, and growing |
| a room of 110,000, then 10,000 | 0.10; in another run 0 | 1.9 GiB; 2.5 |
| and a refused transaction is released without the driver, while other releases count as pending | 0.67 to 0.85 | 1.4 GiB |

## Wrong guesses

- *That a refusal is cheap once the call fails at once.* Its `Release` still took a turn, under a timer, and that was 44% of the process.
- *That any refusal may prolong the small room.* 50,000 callers in a closed loop began again whenever they were refused. They were refused for ever, and their spinning starved the drivers: 28 transactions a second.
  Now only an overflow of the large room is prolonged, which shows that there are over 110,000 callers. A refusal also yields the core now and then.
- *That an owner's refusals show a surge.* A jam causes them too. Only callers who give up count.

## As it stands

Three rounds at 929642cb, three runs at once on a 32-core virtual machine whose host took 2 to 8 of its cores. A surge lasts 20 s, and its first pile counts.

| | completed, of the peak | the client's memory, GiB | locks lost |
| --- | --- | --- | --- |
| twice the peak, from six cores | 0.70, 0.63, 0.56 | 1.3 to 1.6 | none |
| five times | 0.55, 0.32, 0.40 | 1.5 to 2.1 | none |
| `rowlock bench surge`, from eleven cores | 1.00, 0.42, 0.70 | 2.3 to 2.6 | none |
| with `--surge 5` | 0.88, 0.41, 0.84 | 2.5 to 2.6 | none |

**The goal of 0.9 is missed.** The first pile costs two to six seconds. After it the callers' own process is short of CPU, and at five times it cannot even begin them on time. With three busy cores, the first pile has cost leases.

After 5 s without a quorum at 0.7 of the peak (`rowlock bench stall --load 0.7`), the pile was gone in 1.8, 1.3 and 1.5 s. But the p99 did not return, [nor did it on a steady machine](bugs/a-busy-client-stays-slow-after-a-stall.md).
With skewed keys at 40,000 a second, about all that eight cores carried, the p99 was back 3 to 4 s after the stall in one run on another machine. In the three rounds it was back after 7 s; after 2 s, only to jam 3 s later; and not at all.

Through the stream of the public API, 0.31, 0.74 and 0.71 of the peak completed in a surge of 8 s, and the p99 was back after 3, 1 and 1 s.

## One process, by its cores

At 207425a2 one process offered twice its peak to a one-core owner for 20 s, with a goroutine and a deadline of 2 s for each arrival. These are single runs, and no lock was lost.
With 18 cores it completed 0.91 of the peak, and its p99 was back a second after the surge. With six it completed 0.38, and needed about 38 s just to offer that load.
