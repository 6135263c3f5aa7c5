# A jam among a few keys gets a gate of its own

- **Problem.** Transfers that overloaded a few accounts shut the gate of their whole table. Its other users, who wanted none of those accounts, waited for 2 s.
- **Options.** Count fewer kinds of wait as a jam, so that the gate stays open; or keep the jam's keys behind a second gate.
- **Choice.** A second gate, with the same rules, for transactions that first ask for a key which has been held in a deep wait.
- **Deciding number.** The others' p99 beside those transfers: 15 to 28 ms, against 2.0 to 2.9 s with one gate.
- **Status.** It stands, on whole tables. It costs a table that is hot all over about 5% of its rate while it works off a pile.

*The code of what lost.* c4f3e5e has `one-gate` and the other rules for which keys are hot, selected by `-ldflags '-X rowlock/internal/core/locktable.Trial=NAME'`.
The ways to keep one gate open were a line or two each, and have no commit.

## How we knew

In a soak, the bystanders' p99 stayed high long after each fault, and only in the table of the bank's accounts. A transfer there reads two accounts and then updates them.
Near the limit of the busiest account, its readers deadlock as they upgrade, and others queue behind them. That is a real jam, and [the gate](gates.md) rightly held it down.
But a gate serves its line in order, so everyone in the table was served at the rate of its hottest account. We had built a way for one caller's trouble to reach bystanders.

## First we tried to keep the gate open

Each is a single run in simulated time. The others' p99 was 8 ms without the transfers, and 0.2 to 1.8 s beside them.

| the gate | the others' p99 | why not |
| --- | --- | --- |
| has only its permits, and no test for a jam | 8 ms | the transfers collapse to 40 a second |
| stays open while recent newcomers have finished without waiting | no better | |
| does not count a wait for an upgrade as deep | 8 to 100 ms | transfers that retry at once never recover, and other traffic that upgrades loses half its rate at 5,000 callers |
| counts only holders that write | | other jams fall from 21,700 a second to 4,250 |
| does not count a wait for a key with many sharers | helps in part | |

Every rule that let the bystanders in also let the jam in. They differ only in the keys that they ask for, so the gate must look at those.

## Which keys are hot

A table keeps 16-bit fingerprints of 4,096 keys, and only while it has such a jam. This is the p99 of the others in `TestAJamAmongAFewKeysSparesTheRestOfTheTable`, where it is 2.9 ms without the transfers:

| a holder in a deep wait adds its keys | name | p99 |
| --- | --- | --- |
| never | `one-gate` | 1,069 ms |
| while its own gate is jammed | `only-while-jammed` | 45 ms |
| always | `any-deep-wait` | 6.9 ms |
| once the table has a second gate | `once-jammed` | 2.9 ms, but 41 ms in one half second of a longer run |
| **while its gate is jammed, or the second one is closed** | | 2.9 ms |

We expected the second row to win, since it is the most careful. But then each new account takes another jam at the first gate before it is known, and the others stand in line each time.

On real processes, three runs of each in turn, on a busy machine:

    rowlock bench bank --rate 10000 --transfers 2000 --round-trip 2ms --duration 6s --warmup 1s

| | bystanders' p99, ms |
| --- | --- |
| one gate | 2,408, 2,933, 1,982 |
| two | 16, 15, 28 |

## Two gates let in twice as many

`TestWhatPilesUpInAStallIsServedAtThePeakRate` then failed. In `deep` all keys are equally hot, each gate allowed its own eight deep waits, and the pile was served at 15,000 a second where it had been 17,500.
We first blamed keys that push each other out of the table of fingerprints, but one 64 times as large did no better. Now the second gate counts the first one's deep waits as evidence too, and the pile is served at about 16,500.
It does not count them in its *share*, or a first gate that is busy and healthy could keep it shut for ever. The design without this is `own-evidence`.

## When to forget

At first a table dropped its hotspot as soon as nobody was using it. With the accounts spread over 64 tables that happened again and again before a table had learnt its few,
and in a simulated run of 12 s the others' p99 was over 100 ms in three seconds, at worst 432 ms. Now the hotspot lasts until its gate has saved up all its permits, and that is one second, at 121 ms.

## What is left

- **Many-key transactions that overload their hottest keys for good still slow their whole table.** Simulated ones made one to three calls of up to 30 keys, at two or three times what the hottest key could carry.
  Of those that wanted none of the hottest three keys, 70 to 100% took over 100 ms, with one gate or two. It did not help to take as hot only the keys that calls wait for, nor only calls whose keys are all hot.
  Most of them come to the hot key in a later call, and no gate can know that at the first.
- For the first half second or so the table does not know its hot keys, and the others wait up to some tens of milliseconds.
- Whoever wants a key that a jammed transaction has lately held stands in the jam's line, although that key may be free.
- A jam whose members begin with a key of their own still closes the first gate. So does one on a sharded table.
