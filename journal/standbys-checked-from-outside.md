# Standbys, zones, seats and prepared transactions, checked from outside

- **Problem.** Do contract rules 26 and 27, `Increment`, zones and coordinators that replace themselves hold for real clients while nodes fail under load?
- **Options.** Trust the simulator and the history checker, which were written with the code, or extend [the black-box checker](checked-from-outside-again.md). This is the second: a model-run check, by a model that wrote none of the product but the three fixes below.
- **Choice.** That checker, with four more loads and 18 more scenarios, and a reading of the new code. It is not kept in the repository.
- **Deciding number.** In 61 runs, with 1.57 million transactions and 879 faults, no key was held twice, no fence fell, no release was undone, no setting was lost and no process crashed.
- **Status.** It stands. It found four bugs, of which one is open. The last whole run is of `7873e635`, and later commits are not checked.

*The code of what lost.* No design lost here.

## What it found

| | |
| --- | --- |
| fixed | [`Run` repeated work that a recovery had finished](bugs/run-repeated-work-that-a-recovery-had-finished.md) |
| fixed | [An owner that was out of reach reaped mirrored transactions](bugs/an-owner-out-of-reach-reaped-mirrored-transactions.md) |
| fixed | [A call that returned to a queue went behind later ones](bugs/a-call-that-returned-to-a-queue-went-behind-later-ones.md) |
| open | [A promotion renews the lease of a lost member of a cycle](bugs/a-promotion-renews-the-lease-of-a-lost-member-of-a-cycle.md) |

Most runs had two clusters on four cores, where the checker asks for ten. That tests safety hard, and time poorly. In the last whole run 14 of 18 scenarios had no violation. Beside the open bug, and a mistake of the checker's own, the other four had these:

- Transactions were aborted with no fault to cause it. All but four had the shortest lease.
- Calls were refused as overload, or a shard was taken to be away. Two calls for free keys took over a second.
- A call that had timed out left its keys for a moment, or its range for good. Rule 2.2 allows that of a shard that is away.

Round trips then took 100 ms and more, so these look like full cores. They were not traced further. Earlier runs also had cycles of up to 3.6 s, amid faults that followed one another or at a starved owner.

## What it covered

| promise | how |
| --- | --- |
| One loss aborts no mirrored transaction | Half or more are durable. A node is killed, powered off, paused, or cut off in four ways, also during a drain or a coordinator's move, with TLS, and with an external etcd. So is one zone of three. |
| Nothing comes back, and no release is undone | Durable transactions make random calls on private keys, which another client tries throughout and after their end. Owners die while their streams are cut, amid moves, in full memory, and beside `rowlock kill`. The quorum is lost, and all nodes are. |
| Prepared locks outlive their client | Clients prepare, close, attach in turn, and race to attach. The history has them as one transaction, so the last `Validate` vouches for all the time before. `Attach` must outwait the earlier `HeldUntil`, and fail after `Release`. |
| `Increment` | It meets the other modes on three keys, and is rolled back and unlocked on private ones. |
| Seats | Three coordinators of eight nodes die in turn, and each must be replaced in 10 s. Four nodes of seven stop at once. Seats move amid splits, old and empty folders, `recover` and `init`. |

Two things were tried once, without load. Five nodes of `ae9974d2` were upgraded, grew to five coordinators, and started again with one folder of the old release: settings stayed and fences rose.
And three embedded nodes were restarted in turn, after wrong uses of `Start`, `WithMaxOpen`, savepoints and names.

The checker can fail. With owners that do not wait for their standbys, it reported keys held twice and freed keys that came back. It also caught an `Attach` that does not wait, and clients that only claim to be durable.

## The checker's earlier changes, reviewed

None loosens a check of exclusion, fences, the budget or releases. Those of P17, P24, P40 and P60 follow the contract. The two of P67 can hide only a needless yield.
The excuse for overload was wider than rule 11.5, so a refusal in a table where the transaction holds locks is now a violation. So is a grant without a fence, which had always been skipped.

These further changes were [reviewed later](changed-tests-reviewed.md):

- The older scenarios fix their coordinators, since they choose their victims from that list.
- An error of the public API with a `Blocked` detail is no longer taken for a deadlock.
- A play of yielding or stepping aside is not judged if its third call was refused, since that one never waited.
- Beside prepared transactions, locks may take 18 s to go at the end and not 8, by rule 27.8.

## What was not checked

The public API's stream, its `Attach`, the TypeScript and Java clients, pgfence, `--max-queue`, and what a `BlockedError` names.
Nor were the times of a failover, millions of exact keys, more than eight nodes, zones or seats with an external etcd, or an `Attach` from another machine than a paused or killed client's.
