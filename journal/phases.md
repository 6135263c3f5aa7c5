# A busy key is served in phases, by mode

- **Problem.** An account with 5,000 credits, 100 checked debits and 50 reads a second had a p99 of 1 to 5 s, and its queue grew without end.
- **Options.** Let sharers go first; lend a sharer the age of an earlier one, at any key or only at a busy one; and several ways to tell that a key is busy.
- **Choice.** Lend the age, at a key whose queue more sharers come to than writers. Holders keep their turn there.
- **Deciding number.** The worst p99 of any mode, in ten shapes on ten seeds, is 44 ms. An ideal key has 27 to 31.
- **Status.** It stands. It replaces no other rule of the queues, and costs one tight mix 4% of its rate.

*The code of what lost.* [phases-by-count.patch](figures/phases-by-count.patch) has the earlier triggers, behind variables of the environment, for ba6fb30a. All figures and checks here are model-run, and simulated unless they say otherwise.

## The cause

Each hold takes 2 to 5 ms.

1. **Order by age.** Each debit or read splits the credits. It pays for its own hold, 3.75 ms, and for the slowest credit before it, 5.2 ms. So 150 a second need 130% of the key.
2. **Holders go first.** If credits lock their own rows first and debits begin at the account, each debit is passed 64 times before it binds anyone.

A model of an ideal key, which next serves the mode of its oldest call, has a p99 of 22, 31 and 27 ms for credits, debits and reads. No order carries more than about 265 debits a second.

## What was tried

The first five rows are from a trial at b8a2a260. *Tight* is 64 callers that make five calls on 400 skewed keys, four in five of them shared. It commits 4,880 a second without phases.

| | the worst p99, ms | tight | what else |
| --- | --- | --- | --- |
| sharers go first | 1,200 | | |
| lend the age, and no more | 32 for first calls, 3,800 among holders | | |
| a call is overdue once a sharer stops it | 116 | -34% | |
| every sharer keeps its turn | 45 | -30% | |
| busy: the last three calls are stopped at the key | 47 to 69 | -11% | |
| busy: three hold the key or wait in the call's mode | 52, and 118 with mixed shapes | -10% | |
| and it stays busy behind a phased call | 41, and 115 | -12% | |
| and a phase of holders has no tail | 53 with mixed shapes | -12% | |
| and sharers of all modes count | 46, and 51 on a sharded table | -12% | |
| and writers join phases too | 45, and 50 | | not kept: it only moves the wait from debits to reads |
| and a phase is not sent back out of a sharded gate | 39 there | | |
| twelve in place of three | | -1% | 210 ms at 200 credits a second, though eight passes made a key busy too |
| three, but holders go first in a table with deep waits | 44 | 0% | **a convoy outlived its root,** and `skewed` lost a quarter at 10,000 callers |
| and only while as many sharers are there as writers | 36 | | those pass, but 3 s at 500 credits a second |
| busy: three more sharers have come of late than writers | 42 | -6% | those pass, and 35 ms at 200 or 500 credits a second; but three readers passed a writer 7 times |
| eight more | 61 on one seed | -4% | |
| **and a holder no longer passes a call because that call's wait is deep** | 44 | -4% | |

With too many debits, 400 a second, credits and reads had a p99 as long as the debits' backlog. So a phase now stands at most 100 ms of arrivals behind the oldest writer, and they have 200 to 310 ms.
That costs the debits some of their room: at 200 a second their p99 is 84 ms if they lock the account last and 0.8 s if first, and at 230 they fall behind.

## On real processes

`rowlock bench account --duration 4s --no-day`, three times on a quiet machine of 32 cores. Each run has only about 400 debits and 200 reads. Figures are the p99 in ms.

| `--fee-call` | credits | debits | reads |
| --- | --- | --- | --- |
| `after` | 31, 30, 31 | 38, 40, 41 | 38, 33, 37 |
| `before` | 37, 36, 31 | **58, 50.2,** 37 | **51,** 40, 35 |
| `by-class` | 29, 36, 38 | 39, **50.4, 51** | 37, 44, 48 |

So four runs of nine missed 50 ms. Presumably real holds are longer than they are asked to be, which was not measured. To let writers join phases too would be the next thing to try, since credits have room.

With the rule off and on, in turn, `hot` did 28,800 to 31,300 and 29,500 to 31,000 a second, and `deep` 15,700 to 16,400 and 15,200 to 16,000. The bystanders of `fee` had a p99 of 1.04 to 1.09 ms either way.
The switch also turned off [a lookout for hand-overs](hand-overs.md), and the node's rarer collections.

## Wrong guesses

- **That the short tests would show what the rule costs.** The version that first met the goal passed them. Five long tests of jams and piles failed: where one call in five shares, three sharers are soon in every queue, and their phases gain little and upset the order in which a pile drains.
  To keep phases out of tables whose gate is closed did not mend that, nor did leaving out calls with several contested keys.
- **That a queue shows its own mix.** Holders that pass never wait, and a phase leaves in a body. So once a few debits had backed up they outnumbered the credits for good. The mix must be counted as calls come, and needs a memory that outlasts the queue. That is a byte for each hash of a key.
- **That a call knows whether its wait is deep.** It takes that from the call ahead, at its last look. So one holder that waited for a moment left a queue that passed the word on for 200 ms, while holders went past it. The table's own count is always current.
- **That a tail costs nothing.** A call in a tail has no edge to the call ahead of it. A credit that held the row which the account's holder wanted stood there for 100 ms, and everyone with it. So a phase of holders has a front of 1,024.
- **That the front of a queue is its oldest part.** A phase could stand in the tail behind two later calls, for a whole backlog. Now each member hands its place to the next.

## How it is checked

The simulator's oracle works out from the calls' own ages how early each may stand, and counts every other pass. The planted bug `phase-never-closes` shows that this catches a phase that goes on.
The checker of real processes cannot see ranks. It counts as one pass the calls in a sharing mode that were all asked before any was granted.

**Seeds 4264 and 820029070** had failed as "passed too often", and the oracle was wrong. An owner dates a call by the age that its client reports, and the simulator's clocks differ by up to 2%.
In the second seed a call had begun 10 ms after the one that it passed. It asked again when it was 838 ms old, and so seemed 7 ms the older. The oracle now takes a call for later only if it is so by more than that drift, and rule 4.2 says whose clock counts.
