# The quick lease and sick nodes, checked from outside

A model-run check on real processes, by one who wrote neither. It had five shared cores, so its times are rough.
It found no key trusted twice, no fence that fell and no lost prepared lock. It found [one early discharge](bugs/a-returning-controller-found-a-sick-node-well.md).

## The quick lease

Beside the load of `lab/outside`, owners hardly kept a quick lease: 12 scrapes found one in the first run. So most runs had a *stubborn* build, in which
`fallBack` has no effect and `starvedFor` is 0.2 s. The proof needs neither. `lab/outside` ran at loads of 0.1 to 0.2.

| run | build | result |
| --- | --- | --- |
| `-lease quick`: `two-phase`, `blackouts` | real | held |
| `-lease quick -wrong` | real | every kind of cheating was noticed |
| `suspicions` | real, beside a compiler | 7 refusals as overloaded (P57); all else held |
| `suspicions`; `-lease quick`: `jitter`, `mirrors`; `-lease swing`: `mirrors` | stubborn | held, through 13 false suspicions |
| `-lease swing`: `tempest`, `mirrors`, on three cores | stubborn | P1 and P110 held. Starved, it missed times and aborted 6, of which 3 were mirrored, in the client with a lease of 0.5 s. That `mirrors` held with the same seed on five cores. `tempest` had one late cycle and one P8 of 0.06 ms before any fault, which were not traced |
| 75 s of pauses and one-way cuts of 30 to 200 ms, on five nodes that all coordinate | stubborn | 46 false suspicions. 72 durable, prepared or old holders lost nothing, and no durable transaction was retried |
| in 35 s of those, rivals' grants beside the last `HeldUntil` of plain transactions and of shared ones' workers | stubborn | 96 keys were taken over, the closest 45 ms after the trust had ended |
| the same rivals, with etcd's leader killed and the controller paused | real | 7 taken over, the closest after 38 ms. Workers were in doubt at 7% of their looks, and plain transactions at 0.2% |
| 13 odd settings under load | stubborn | each was taken, or clearly refused. 80.9 ms becomes 80 |

## Sick nodes

| run | result |
| --- | --- |
| one of six owners with 5% loss, or 30 ms of delay | emptied in 3 and 2 s, and then a p99 of 6 ms, against 8 ms before. On two busy cores it was 58 and 39 ms, against 98 and 22 |
| `sick-of-three` | held |
| `sick`, on two cores | P1, P110 and P160 held. It had 5 aborts in the client with a lease of 0.5 s (the four that were read came before any fault), 3 breaches of P57 and one of P67. On five cores it held |
| etcd's leader, one of three, loses 5%, is restarted, and then another is killed | it stayed sick through the restart, was the standby while it was needed, and nothing was lost |
| two of five sick, with 24 holdings of 100,000 keys | nothing was lost. One gave up its shards, and had them back 44 s after it had healed |
| two nodes | neither is ever found sick, since it has no peer. Nothing was lost |

With two of five sick, the first to be found gives up its shards, and not the worse. The other, which lost 5% of its packets, went from 12 shards to 16.

## Not reached

TLS, an external etcd, zones and relays under either feature; the Python and TypeScript libraries; clocks that drift; and the times of a failover.
