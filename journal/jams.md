# A stall or a surge ends with its cause

- **Problem.** At 70% of the peak, one of four clients stood still for 5 s. In 4 tries of 7 all four were still jammed when we stopped watching. At twice the peak, a third to two thirds of the peak committed.
- **Options.** The newest first; holders first; a small fixed window; one that follows latency; one that follows conflicts; a small fixed room; a room that follows the client's rate.
- **Choice.** A window that follows conflicts, and a room that follows the rate. Three leaks in the window are closed, and the public API's stream has a window too.
- **Deciding number.** At twice and three times the former peak, 97 to 193% of it commits. After 19 stalls of 20, everyone was well within 2 s.
- **Status.** It stands. **Callers that retry without end, and the stream, miss the goal of 90%.**

*The code of what lost.* The first trials are in [one patch](figures/jams-by-switch.patch) to b8a2a260. Spinning callers are let in to wait in d8f01eaf, where the stream also has no lobby.

All runs are model-run. Three owners share one core, and three coordinators and the clients share four. A transfer locks 1 to 15 keys in each of two of 24 tables, from Zipf 0.6 over a million, and holds them for 1 ms.
Arrivals are open, and each has a goroutine and a deadline of 10 s. The *peak* is the highest such load that b8a2a260 carried. `rowlock bench client-stall` and `overload` are like that, but in one process.

## The cause

A client's window was 1,024 calls. A pile fills it, and the calls queue at the owners while their transactions hold locks. Longer holds cause conflicts, and conflicts take an owner off its thin path.
It then commits less than is offered, so every client gets a pile, and fills its own window.

| at 28,000 offered a second | calm | jammed |
| --- | --- | --- |
| calls inside the four windows | under 50 | 4,300 |
| hold time, ms | 2.7 | about 100 |
| calls that wait for a lock | under 1% | 10% |
| the owner's time in the full path and in deadlock edges | 7% | 54% |

The window also leaked, in three ways.

1. **The first answer of a batch** echoes the whole batch, and was taken as proof that the other calls wait for locks. One client had 6,446 calls inside a window of 188.
2. **A shard's share** was worked out only when somebody joined a lobby. If few were inside just then, it became 511, and nobody had to join a lobby again. One client had 624 inside a window of 8.
3. **A backlog** left without regard to the window. A client that resumes takes its owners for silent, so its pile went there. In the simulated world 670 were then inside a window of 16, and the other clients' p99 was 0.36 to 0.52 s. It is now under 0.15 s.

## The first trials

These ran on five shared, noisy cores, with a peak of 40,000 a second. *Jam* means that it still lasted after 11 s.

| option | bad seconds after a stall | commits at twice the peak, % of the peak |
| --- | --- | --- |
| unchanged | jam, jam, 9, 4, 5 | 33, 33 |
| the newest first | 9, 7, jam | 24, 24, 24 |
| holders first | 6, jam | 40, 26 |
| a window of 64 | 3, 5, 4, 4 | 66, 95, 52, 41 |
| the window follows latency | 3, 5 | 86, 50 |
| A: it follows conflicts, from 64 to 1,024 | 11, 4, 7 | 37, from 32 |
| B: a fixed room of 4,096 | 2, 6, jam | 54, 56, 53, 48 |
| C: the first leak is closed | jam | 30 |
| A and C | 5, 3, 4, 4, 6, 6 | 64 |
| A and B | 2, 3, 3 | 98, 155 |
| all three | 1, 2, 1 | 107 |

At a round trip of 1 to 2 ms one client commits about 73,000 a second. A fixed window of 64 cut that to 13,000, and one that follows latency to between 37,000 and 57,000. A kept 57,000 to 73,000.
Without backlogs, `rough-night`'s p99 elsewhere was 30 to 51 ms and not 4 to 22, so they stay.

## What was changed after those

- **The room follows the rate.** With B, a failover refused 3,119 transactions at a single busy client, and a fixed 4,096 is 40 ms of a client that does 100,000 a second. Yet sixteen such piles take seconds to work off.
  So calls that wait for a failover do not count, a busy client has room for 0.6 s, and a surge leaves 0.1 s. Rooms of 4,096 and 10,000 for a burst did equally well after a stall, so it is 10,000.
- **The least window is 16.** Sixteen clients were offered over four times their peak of 25,000. With 64 they committed 13,400 to 14,800 a second, and with 16, and twice the penalty for a conflict, 16,500 to 20,800. Four clients did alike with both.
- **A wider window loses more by a conflict.** Otherwise nothing makes the windows equal: the stalled client's grew to 335 while the others' fell to 33. That was not timed apart.
- **Spinning callers pause.** They were first let in to wait, as before. Each then packed its keys, timed out and was released through the driver, and at three times the peak 12 to 23% committed. With a pause 78% did, on the machine that had given 22%.
  A pause that only a timer ended left the client idle: 5,000 such callers took 33 s, where they now take under one.
