# Every scenario from outside, after the work on surges and silences

- **Problem.** The client's line for a rushed key, thin grants of 0.4 s, drafts, a settlement's own connections, the standby's warning and admission for shared transactions had met `lab/outside` only on two or three full cores.
- **Options.** The default scenarios at the full load, or all 65 at 0.3 of it, without and with TLS.
- **Choice.** All 65 twice, and eight runs at the full load. The checker was not changed.
- **Deciding number.** In 138 runs with 8.7M transactions, 28M calls and 4,955 faults, no key was held twice, no fence fell, and no prepared lock or setting was lost. 121 runs held every promise. The other 17 showed one new bug, which is fixed.
- **Status.** It stands. This was a model-run check. The model that judged it had written none of the product's code, and then wrote that fix.

## The runs

They were of d443f8db, on 20 cores, and took 21 minutes. None was cut off. The cores were about 20% idle in the first part and 17% in the second, and some seconds had under 10%.

| `lab/outside/run` | runs | held | flagged |
| --- | --- | --- | --- |
| `-wrong` | | | The self-test noticed every kind of cheating, P37 too. |
| `-for 10s -seed 71 calm` | 1 | 1 | |
| `-for 5s -seed 71 -lease quick mirrors scattered shared` | 3 | 3 | |
| `-for 5s -seed 72 -tls -lease quick two-phase crashes` | 2 | 1 | `crashes` |
| `-for 5s -seed 72 -tls -lease swing cuts blackouts` | 2 | 0 | both |
| `-parallel 3 -load 0.3 -for 5s -seed 73 all` | 65 | 58 | `memory`, `jam`, `detour`, `starved`, `leases`, `stutter`, `shutdowns` |
| `-parallel 3 -load 0.3 -for 5s -seed 74 -tls all` | 65 | 58 | `cuts`, `slow`, `memory`, `jam`, `detour`, `starved`, `long-lease` |

The first five lines ran four at a time, and the last two together. With `-for 5s`, a scenario plays each of its faults about once.

## Every violation

| flagged | where | cause |
| --- | --- | --- |
| P102, 9 times | `cuts` under a swinging lease, `leases` | **The product's, and fixed:** [an owner that was cut off blamed its clients](bugs/an-owner-that-was-cut-off-blamed-its-clients.md). |
| P67, "it held nobody up", 3 times | both `jam` | The product's, and known: [a call yields for its own part](bugs/a-call-yields-for-its-own-part.md). |
| P67, "nothing long was in its way", 5 times | `crashes`, `blackouts`, `cuts`, `long-lease`, all with TLS | Each came 0.12 to 0.16 s after its client's first transaction, and before that client's first grant from the owner. A shard that has been out of reach for 0.1 s is away, so rule 22.2 allows it. The checker counts from the call. This may also explain [the yield after 0.4 ms](recovery-checked-from-outside.md). |
| P37, 2.22 s | `slow` with TLS | Rule 27.2. A prepared member made its call through a node that had just been paused for 1.98 s. The cycle ended 0.3 s after that pause. |
| P40, "held nothing that the other wanted", twice | `jam`, with no fault | Both cycles ran through a granted part of one call, which had waited for 0.43 s among ranges. They were broken 8 ms apart, and the call was then granted. That fits rule 2.5, but the record cannot prove it. |
| the same, once | `stutter` | Two ranges in a sharded table each had parts, while links stalled for up to 0.5 s. That fits rule 2.4, and is not proved either. |
| P82, twice | both `memory` | The scenario keeps lock memory full, so two standbys stayed full (rule 26.8), and the status said `NOT READY`, as it has since 0bb96112. The scenario waits for `ready`, and gave up. **So neither run killed a node, or looked for leaked locks.** |
| P21, 3 times | both `detour`, `shutdowns` | The checker's sample is too small at this load. These clients began under ten transactions a second, and in the seconds in question they committed as many as they began. |
| P18 twice, P37, P65, P67, and P91 6 times | both `starved` | Five nodes share one core under floods. All began in the first 2 s of the load, and nodes said that they were overloaded. All six aborts were of the client whose lease is 0.5 s. |

`memory` was played once more by a copy of the checker that did not wait for `ready` under load. It killed a node, broke no promise of safety and leaked no lock, and the cluster was ready 0.3 s after the work had ended.
It shared four full cores and was starved for 12 s, so it also had 56 aborts and 325 refusals. The scenario itself is unchanged, and will go on failing P82 until it asks for less than `ready`.

[The lapse of all leases under TLS and resets](the-checker-learns-the-new-calls.md) did not return: P49 held in every run. Nodes still logged that they limited handshakes.
On 20 cores a node does five at a time, so this says nothing of nodes with two.

## The fix, on real processes

A scenario that was not kept cut one node after another off for 2.3 s, under a lease of 3 s, with 80% of transactions durable. It ran on four shared cores at a load of 0.2.

| build | faults | durable transactions aborted as silent |
| --- | --- | --- |
| d443f8db | 4 | 8 |
| ignoring clients on the owner's machine | 4 | 12 |
| that, and the bound | 7 | 0 |
| the bound alone, as in c88af58d | 2 | 0 |

The last two rows' runs had refusals and lost leases, and the cores were measured as full during the last. Four of its lost leases were of durable transactions, while the checker itself was starved.
It also flagged P8 once, for a call that had timed out at an overloaded owner (rule 2.2), and P18, P65 and P67. Their other examples were not traced.
Cycles at the owner that was cut off stood for up to 3.4 s, which is [known of so long a lease](bugs/a-cycle-outlasts-a-slow-failover.md). Four victims failed P40 as above. In the one case that was read, a part lay at the node that had just come back.
The 138 runs were not repeated after the fix. 1,500 fresh seeds of the simulator broke no rule with it.

## Again, after the last fixes

The check ran again on the release's last code, which has that fix, the two rules for late calls and the quicker coarsenings. Every scenario ran once, half of them with TLS, and five of the main ones ran both ways.
Those 70 runs had `-load 0.3 -for 5s`. Three more were `-tls -lease swing cuts` at the full load, and none of those aborted a durable transaction as silent. Seven ran at a time on 24 cores.

**There was no breach of safety** in 5.4M transactions and 2,722 faults, and 64 of the 73 runs held every promise. These were read only briefly, and by a model that had written some of the last changes:

| flagged | where | what the record shows |
| --- | --- | --- |
| P97 | `balancers` | A timeout of 15 ms at a busy key named a transaction that was no longer in its way. Rule 5.4 now allows that of a call that has waited only in [its client's line](a-line-for-a-rush.md). Whether it had is not in the record. |
| P40, 3 times | `pauses`, `cuts`, `jam` | In the first, a real cycle had ended 1.5 ms before the verdict, as the other member's client closed. In the second a part lay at a node that was deaf (rule 2.4). The third was not read. |
| P67, 6 times | `calm`, `cuts`, `etcd`, `jam` | Three in `jam` "held nobody up", as in the known issue. The others yielded after 44 to 82 ms, and **are not traced.** One had no fault in its whole run. |
| P18, twice | `etcd-emptied`, `leases` | One call waited while every folder was lost, and the other for 3.2 s in a storm of faults. |
| P82 | `memory` | As above. |

## Wrong guesses

- That only the node's own public API still reached it. The checker's database runs on the router, where no cut applies. A fix that ignored local clients passed its simulated test, and changed nothing on real processes.
