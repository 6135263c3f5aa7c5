# A marked shard never begins empty, and a node that still has its prepared locks claims it

- **Problem.** Two of seven nodes lost their network for 1.2 s, and rivals were granted 4 of 64 prepared rows. When three of five coordinators restarted they got all 64, though every owner kept running.
- **Options.** A mark that names two holders; one bit and a survey for the newest copy; the locks in etcd or at the keepers; a log on each holder's disk.
- **Choice.** The mark. [The architecture](../docs/internals/architecture.md#prepared-transactions) has its rules. If no holder is left, the shard grants nothing until [a database has recovered](../docs/operations.md#recover-prepared-locks).
- **Deciding number.** In both faults rivals now get 0 of 64, and all 64 are attached with no operator. A shard's first `Prepare` takes 20 ms instead of 1.3, and later ones cost what they did.
- **Status.** It stands. [The log on disk](the-log-of-prepared-locks.md) has since been built.

*The code of what lost.* The trial's model and its patch were thrown away, and the other options were only reasoned about. Three first tries in the product are in ab12ebcd, and [are described below](#what-the-product-changed-in-the-design). All runs here were model-run.

## The trial

A model came first: two shards on three to five nodes, with leases and keepers taken as correct, and streams that carry whole states. It had no time, memory limits, fences, homes or races of `Attach`.
50,000 seeds in each of five modes broke nothing. It noticed 26 of 28 planted bugs. Each of these was seen within 1,000 runs, so none of the rules is spare:

| the rule that was left out | of 1,000 runs, a rival got a prepared key in | a released branch came back in |
| --- | --- | --- |
| a marked shard never begins empty | 657 | |
| a promotion keeps the mark | 371 | |
| a new raft group keeps it | 736 | |
| only a holder's copy counts | 74 | 105 |
| only a whole copy counts | 14 | |
| answers wait until the mark is saved | 50 | 11 |
| answers wait for a standby | 121 | 155 |
| answers wait once clearing has been asked for | 9 | |
| a `Release` that finds no branch waits too | | 63 |
| answers wait for a candidate | 135 | 189 |
| a move changes the holders | 57 | 71 |

Dropping a copy before the next mark was saved cost only an operator's time, in 3 runs. Telling holders by incarnation and not by address did so once in 21,000.
Two rules of the draft were dropped, since 80,000 runs without each showed nothing: no new stream before a save, and naming only live members.

A patch of 187 lines then turned the faults on real processes from 4, 4 and 64 rows lost to none. With 8 million exact keys in one prepared transaction, its shard answered again 1 s after both holders' links had returned.
The mark lists no keys, so a settlement needs no rule of its own.

| turned down | why |
| --- | --- |
| One bit, and a survey for the newest copy. | Any silent node might have a newer one, so one lost machine would stop every claim. |
| Answering without a standby, as `Release` did. | The former owner's copy goes stale while it can still claim. |
| Locks in etcd or at the keepers. | Settlements do not fit. |
| Closing only the tables that were prepared. | Each new table would need a save, and a holder that returns would have to displace a live owner. |

## The log that is not built

Holders would write prepared branches before they acknowledge or answer, and a restarted one would read them back as a sealed copy. `custody` in `seal.go` is what it must store beside them.
A claim from a folder has to wait for the other holder, since nobody can tell that a folder is current. So one machine that does not boot still needs an operator, and every prepared answer waits for two disks.
A database needs its recovery anyway, for lost disks. Build the log if users cannot automate that.

bbolt would do. It commits 200 entries in 1.0 ms and one in 0.43 ms. etcd's `wal` takes half of that, but it takes raft's types, sets 122 MB aside, and leaves compaction to us.

## What the product changed in the design

The simulator has all that the model left out. It found the first two, and the fourth.

- **An owner without a standby becomes the only holder after 5 s.** By the design it waited for ever. In seed 3000001231 two nodes were full of prepared locks, so neither could copy the other's shard, so nothing could be attached, released or killed to make room.
  A mark that names one holder is as safe as any. It only gives up the former holder's copy.
- **An owner that seals ends a branch whose `Prepare` had no answer, and keeps its keys.** My guess was that an unanswered change may harmlessly come and go. In 4 of 14,000 seeds one holder opened the shard without such a branch, and failed.
  The other then claimed with it, and `Attach` returned nil for keys that had been free. Merely ending the branch was not enough either: a client that had missed the first holder's epoch went on trusting it. So it gets a verdict, and `RESUME` reports it lost.
- **A copy of a later stream does not cover an earlier mark.** The design took any whole copy that was no older. But after a move whose mark is never saved, the former owner copies such a `Prepare` from the next, and cannot tell that it had no answer.
  That was found by reasoning, and `TestAPrepareThatOneHolderHasMissedStaysLost` shows it. The price is an operator if a new raft group goes back to that earlier mark, and its other holder is gone too.
- **Refusals and notices wait for no mark.** With every reply waiting, a prepared transaction's call could wait unseen by the search for cycles, in 2 of 18,000 ordinary seeds. For the same reason a new branch is told after 0.1 s that it is bare.
  Telling it so at once left an unlisted branch behind whenever its call was given up.
- **The controller takes the owner out of a lost shard's record.** Only coordinators know who has ended. The trial's holders tried a write five times a second. Now the map shows the state, to holders, `status`, the metric and `rowlock close` alike.
- **A marked copy without prepared branches may still be discarded for room.** Its node remembers that it had none, which is all that a claim needs. So a marked shard's settlements cost a standby no more than any other's.
- **A claim, a raised epoch and a promotion that finds no copy are one case:** the owner begins with what it has sealed, or gives the shard up.

## What it costs

Seven nodes and one client on four cores of a busy machine, b8a2a260 and 95ea8109 in turn, three runs each. A transaction locks one key, prepares and releases.

| | b8a2a260 | with marks |
| --- | --- | --- |
| a shard's first `Prepare`, median of 24 | 1.5, 1.2, 1.2 ms | 19, 21, 21 ms |
| the slowest of those | 3.9, 2.2, 4.0 ms | 27, 33, 47 ms |
| a later `Prepare`, median of 400 | 1.18, 0.98, 0.82 ms | 1.01, 0.95, 1.34 ms |
| the last of 64 prepared `Release`s after an owner is killed | 421, 438, 468 ms | 541, 471, 526 ms |

A first `Prepare` is a write to etcd, a sync at a majority of the keepers, and a poll of them. It takes two of each if its name's home is another unmarked shard.
A mark takes about 85 bytes in the keepers' record. A cluster that never prepares writes no mark, and asks the keepers nothing more.

## In the simulator

Seeds that prepare lose owner and standby together, start new raft groups that go back to the saved mark, and stop the whole cluster. Those from 3,000,000,000 on do little else.
The oracle works out by itself which holders must still have a shard's locks, and requires their claim. It excuses a lost prepared lock only after the operator's word, which it gives only if no holder is left.
At 23c7237a, 16 of 60,000 ordinary seeds failed, 13 of them by late cycles, and none by a lost or revived lock. Shortly before, none of 24,000 from 3,000,000,000 on did.
Thirteen planted bugs break these rules. Three of them took about 3,000 seeds to catch, or were missed in 5,000. Now that seeds also strike an owner that has yet to replace a lost holder, and hide the clearing of its mark from it, those take 66, 624 and 1,648.
