# A prepared transaction's home decides its races, and its owners enforce them

- **Problem.** Model-run checks found over a dozen bugs where `Prepare`, `Attach`, `Release`, a kill, a lost client and a promotion met. Two freed locks that a client relied on.
- **Options.** Have owners remember what they have refused and whom they have overtaken, or order each race at the name's home and have requests say which transaction they mean.
- **Choice.** The second. [The architecture](../docs/internals/architecture.md#prepared-transactions) has the states, and what each event does in them.
- **Deciding number.** None was timed. It costs one more round trip in `Prepare`, or two if it has no locks in its home, and keeps nothing at an owner for a branch that is gone.
- **Status.** It stands. It reverses two choices of [the first design](prepared-transactions.md): that only the client waits out the earlier trust, and that remains are killed by their id.

*The code of what lost.* The other options were only reasoned about.

## The options

| question | chosen | turned down, and why |
| --- | --- | --- |
| `Attach` during `Prepare` | `Prepare` asks the home last too. | An `Attach` bars the branch that it finds unprepared. Then anyone who knows an id can keep it from preparing. |
| A repeat of the request for the name | An earlier request makes the home's branch, and this one needs it. | Abort whenever a repeat finds no branch. Then a request that is merely lost, in a break or a move, aborts its transaction. Or the owner and its standby remember ended homes, which has no bound. |
| The earlier client's trust | The owner refuses to free anything until it has ended. The later client asks again until the owner says so. | The owner queues what comes too early, which needs a bound and a timer. Or the client goes by its own clock, but after a move the new owner's time ends later, and it would refuse an honest client. |
| A missed `TAKEN` | `RELEASE` names the id and generation. | The owner keeps all former handles, which has no bound. |
| `Release` against `Attach` | Both go to all shards side by side. If they cross, both fail and everything is freed. | `Release` goes to the home first. That costs every release a round trip, and an absent home would keep all other keys locked. |
| Whose id a branch may have | A proof that only the home hands on. | A signature by the nodes needs a shared secret in the cluster's record. The token itself would let the attacher speak for the first client. |
| The list of tickets | Runs of shards. | A bitmap is smaller, but has no generations, so a late request's new branch would pass for a lost one. Several requests for one list leave each branch with 32 KB. |
| Remains | Each node ends its own branches. | More kills at once: each asks every node, and goes by a list that any client can make up. |

## What cannot be fixed

**A late copy of a single `Attach` request takes the transaction from its own repeat.** A model-run check showed it with a route that stalled for 1.5 s.
The request has only a name. So the copy, with its bytes and its certificate, is just what a second recovery of the same application would send, and a node must treat the two alike.
If it gave both the same handle, two processes would trust one transaction's locks. If it refused the later one while the earlier was renewed, a recovery could not take over from a process that is stuck but alive, which rule 27.7 promises.
So the later one wins, and "any request may be repeated" does not make a repeated `Attach` harmless. Nothing is lost: the locks stay, and the caller attaches again.
That still holds for a request that has only a name. [One that also names a revision](attaching-by-revision.md) is harmless.

## Wrong guesses

- Asking the home last seemed enough. The search for remains took all branches at once, and had the same race.
- It also took for granted that the home which is asked last is the one that was asked first. [A repeat could make another](bugs/a-repeated-prepare-made-a-second-home.md).
- The first test of races slowed routes at random, and found the `Release` that answered wrongly on 28 of 300 seeds, but the lost locks on none. It now holds connections up, and attaches, at the moment when the home has answered.
- The simulator's workload attached only after `Prepare` had returned, or its client had gone. It now attaches during it too.
