# Adaptive budgets, shared transactions and the stream, checked from outside

A model-run check on real processes, by one who wrote none of this. It had three shared cores, so no time here is a measurement. Its programs were not kept.
It found no loss, no wrong grant, no hang and no crash.

## What was tried

| subject | how | result |
| --- | --- | --- |
| adaptive budgets and packed holdings | 463 random transactions beside a naive model. Each began with 34,000 keys, and mixed up to three modes, ranges, savepoints, `RollbackTo` and `Unlock`. Keys were integers or of 13 to 36 bytes, in whole and sharded tables. After each step a rival probed up to 3,000 keys | all agreed |
| the same, with faults | Of those, 254 ran while 17 nodes were killed, and 248 had 3 or 8 MiB of lock memory. 107 were coarsened. Others were prepared, and had every node killed 14 times | all agreed, and no prepared lock was lost |
| first copies | an owner killed 0.1 to 0.75 s after a call for 391,000 keys was begun, 6 times; two nodes killed in turn under 1.2 million keys, 6 times | each kept all the keys that were probed, or was aborted |
| rule 9.9 | the quarter of 16 MiB filled five times, with a change of the budget or a failover in between | 324,000 to 332,000 keys each time, and a writer beside them still got its range |
| the setting | nine tables, a backup and a restore | the same afterwards |
| shared transactions | 894 with three workers each, under TLS, beside plain rivals on 32 keys, with rollbacks and unlocks. Nodes were cut off from the cluster or from the clients | no two trusted one key, fences rose, 61 calls were told of deadlocks, and all keys were free at the end |
| their savepoints | a worker's call that is out across a savepoint, beside the creator's key or range; savepoints of other transactions | the worker keeps its grant; those are refused |
| phases | four mixes of five modes on one key, about 100 callers, with ranges, upgrades and calls for two keys | every kind was served, and the longest wait was 0.2 s |
| `ReleaseLater` | on an idle client, before `Close`, with a call out, twice, and when prepared | free within 10 ms |
| `rowlock waits --past` | keys and labels that are empty, of 4 KiB, not UTF-8, or have escapes | quoted or cut |
| the stream | gRPC's Go library, with and without TLS: 6,800 rounds of up to 90,000 keys, and 760 resumptions, some through another node. Small windows, late readers, and single requests on the same connections. A tenth ran with the race detector, beside streams that never read and were cancelled | each answer came once, no race, and no lock stayed |

## Two things that look wrong

**A `TryLock` was granted inside an awaited replacement** in the audit's scene `outside`, on starved cores, 3 s after a killed node had returned. That history has eight such scenes.
In two, the members had been aborted by a fault of their client. In the other six the fences change their epoch in the middle of the scene, so the shard had moved.

The scene expects the replacement to reserve its range once it has stepped aside three times (rule 4.8). The owner counts that, and the client learns the count only from a reply.
So a call that waits through a move keeps its place (rule 4.2), and begins its count again. Nobody held the key, so the grant was safe. The cost is three more retreats for each change of owners.
Rule 4.8 does not say so, and the audit can take a move that follows a fault for calm. Neither was changed.

**A call for 391,000 keys returned, and the owner's death just afterwards aborted its transaction,** twice. That call is what made it mirrored, and the copy begins after its reply.
Rule 26.3 promises nothing until the next answer. `WithDurable` closes the gap.

## Not reached

Millions of keys under memory pressure, the cause `call` of rule 6.4, the quick lease beside shared transactions, workers in processes that are paused,
a creator's node that is killed, the console, and gRPC libraries other than Go's.
