# Keep turns free for a caller that a flood has held up

- **Problem.** Fair queueing decides only among those that wait. A flood of long requests took every turn whenever a bystander had none waiting, and [on short CPU the bystander fell behind for good](bugs/a-flood-took-every-turn-from-a-bystander.md).
- **Options.** An extra turn for each caller; yielding to whoever is given a turn; refusing wide calls before they are decoded; a fixed limit for each caller; or a limit that holds only while another caller has lately waited long.
- **Choice.** The last. It adds no turn, and costs nothing where nobody is held up.
- **Deciding number.** Beside wide calls, the bystanders' p99 in gRPC fell from 0.5 to 1.8 s to 0.25 to 0.5 s.
- **Status.** It stands.

*The code of what lost.* Plain fair queueing is in c4073806. The others were not built.

## The numbers

These are the bystanders' p99 in gRPC, in ms, from `TestNoOffenceHarmsABystander`. Old and new ran in turns on four cores, of which the host took about half. Only the turns differ.
An offence that needs no CPU had 40 to 210 there.

| flood | before | after |
| --- | --- | --- |
| costly keep-alives | 897, 3,239 (failed) | 82, 697 |
| endless keep-alives | 707, 663 | 134, 285 |
| wide calls | 1,024, 862 | 254, 274 |
| wide calls of large transactions | 1,810, 519 | 340, 492 |
| endless reflection | 562, 265 | 379, 373 |

## Why not the others

- **An extra turn for each caller** would use the core that is left to leases and links. Without TLS, one program can be any number of callers.
- **Yielding** would end the time in which a turn waits for its goroutine to wake. But that time is what charges a flood of short requests for its work outside the turns.
- **Refusing early** helps against one flood alone. Costly keep-alives failed in the same way.
- **A fixed limit** would take up to two thirds of the turns from a node's only caller.

A caller must be told from a flood by what it has had, and each used to be raised to the others' level when it began to wait. It may now stay up to 200 ms behind.

## Wrong guesses

- **That a wide call made a long step in an owner or in the gateway's client.** A profile had the links at 7% of the node's CPU. Decoding calls that were then refused took 24%, and handshakes 21%.
- **That it would do to count a flood's requests twice while they wait for turns,** in choosing who pays for a full pool. With three quarters of the CPU taken away, a bystander still paid in one run of 25, with about a third of the pool.
  To count every caller's reservations would let a staller push out an honest caller with many waiting calls. So they count in full only for one that is being refused. Wide calls then failed in none of 24 such runs, and at c4073806's rules in one of 24.
  Those runs had the new rule alone, which spared a flood that queued and had not yet been refused. Both rules apply now, and the 24 runs have not been repeated.
- **That it was the fault of one case.** Which of three cases failed was chance.

## What is left

Each flood has its own half, so several with certificates of their own can still have every turn. With one turn, as on two cores, none can be kept free.
