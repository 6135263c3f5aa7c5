# A client keeps a thread awake while a hot key passes through it

- **Problem.** One hand-over of a hot key took 85 to 130 µs, where two packets take 8 to 27. The goal was 40, and 1.5 times the rate of `hot`.
- **Options.** Give such a client a [lookout](spinning.md) though it has few cores or replies; let that lookout read by itself; send the hot key's release first; let a call that has waited skip the client's batching.
- **Choice.** The first, from 4,000 hand-overs a second.
- **Deciding number.** A hand-over takes 0.45 to 0.6 of the time on four cores, and 0.8 on 32.
- **Status.** It stands. **Both goals are missed:** the best hand-over took 46 µs, and `hot` has not moved.

*The code of what lost.* [hand-overs.patch](figures/hand-overs.patch) has the switches. All measurements were model-run.

## The runs

    rowlock bench fee --fee-callers 16 --hold 0 --rate 1 --no-day --fee-call with --keys 1 --nodes 1

Node and generator shared four cores of a busy virtual machine. Figures are µs for a hand-over, from runs of 1.5 to 2 s in turn.

| | in a quiet minute | in a busy one | the client's cores |
| --- | --- | --- | --- |
| before | 90, 107 | 104 to 131 | 1.2 |
| a lookout (**kept**) | 46, 48 | 60 to 75 | 1.7 |
| that reads by itself | | 68 to 81; in another sitting 55 to 73, against 63 to 76 | 1.5 |
| that skips its last look at the sockets | 48, 61, against 46, 57 | | 1.8 |
| and no batching for a call that has waited | 52, 56 | | 1.8 |

The node already spun. The client did not: lookouts took eight cores and 10,000 reads a second, since on four cores they had not helped the night.
But there a wake-up delays one caller, and here it delays the whole queue.

## `hot`

It did 17,700 and 25,600 a second with the lookout, and 20,300 and 24,000 without, on the same four cores. So nothing shows. Its callers fill those cores, and then there is no lookout.
To release the first-locked table first gave 21,700 against 23,200, and no batching for a call that has waited 20,400, in single runs. With all three forced it did 26,500.

## On a quiet machine of 32 cores

Three alternating runs of 1 to 1.5 s, after a warm-up of 1 s. *Pinned* is one node on four cores, and the generator on four others.

| | without the rule | with it | and the lookout reads by itself |
| --- | --- | --- | --- |
| a hand-over with four nodes, µs | 191, 161, 130 | 135, 124, 126 | 134, 141, 125 |
| pinned | 156, 164, 172 | 104, 93, 94 | 106, 108, 103 |
| `hot`, thousands a second | 28.8, 29.0, 31.3 | 30.3, 29.5, 31.0 | 16.0, 17.0, 20.0 |
| pinned | 22.1, 22.6, 24.4 | 25.5, 24.7, 22.4 | |

With the first-locked table released first, `hot` did 31.3, 31.0 and 33.2. Without batching for calls that have waited, it did 31.4, 29.9 and 27.2.

**A hand-over took twice as long there as on four shared cores, which is not traced.** That is the next step: see whether node and lookout really spin for the whole of so short a run, and stamp each hop.
The order of releases gained 3 to 7%, at the edge of the noise, and deserves longer runs.

## What is in the way

- **In a hand-over,** a profile with the lookout has 15% of all samples in `futex`, and 15% in the four sends. Go wakes an idle thread whenever the lookout readies the reader, and the reader its caller.
- **Callers in many processes** gain nothing, since each sees too few hand-overs. The owner would have to tell the next waiter to poll. That was not built.
- **`hot` locks its hottest table first,** and so holds those keys for two round trips. An earlier trial got 1.5 to 1.8 times the rate by locking that table last, which only the application can do.