- **A surge tries the usual room again, for one period in fifteen.** After a surge of 2 s, 9,000 fixed workers who retried after 10 ms overflowed the small room for ever, and 38,000 a second committed where 60,000 had.
  The surge now ends unless the pile grows by a third as many as had been refused. Trying every 1.6 s gave 106% and 68% at twice and three times the peak, and trying every 3 s gave 69% at three times, in single runs on a busy machine. Two more there gave 66% without it and 102% with it, so its cost is lost in the noise. Workers who wait over 70 ms before they retry look like new callers, and can still keep the room small. The figures below are from before this.
- **The stream has a lobby.** The gateway started every call at once, and then had 2,000 transactions open for as long as the load lasted. A mark is now answered only once the calls before it have left the lobby, so the pile stays with the caller.
  At twice the closed loop's peak 60 to 68% committed before, and 72 to 80% afterwards. At three times it was 46 to 70%, and is 65 to 76%. A profile of the surge now differs little from one of the peak.

## As it stands

These ran on an otherwise idle virtual machine, six at a time. A round in which its host took a core away is left out: there 6 of 10 stalls missed the goal, `rough-night` with four clients failed 29,536, and the calm p99 was 0.38 s or more.

| | 4 clients | 16 clients |
| --- | --- | --- |
| the peak, a second | 33,000 | 25,000 |
| b8a2a260 at 45,000 offered, % of the peak | 39 to 53 | 43 to 60 |
| twice the peak, % | 97, 110, 113 | 141, 139, 142 |
| three times | 112, 135, 153 | 126, 179, 193 |
| seconds until well again | 0.5 to 1 | 0.5 to 2 |
| twice, and refused callers retry three times | 119, 116, 129 | |
| twice, and they retry until a deadline of 2 s | 72, 77 | 95, 106 |
| three times, likewise | 36, 46 | 79, 90 |
| seconds until well after those | 2.5 to 4 | 2 to 3 |
| seconds until well after the coordinators' pause | 0.5, 1.5 | 0.5, 2 |
| stalls after which all were well within 2 s | 10 of 10 | 9 of 10, and one of 3 s |
| the other clients' worst p99 in a second, ms | 38 to 97, and one of 182 | 21 to 141, and one of 585 |

The other clients failed nothing. The rows without retries are from before the third leak was closed, and those with endless retries from before the pauses were made to last while anyone still pauses.
After that, one run on another machine with four clients gave 160% and 65%, and was well again in 1 and 1.5 s.
With endless retries at three times the peak, 130,000 callers are asleep at any time. Their stacks, timers and collections take the cores that the admitted ones need.

A narrow window raises the peak, which is why a surge commits more than b8a2a260 could carry. `rough-night --clients 1` failed nobody in six runs of six, with its owner killed or paused.

## What it costs

These are three alternate runs of each on eight idle cores, in thousands of transactions a second, with a widest window of 1,024. The later code also had other changes.

| `rowlock bench` | b8a2a260 | later |
| --- | --- | --- |
| `deep` | 9.2 to 10.6 | 10.9 to 11.7 |
| `hot` | 17.7 to 18.5 | 17.1 to 18.2 |
| `uniform` | 158 to 177 | 158 to 177 |
| `uniform --public-api` | 61 to 71 | 58 to 71 |
| `fee`, the bystanders' p99 in ms | 1.8 to 3.1 | 1.5 to 3.1 |
| `convoy`, likewise | 2.2 to 3.4 | 2.2 to 3.1 |
| `uniform`, with 2,000 callers of one client that is 2 ms away | 117 to 125 | 108 to 116 |
| `day`, likewise | 78 to 80 | 76 to 78 |
| its p99 in ms | 57 to 75 | 119 to 158 |

The far client had gained by the leaks, so the widest window is now 2,048. On five busy cores that took its `uniform` from 59 and 63 to 64 and 66, against 70 and 73 for b8a2a260. The rest of that loss, and the p99 of `day`, were not traced.

## Wrong guesses

- *That the three trials together were enough.* They passed by luck. The second and third leaks each undid the window in some runs, and only printing the counts showed that.
- *That a pile which grows for a second is always a surge.* A burst of 66,000 takes that long to begin. The time now grows with `WithBurst`.
- *That admission would get smaller.* The room lost its rules for patience and for callers who give up, but gained the rate and the pauses. With the window's rule the package has about 510 lines, where it had 428.
