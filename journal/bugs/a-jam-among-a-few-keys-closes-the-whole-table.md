# A jam among a few keys can close the whole table, if some of its members begin with another key

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The guarantees say that if a jam is among a few keys, only those who ask for one of them wait outside. `TestAJamAmongAFewKeysSparesTheRestOfTheTable` shows that for its own random stream, but fails for 1 of 24 others, where the bystanders' p99 goes from 3 ms to 9 ms. With 3,000 accounts in place of 1,000 it fails for 2 of 8. If every other transfer first locks a key of its own, their p99 is 30 to 50 ms, and 2 s at nearly three times the load.

**Cause.** A transaction comes to the hotspot's gate only if its first call in the table names a hot key, and it counts for good at the gate that it came by. One that begins with a cold key and then gets into a deep wait at a hot one counts at the table's first gate. Eight of those jam that gate, and as its running holders drain, the ratio that says so only gets worse.

**What failed.** It was tried to count such a holder at the hotspot's gate from its first deep wait, while that gate keeps calls out. That spared the bystanders in all of those cases. But nothing then holds back those who begin with a cold key, and they keep the hotspot shut, which keeps the rule in force. With 10,000 transfers a second, of which 95% began so, the hot keys went from 900 transfers a second to none, and stayed there. That is worse, so it was not kept. At its first call the owner cannot tell such a transaction from a bystander, so under that load it must hold back both or neither.

Then the hotspot took over at most 64 such holders, each for as long as its deep wait lasted. That spared the bystanders (a p99 of 2.9 ms in place of 31 ms to 1.7 s) at up to 4,000 transfers a second of which half began with a cold key, and no fewer transfers completed. But it lets 64 more into any knot. Jams across tables no longer cleared (`TestWhatPilesUpInAStallIsServedAtThePeakRate`). When only holders that wait for a hot key were taken over, those did clear. But a table that is hot all over did far worse: with 3,000 callers that each make five calls among 1,000 keys, 410 transactions a second completed in place of 1,150, and among 300 keys 76 in place of 290. That is a commoner jam than this one, so it was not kept either. What was missing was a way to tell that nobody wants the key with which such a holder began.

**Fix.** Such a holder now waits outside the hotspot's gate, as a newcomer would, for as long as nobody wants what it holds (`divert` in `internal/core/locktable/hotspot.go`). Its client says that it has used no other shard, so the owner can tell. [The journal](../long-queues.md#a-jam-whose-members-begin-with-another-key) has the variants.

**Cost.** Rule 4.4 had to allow that wait. The jammed transfers complete 6 to 22% fewer, since fewer of them slip past the line. A jam whose members begin in another table still closes that table.

**Test.** `TestAJamAmongAFewKeysSparesTheRestIfSomeBeginWithAnotherKey` in `lab/sim/world/jam_test.go`.

**Still open.** If half of the jam's members have also used another table, the bystanders' p99 goes from 2.9 to 116 ms: `TestAJamAmongAFewKeysSparesTheRestIfSomeBeginInAnotherTable`. Nor is the last sentence of rule 4.4, on which the fix rests, among [the approved changes](../the-contract-audited.md).

**Attempts at that,** in model-run simulations. Holders were kept outside whatever other tables they had used. The marked test then passed, but four others of `jam_test.go` failed.
Across several tables, 1,000 callers completed no transaction a second where fewer completed 13,817, and a convoy's p99 stayed at 15 s. No owner can tell that such a holder holds nobody up in another shard.

To keep no holder outside, which would strike that sentence, took the bystanders' p99 from 2.9 ms to 26 ms in the case that is fixed, and left 54 ms in the open one. Neither was kept.
