# The loss of an owner at full load slows those who need none of its shards

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** `rowlock bench rough-night --duration 10s --fault pause`: four nodes and 40,000 transactions a second on 12 cores, of which the generator takes six. All runs here are model-run.

**How it showed.** In both of two runs the shards served after 0.73 s, and the settlements went on. But those who needed no lost shard had a second with a p99 of 1.7 s, against 4 ms before, and 21 and 24 transactions of 400,000 failed under `Run`.
After a kill, none failed, and that second had 16 and 23 ms. At 15,000 a second on eight cores a pause cost at most 4.3 times the calm p99.

A kill can do it too. On 32 cores at 1366a0eb, `rough-night --duration 16s --no-day` gave an `elsewhere_p99_us` of 123 ms in a quiet run that had 2.7 ms before the kill. Three noisy runs gave 37 ms, 4.5 s and a collapse.
Beside them 2b190962 gave 3.0 to 3.6 ms and ae9974d2 4 to 15 ms, but their benchmark killed a node without a settlement, and so without either of the two busiest tables.
On 16 cores that command gave 1.5 and 2.0 ms while the host stole under 0.1 cores, 19 ms while it stole 1.3, and 4.5 s while it stole 2.3. In the last, 142 transactions failed, and the pile still grew when the load ended 8 s later.

**Cause.** The pile was replayed at a fixed speed. That tipped a busy heir into a standing queue, in which locks are held longer, calls meet and each costs more, so its own tables waited too.
Standbys were chosen by counts of shards, so with four nodes the owners of the two busiest tables were each other's heirs.

A higher rate showed it without noise. These ran in turn on 16 cores, with `--rate 50000 --duration 5s --warmup 1s --fault-at 2s --rows 2500000,1000000`.

| | `elsewhere_p99_us`, in ms | failed, of 250,000 |
| --- | --- | --- |
| 1366a0eb | 1,270, 1,610, 1,610 | 22 to 49 |
| without `joinPile` and `divert` in the lock table | 1,470, 1,470, 1,630, 2,060 | 34 to 102 |
| **with the idlest node as standby of the two busiest shards** | 9.5, 18, 45, 212 | 0 |
| killing a node without a settlement | 9.4, 13, 36 | 0 |
| 2b190962, made to kill the busiest table's owner; its shards are then away for 1.2 s | 1,510, 2,090, 2,130, 2,610 | 35 to 95 |

The benchmark spares etcd's leader, so the runs with 9.5 and 45 ms killed the second busiest table's owner.

- The pace of newcomers needs 64 links at a node, and this has four clients. It was not switched off, nor were admission, long queues or a quiet client's rests.
- The first move for load comes 10 s after a cluster forms, which with `--duration 16s` is within 0.2 s of the kill. It is not needed for the bug: without such moves a noisy run at 40,000 a second gave 258 ms.

**Fix.** [The replay follows the client's round trips, and standbys go by load](../pacing-a-pile.md). The transactions that failed had [another cause](an-overload-ended-runs-wait-after-a-yield.md).
At 40,000 a second on 16 quiet cores the worst second was then 3 to 5.4 times the calm p99, after a kill, a pause or the loss of a zone.

**Still open.** The calm p99 has fallen since. [On 32 cores](../pacing-a-pile.md#measured-again) the worst second is 4 to 13 times that at 40,000 or 50,000 a second from one process, which is 5 to 19 ms. A machine that is nine tenths busy before the fault may not work the pile off while that load lasts. [A rolling restart](a-rolling-restart-at-full-load-refuses-calls.md) has met that too.

**Test.** `TestAPileTakesOnlyWhatItsHeirHasToSpare` in `lab/sim/world/pile_test.go`, and `TestABusyShardsStandbyIsTheLeastBusyNode`. `TestTheLossOfABusyOwnerHardlySlowsItsHeirsOtherTables`, beside the first, is marked as expected to fail. Its heir ends up four fifths busy, and the bystanders' p99 goes from 1.0 ms to 10 and 11 ms for two seconds. That shows the heir's part only, since the simulator has no collector.
