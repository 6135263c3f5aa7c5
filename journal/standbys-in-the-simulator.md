# The oracle allows only what the contract does, and the simulator has standbys

- **Problem.** The oracle's allowances had been widened after failures, by those whose code it judged. And standbys, promotions and prepared transactions had met no faults in combination.
- **Options.** Model the standby's protocol in the simulated world, or drive the core's own `Steer`. Keep the allowances, or narrow each to its rule and mend what then fails.
- **Choice.** The world supplies only etcd, the controller and the streams. The allowances were reviewed by a model that had not written them.
- **Deciding number.** Once a cut-off client's waits counted, 9 of the first 15,000 seeds with standbys had a cycle of over 2 s. Mirroring the waits took that to 6 in 90,000.
- **Status.** It stands. No large sweep is clean: [the seeds that still fail](bugs/seeds-that-still-fail.md) has the ranges and causes.

All checks were model-run. [The oracle](the-oracle-of-the-third-core.md) says how it judges.

## The review

| it allowed | the contract | now |
| --- | --- | --- |
| any delay between an owner and a searcher excused a cycle | 12.5 needs a coordinator in reach | only round trips that can pass 200 ms do, and the guarantees say so |
| a wait that no owner had did not count while its client was cut off | 12.2 has no such exception | a wait that an owner has had counts until it is undone, refused or reaped |
| trouble of over a second with etcd or any coordinator excused an abort, as did a node's under a long client lease | 17 and 18 | only lost state does, or being kept from a shard for most of that client's lease |
| after any long fault, any call could fail with `ErrUnavailable` | 18.7 and 26.4 | not one that holds nothing, may yield or is mirrored |
| a refusal as overload was excused by faults, or by a small window on a slow route | 11.5 | it needs an owner that may be overloaded, and a shard where the transaction holds nothing |

In two places it was stricter than the contract. It did not know that an owner which is told that it reads late is overloaded. And it took 1.1 s for "one failover" off every outage, even if nobody had been replaced. It now takes 0.75 s off those. That change was made after a seed had failed.

These allowances remained, though no rule made them. The last two [have since been narrowed](eased-tests-and-checkers.md#the-oracle-of-the-simulator):

- A call that never reached an owner does not count while its client is cut off. That is [an open bug](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md).
- Under a small credit, a wait may be unknown to its owner for 1.3 s.
- Several checks of timing are skipped while any node has a fault. With little lock memory, copies are not compared.

## What the world does

Each node calls `Steer` as a real one does, so a move is an exchange. Four seeds of five have a controller that proposes standbys. Streams stall and lose batches, standbys are replaced or run out of memory, zones fall silent with a coordinator, and epochs wear out. Transactions are durable, grow old, prepare, and are attached and released by other clients. An heir takes no further locks: `preparedfaults_test.go` has that.

Faults at random times seldom matter to a standby. A planted bug that answered before the standby had the grant took 2,016 seeds to show, and two others did not show in 3,000. So owners are now struck just after their streams stall, while they name a candidate, and together with a client of a cycle.

The oracle requires:

- Whenever nothing is under way, a named standby has just the mirrored branches, record for record.
- A promotion keeps every branch that was mirrored, with all that its client was told, and none that had ended.
- A transaction is mirrored when rule 26.1 says. It is then not aborted by the loss of one node or zone, and its calls wait.
- A short transaction's grant or release takes under 150 ms while its own owners are well.
- A prepared transaction keeps its locks, is no victim, and is attached whole.

Fourteen bugs were planted in mirroring, promotion and carried waits, and two in preparing. Each is caught.

## What it found

Each has its file in [bugs](bugs/README.md). One could have given a key to two transactions, and came from this very work: [a carried wait that found no room](bugs/a-shadow-with-no-room-emptied-the-next-call.md). One freed locks before `HeldUntil`: [a kill during an `Attach`](bugs/a-kill-during-an-attach-freed-locks-too-soon.md). The largest was that [a promotion lost waits](bugs/a-move-hides-a-paused-clients-cycle.md).

One guess was wrong twice. After the first fix, the cycles that were left were put down to waiters that no standby had. Once the oracle said why each cycle stood, most had other causes: a `RESUME` that dropped shadows, and keys that had been folded.
