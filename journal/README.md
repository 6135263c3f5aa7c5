# The journal

One file for each key decision. Each opens with five lines: the problem, the options, the choice, the deciding number, and whether it still stands.
Then it names the commits that have the code of what lost, or says that there is none, and goes on to every option's numbers and the wrong guesses.
A file keeps the words and the paths of its day; [the list at the end](#older-words) has the present words.
All checks and reviews were model-run.
Figures here are those that the decision was made on, often from a busy machine. [docs/performance.md](../docs/performance.md) has the current ones.

## Where to begin

Read [the architecture](../docs/internals/architecture.md) first. The core has been written three times, and these are the key decisions of the third, which is the present one.

| decision | start with | then |
| --- | --- | --- |
| The protocol has fewer mechanisms, under a changed contract. | [measuring-the-release](measuring-the-release.md) | a suite for each goal, the peers' best settings, and what the rehearsals showed |
| [the-third-core](the-third-core.md) | [a-clients-state](a-clients-state.md), [a-nodes-state](a-nodes-state.md), [the-contract-audited](the-contract-audited.md) |
| The data path has no pointers, and a fast path for short transactions. | [trial-of-the-data-path](trial-of-the-data-path.md) | [records](records.md), [thin-grants](thin-grants.md), [spinning](spinning.md) |
| The coordinators find deadlocks, without the clients. | [searchers](searchers.md) | [silent-clients](silent-clients.md) |
| Queues go by age, and nobody waits long while holding others up. | [queues-by-age](queues-by-age.md) | [long-queues](long-queues.md), and the earlier [yielding](yielding.md) and [gates](gates.md) |
| Only long transactions are mirrored to a standby. | [trial-of-standbys](trial-of-standbys.md) | [mirroring](mirroring.md), [placing-standbys](placing-standbys.md), [prepared-transactions](prepared-transactions.md) |
| There is one cluster, and it replaces its own coordinators. | [trial-of-the-coordinators](trial-of-the-coordinators.md) | [keepers](keepers.md), [seats](seats.md), and the earlier [leases-from-memory](leases-from-memory.md) |
| Clients refuse an overload, and relays batch packets. | [admission](admission.md) | [the-brief-on-its-machines](the-brief-on-its-machines.md) |
| The public API is one stream. | [one-stream-for-a-caller](one-stream-for-a-caller.md) | [bypassing-net-http](bypassing-net-http.md), [overload-of-the-public-api](overload-of-the-public-api.md), and the earlier [surges-of-single-requests](surges-of-single-requests.md) |
| A simulator and a checker of real processes judge all that. | [the-oracle-of-the-third-core](the-oracle-of-the-third-core.md) | [one-checker](one-checker.md), [the-bugs-that-were-open](the-bugs-that-were-open.md) |

The index has [every entry of the present core](#index), and then [those of the earlier ones](#index-of-the-earlier-cores).

## Why several machines

One core can do the customer's locking: 40,000 transactions a second take a fifth of one when their messages come in batches. The reasons are elsewhere.

- **Messages.** From 200 database nodes, links are too thin to batch, and each of 160,000 requests a second costs a system call or two and a wake-up. That is what fills a machine.
- **Failure.** Short transactions' locks are not replicated, because consensus on every lock would cost more than all the rest (in a trial before this design, not kept here, etcd as a lock service did 3,100 transactions a second where Redis
  did 80,400). So a lost machine aborts those that held locks on it, and that must be a small part of the ledger.
- **Memory.** Shared keys cannot be coarsened, and each node has 2 GB.

Splitting the tables is what makes the rest hard: a cycle has no one place where it can be seen, and a lock must be proved gone before it is granted again.

## What production lock managers taught the design

| from | lesson | here |
| --- | --- | --- |
| SQL Server escalates at 5,000 locks *a statement*, to a table or partition | a count for each statement misses long transactions, and a table lock stops everyone | the budget is for the whole transaction, and the replacement is a range |
| PerconaFT and RocksDB merge one owner's adjacent locks, but never wait to | without waiting there is no bound | a replacement waits for the gaps like any call |
| CockroachDB condenses spans, and has lost locks when a lease moved | widening hurts bystanders; a move must carry the state | rule 10; moves carry holders and waiters |
| MatrixOne covers keys with a range past a budget | a prepared replacement goes stale; coarsening that is slow is worse than none | a replacement is worked out at the grant; big calls are sorted runs |
| PostgreSQL reorders queues before it aborts | a place in a queue is an edge, but a soft one | such a call passes, with no victim |
| TiKV stores edges in one detector; Citus polls every node | stored edges go stale and eat memory; one dead node stops detection | owners derive edges from who holds what, and report to every coordinator |
| Db2 and InnoDB look twice; YugabyteDB has had several victims for one cycle | confirm, and let one party choose | every hop is pinned and confirmed, and the owner of the victim's lock has the last word |
| Chubby, and Jepsen's test of etcd | a lease needs a fence, and must be checked again after a wait | both |

## The baseline

`e2effa3` is the first commit that ran `night` from start to finish. Later versions are measured against it. On a 32-core virtual machine, with four nodes,
`rowlock bench night --no-day --duration 5s --rows 2000000,800000` gave, in three runs at 40,000 transactions a second with none failed:

| bystander p50 | p99 | server CPU a transaction | client CPU a transaction |
| --- | --- | --- | --- |
| 0.90, 0.97, 1.09 ms | 3.2, 3.4, 4.9 ms | 144 to 148 µs | 208 to 224 µs |

On a busy machine it collapsed and did not recover: see [backlogs](backlogs.md).

## Index

These entries were written for the present core.

| | |
| --- | --- |
| [a-sql-engine](a-sql-engine.md) | what a real SQL engine found, and what the library gained for it |
| [the-manual](the-manual.md) | a plain contract for users, above exact rules for contributors |
| [a-cold-start-from-the-manual](a-cold-start-from-the-manual.md) | where a reader of the manual alone stumbled, and a second store built from the guide for engines |
| [shared-transactions](shared-transactions.md) | several processes lock for one transaction, and none trusts a rival's lock |
| [past-waits](past-waits.md) | owners follow long waits by the clock, and charge each holder for its own share |
| [slewed-clocks](slewed-clocks.md) | leases run on a clock that chrony does not slew |
| [eased-tests-and-checkers](eased-tests-and-checkers.md) | the verdict on each, and what is still loose |
| [tests-changed-since-e3ee674e](tests-changed-since-e3ee674e.md) | which became looser, and which fixes nobody has checked |
| [the-cost-of-the-fixes](the-cost-of-the-fixes.md) | three benchmarks against e3ee674e, with the worse runs |
| [measuring-the-release](measuring-the-release.md) | a suite for each goal, the peers' best settings, and what the rehearsals showed |
| [the-third-core](the-third-core.md) | fewer mechanisms, under a changed contract |
| **The lock table** | |
| [adaptive-budget](adaptive-budget.md) | a budget can be large, and fall where coarsening is free or needed |
| [ranges-on-sharded-tables](ranges-on-sharded-tables.md) | a range is in every shard and counts in one; eight owners carry twice what one does |
| [bystanders-of-a-scattered-settlement](bystanders-of-a-scattered-settlement.md) | the upkeep of packed keys makes little garbage, and gives way |
| [a-settlement-keeps-out-of-the-way](a-settlement-keeps-out-of-the-way.md) | a settlement has links of its own and keeps its standby, and nobody sleeps on the mutex beside a rebuild |
| [drafts-of-a-huge-call](drafts-of-a-huge-call.md) | a call's frames do its grant's work, and only touched keys are redone; every step at 8M keys, and the few over 5 ms |
| [packed-holdings](packed-holdings.md) | a large holding is packed into sorted leaves, and each key keeps its call |
| [records](records.md) | records name their call; a segmented hash table, runs and logs |
| [steps-under-a-raised-budget](steps-under-a-raised-budget.md) | records keep their gains, and gaps are chosen from a sample |
| [queues-by-age](queues-by-age.md) | queues go by the age of calls; any lock of 100 ms is long, and gates are told which still move |
| [long-queues](long-queues.md) | whoever must queue for a hot key for long waits on that key alone, may yield, and keeps its turn |
| [a-line-for-a-rush](a-line-for-a-rush.md) | impatient calls for a key where others have timed out wait in their client while its owner is behind |
| [what-a-refusal-costs](what-a-refusal-costs.md) | a refused caller pauses outside its function, and a surge ends for workers that back off |
| [flash-sales](flash-sales.md) | callers that time out by the thousand are told to pause, and a moving tail has no edges |
| [weakened-rules-of-the-queues](weakened-rules-of-the-queues.md) | three rules are restored at a cost in speed, and two give way |
| [hot-keys-far-away](hot-keys-far-away.md) | in a crowd a call waits at one key, so that overloaded keys stay busy and cost the others little |
| [increments](increments.md) | a mode for credits, so the modes are no longer in one order |
| [hand-overs](hand-overs.md) | a client through which a hot key passes quickly keeps a thread awake |
| [phases](phases.md) | a busy key serves each sharing mode in one body, and how a key is known to be busy |
| [porting-scenes-of-calls](porting-scenes-of-calls.md) | what the scenes of calls and grants found in the third core, and which of them changed |
| [porting-scenes-of-waits](porting-scenes-of-waits.md) | what yields, long leases and the meter of steps found in the third core |
| **Deadlocks** | |
| [searchers](searchers.md) | owners report edges, coordinators search them, and a check pins each hop |
| [renewals-at-standbys](renewals-at-standbys.md) | a client renews at its standbys too, so a promoted one knows who is alive |
| [warning-the-standby](warning-the-standby.md) | an owner tells its standby of a silent client, so a promotion gives that no new time |
| [silent-clients](silent-clients.md) | a silent client loses the locks that could be on a cycle, whatever its lease |
| [lost-waits](lost-waits.md) | *superseded:* the searchers keep the waits of a lost owner; which cycles no protocol can see |
| **Failures** | |
| [trial-of-standbys](trial-of-standbys.md) | three ways to outlive an owner, in a model |
| [trial-of-the-coordinators](trial-of-the-coordinators.md) | keepers and five seats in a model, and why etcd stays |
| [a-clients-state](a-clients-state.md) | five named states, and doubt as a reading of the clock |
| [recycled-memory](recycled-memory.md) | packed keys are written once, and all other memory that is used again has one rule |
| [each-owner-judges-its-part](each-owner-judges-its-part.md) | kept room and displacement are deleted, and what other mechanisms are worth |
| [admitting-calls-at-a-limit](admitting-calls-at-a-limit.md) | concurrent calls are admitted together, and do not take turns |
| [undecided-calls](undecided-calls.md) | a call at the limit waits for what is undecided, and is not refused for it |
| [porting-scenes-of-links](porting-scenes-of-links.md) | what overload, breaks and slow routes found in the third core |
| [the-pile-after-a-failover](the-pile-after-a-failover.md) | holders are replayed too, and why less credit did not help |
| [pacing-a-pile](pacing-a-pile.md) | a replay follows the client's round trips, and standbys go by load |
| [keepers](keepers.md) | up to 15 nodes hold the record, and every start, recovery and init needs their promises |
| [old-folders](old-folders.md) | a start waits for every keeper unless half of them vouch, and epochs follow the time |
| [seats](seats.md) | the cluster adds, replaces and removes its coordinators, and what that needed of the proof of leases |
| [a-restart-beside-a-dead-minority](a-restart-beside-a-dead-minority.md) | survivors, a hand-over, and the crash that no protocol outlives |
| [the-map-over-lease-links](the-map-over-lease-links.md) | only coordinators watch etcd, waking them cost more than answering, and slow ones get no extra work |
| [a-thousand-owners](a-thousand-owners.md) | what all nodes ask of a coordinator is bounded, and retries no longer feed an overload |
| [the-peak-day](the-peak-day.md) | the peak day as a recorded workload, who counts as live, and what its first runs showed |
| [slow-machines](slow-machines.md) | why the peak day had late transactions; a node that falls behind loses its shards |
| [sick-nodes](sick-nodes.md) | the coordinators probe every node, and one that answers much later than its peers gives up its duties |
| [the-others-worst-second](the-others-worst-second.md) | what slows those who need no lost shard, and why three times their calm p99 is not reached |
| [ending-through-the-record](ending-through-the-record.md) | how a victim's keys go while its standby is silent |
| [pauses-at-a-change-of-owners](pauses-at-a-change-of-owners.md) | how far rules 17.2, 17.9 and 27.2 must give way |
| [full-standbys](full-standbys.md) | what a standby with no room keeps, and why it must not wait |
| [silent-standbys](silent-standbys.md) | why an owner may not drop a standby that it cannot reach |
| [mirroring](mirroring.md) | only long transactions are mirrored, their answers wait for the standby, and the core makes every decision about it |
| [placing-standbys](placing-standbys.md) | the controller nominates a standby in another zone, the owner names it; the loss of an owner or a zone, measured |
| [states-of-a-prepared-transaction](states-of-a-prepared-transaction.md) | the name's home decides every race, and owners enforce who may attach and when locks may go |
| [closing-the-cluster](closing-the-cluster.md) | after a loss of prepared locks every shard closes, and a name reopens it; why two recoveries at once did not end |
| [marks](marks.md) | a shard with prepared locks never begins empty, and either of two holders claims it; the trial |
| [the-log-of-prepared-locks](the-log-of-prepared-locks.md) | prepared locks outlive a power cut: one stream to two disks, named by the mark; what the simulator and damaged files found |
| [a-spare-disk-for-the-log](a-spare-disk-for-the-log.md) | a third node's disk stands in for one that lags, so that an old folder is always noticed |
| [many-prepared-payments](many-prepared-payments.md) | why 10,000 prepared payments a second overloaded three nodes: one thread, and not the disk |
| [checking-prepared-locks](checking-prepared-locks.md) | what a second reader tried against marks and closures on real processes, and found |
| [arguments-read-again](arguments-read-again.md) | a second reading of pauses, tails, marks, the oracle's allowances and the tests that went |
| [attaching-by-revision](attaching-by-revision.md) | an `Attach` reads first and takes conditionally, so one that is late takes nothing from its repeat |
| [prepared-transactions](prepared-transactions.md) | a name has a home shard, each branch lists the others, and nodes clear what can no longer be attached |
| **Speed** | |
| [trial-of-the-data-path](trial-of-the-data-path.md) | the roofline, and a prototype that came near it |
| [a-nodes-state](a-nodes-state.md) | one owner, with a mutex for each shard and session; credit as a window of bytes |
| [jams](jams.md) | a client's window follows conflicts, and its room follows its rate |
| [one-sign-of-a-surge](one-sign-of-a-surge.md) | one sign of a surge in place of three: it lost, since stalls ended later |
| [the-size-of-the-core](the-size-of-the-core.md) | one list, one heap and one interval tree; what had to stay, and why the core is over its limit |
| [checking-overload](checking-overload.md) | loads that stayed broken after their cause: a narrow window, long pauses for a few callers, and a pool of workers |
| [loads-that-outlast-their-cause](loads-that-outlast-their-cause.md) | a second search for such loads: shared transactions get admission, and two cases stay open; `rough-night` under noise |
| [the-lobby](the-lobby.md) | a client works on about 1,000 calls, and a pile waits outside them |
| [a-full-process](a-full-process.md) | refused callers let admitted ones pass, and a stall's pile is trimmed |
| [a-room-without-timers](a-room-without-timers.md) | the bound on pending calls follows two counts, and no clock |
| [a-flood-with-breaks](a-flood-with-breaks.md) | an overloaded link's window grows slowly, and a lease is stretched where coming back is slow |
| [the-clients-cpu](the-clients-cpu.md) | callers that were woken together share a write, and a batch prefetches |
| [admission](admission.md) | a client refuses new transactions when calls pile up that wait for no lock |
| [thin-grants](thin-grants.md) | an uncontended short transaction is one slot, and becomes a branch only when something must look at it |
| [peak-throughput](peak-throughput.md) | larger writes, waits without `select`, a pool that grows sooner, and cheaper misses in the owner |
| [timing-every-feature](timing-every-feature.md) | each kind of call against the second core; scattered runs are merged, and a busy sharded table needs no permits |
| [the-cores-cpu](the-cores-cpu.md) | what a short transaction and each feature cost; a radix sort stays, and prefetching does not |
| [the-brief-on-its-machines](the-brief-on-its-machines.md) | relays, and the brief's load on 200 one-core machines |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size, beside its limit: what the typical bystander waits for, and why the slowest are slow |
| [one-table-and-a-thousand-clients](one-table-and-a-thousand-clients.md) | why a pile outlasted the relays that ended its cause; the ledger on separate machines |
| [one-connection-for-all-owners](one-connection-for-all-owners.md) | a relay carries a client's links to several owners; what the ledger then holds on separate machines, and why an owner has two speeds |
| [a-ledger-that-recovers](a-ledger-that-recovers.md) | why a stall or a kill left the ledger overloaded: too few thin grants, too few relays, and dear retries |
| [a-real-power-cut](a-real-power-cut.md) | prepared locks through three power cuts of separate machines, and the same without the fsync |
| [one-core-owner](one-core-owner.md) | what the ledger's busiest table does to a small machine |
| [spinning](spinning.md) | where the night's slowest 1% went; busy nodes and clients keep threads awake while cores are free |
| [riding-releases](riding-releases.md) | on a busy link a release shares the next request's packet |
| [pumps](pumps.md) | threads of the client's own save CPU and lose on the tail; one busy client gets four drivers |
| [thin-clients](thin-clients.md) | where the time goes with 200 clients, and at 100,000 a second from one process |
| [leading-callers](leading-callers.md) | a caller of a quiet client reads its own reply |
| [release-later](release-later.md) | a release that nobody waits for rides for longer |
| [spinning-as-a-switch](spinning-as-a-switch.md) | replaced: a simpler spin, which halved the median and left the p99 |
| [resting-clients](resting-clients.md) | a client that only holds locks wakes only to renew them |
| **Users and operators** | |
| [a-stuck-holder](a-stuck-holder.md) | idle limits of tables, alerts that timeouts cannot hide, and metrics of the busiest tables |
| [embedding](embedding.md) | a node inside a program or a test, its start in 55 ms, and the ways to install |
| [removed-rows-keep-a-fence](removed-rows-keep-a-fence.md) | a removed row leaves its fence, at first by its lock and then in a floor, so that a stale increment cannot reach the next row |
| [stamps-apart-from-rows](stamps-apart-from-rows.md) | a read must fire no trigger, so its stamp is in a table of its own |
| [a-held-lock-is-never-stale](a-held-lock-is-never-stale.md) | a transaction's own later fences refuse none of its reads and increments, and why that admits no rival |
| [cheap-fences-in-postgresql](cheap-fences-in-postgresql.md) | a fenced read and write of one row cost three plain updates, with any number of partitions |
| [pinning-the-cluster](pinning-the-cluster.md) | storage accepts the grants of one cluster id, until an operator moves the pin |
| [one-stream-for-a-caller](one-stream-for-a-caller.md) | the public API in order and in batches, across broken connections |
| [bypassing-net-http](bypassing-net-http.md) | a stream's frames go straight to one goroutine for their caller; why its p99 stays far above the Go client's |
| [overload-of-the-public-api](overload-of-the-public-api.md) | cheap refusals of single requests, and a line for the marks of many streams |
| [surges-of-single-requests](surges-of-single-requests.md) | what a node does when the public API's requests come too fast |
| **Checking** | |
| [bugs](bugs/README.md) | one file for each bug that a review of 01b90d7 found, or that was found while mending those |
| [the-oracle-of-the-third-core](the-oracle-of-the-third-core.md) | judging by calls, with no excuse for a client; what it found |
| [standbys-in-the-simulator](standbys-in-the-simulator.md) | the oracle's allowances narrowed to the contract; standbys, zones and prepared transactions |
| [judging-the-third-design](judging-the-third-design.md) | a check changes only as far as its rule has |
| [ci-in-lanes](ci-in-lanes.md) | groups of packages side by side on cores of their own, and what two cores cannot carry |
| [checked-from-outside-again](checked-from-outside-again.md) | the black-box check of the third core and the keepers, and each change to its checker |
| [standbys-checked-from-outside](standbys-checked-from-outside.md) | the same for standbys, zones, seats and prepared transactions: it found four bugs |
| [thin-grants-and-relays-checked-from-outside](thin-grants-and-relays-checked-from-outside.md) | the same after the work on speed: it found five bugs |
| [the-stream-and-the-libraries-checked-from-outside](the-stream-and-the-libraries-checked-from-outside.md) | the same for the stream, the libraries and pgfence, with a rule for each excuse: it found four bugs |
| [recovery-checked-from-outside](recovery-checked-from-outside.md) | the same for prepared locks through power cuts, with a checker that is now kept: it found a needless yield |
| [changed-tests-reviewed](changed-tests-reviewed.md) | which of the changed tests and checkers are as strict as before, and which are looser than the contract |
| [logs-and-leases-read-again](logs-and-leases-read-again.md) | a second reading of the quick lease, the log of prepared locks, shared transactions, phases, and the tests that changed with them |
| [weakened-rules-read-again](weakened-rules-read-again.md) | every rule against that of b8a2a260, the last changes to checkers, and the leads of wrong answers |
| [spares-relays-and-ranges-read-again](spares-relays-and-ranges-read-again.md) | a second reading of spare disks, one connection to a relay, sharded ranges, the plain contract, and the tests and checkers that changed with them |
| [checking-the-ported-tests](checking-the-ported-tests.md) | the tests that went with the second core, and a first count of its open bugs |
| [the-bugs-that-were-open](the-bugs-that-were-open.md) | each of the 73 bugs that were open at ae9974d2: fixed, ended by a changed rule, or open |
| [the-contract-audited](the-contract-audited.md) | which changed rules were approved, and which are open bugs |

## Index of the earlier cores

These entries were written up to ae9974d2, the last commit of the second core, so their names and figures are of that time.
*Gone* means that the present core has no such mechanism, and *carried over* that it keeps the idea in new code. *Replaced* marks a decision that a later one overturned.

| | |
| --- | --- |
| **The lock table** | |
| [exact-keys](exact-keys.md) | *gone:* a hash table, an ordered tree, and sorted runs |
| [queues](queues.md) | *carried over:* nobody starves, and a range blocks nothing outside itself |
| [hot-keys](hot-keys.md) | replaced: first come, first served |
| [gates](gates.md) | *carried over:* holders go first, and newcomers need a permit |
| [hotspots](hotspots.md) | *carried over:* a jam among a few keys gets a gate of its own |
| [yielding](yielding.md) | *carried over:* a transaction that is stuck steps aside for those whom it holds up |
| [herds](herds.md) | *carried over:* a settlement's waiters go over a while, not all at once |
| [keeping-gaps](keeping-gaps.md) | *carried over:* one covering range, or several |
| [four-modes](four-modes.md) | *carried over:* PostgreSQL's strengths from one table, and which writing mode is coarsened |
| [unlock](unlock.md) | *carried over:* keys leave a claim in place |
| [lock-memory](lock-memory.md) | *carried over:* whom to refuse |
| [sharded-limit](sharded-limit.md) | *carried over:* guess high, and count only when refused |
| **Deadlocks** | |
| [finding-cycles](finding-cycles.md) | *gone:* probes, not detectors |
| [tangles](tangles.md) | *gone:* a sweep on demand, and a cap on probes |
| [credit-for-probes](credit-for-probes.md) | *gone:* a slow client says how many probes it can read |
| [sweeps-first](sweeps-first.md) | *gone:* probes stay first, with less rationing; and deadlocks when packets are lost |
| [spanning-calls](spanning-calls.md) | *carried over:* ask every shard at once, wait in one order, and give back what others want |
| [scouts](scouts.md) | replaced: a sharded call that waits shows where it will go next |
| [one-victim](one-victim.md) | *gone:* a victim refuses a verdict that it has outgrown |
| [upgrade-storms](upgrade-storms.md) | a victim stays away for longer than it queued |
| **Failures** | |
| [leases-on-the-link](leases-on-the-link.md) | *carried over:* every reply is a renewal |
| [doubt](doubt.md) | *carried over:* a release in doubt waits for the owner, and doubt ends with the lease |
| [leases-from-memory](leases-from-memory.md) | the coordinators promise, etcd only records, and a failover takes half a second |
| [leases-finished](leases-finished.md) | a node voids a late verdict, grantors vouch for each other without etcd, and one delay lengthens a lease only a little |
| [an-owners-longest-lease](an-owners-longest-lease.md) | an owner takes a lease of one second at most, and a node that keeps standing still is given no shards |
| [dialling-standbys-ahead](dialling-standbys-ahead.md) | under a quick lease clients connect to standbys beforehand, and where a paused owner's 120 ms go |
| [the-quick-lease](the-quick-lease.md) | a lease of 80 ms replaces a lost owner in 0.1 s, and falls back to the default at any trouble |
| [node-leases](node-leases.md) | replaced: a conditional write, because etcd ends its own leases too soon |
| [suspended-machines](suspended-machines.md) | count the time asleep, without a system call for each reading |
| [named-coordinators](named-coordinators.md) | an operator names them, and etcd never starts from a disk |
| [the-only-coordinator](the-only-coordinator.md) | it is never moved, and coordinators that were given up ask their seeds before they start |
| [coordinator-healing](coordinator-healing.md) | replaced: never trust a disk while there is a choice |
| [short-gaps](short-gaps.md) | replaced: call an election when a voter returns, so that healing fits between faults |
| [heirs](heirs.md) | replaced: coordinators agree beforehand who may replace them |
| [many-nodes](many-nodes.md) | nobody rereads the map; replaced: renewals share a transaction |
| [planned-moves](planned-moves.md) | *carried over:* freeze, stage, swap |
| [heavy-moves](heavy-moves.md) | *gone:* move a shard outside the mutex, and vouch for a heavy one until it has arrived |
| [placement](placement.md) | by count, until load says otherwise |
| **Speed** | |
| [measuring-the-headline](measuring-the-headline.md) | an open loop that does not measure itself |
| [the-link](the-link.md) | frames on TCP, or a gRPC stream |
| [running-a-node](running-a-node.md) | *carried over:* one polling thread; replaced: one mutex |
| [a-nodes-cores](a-nodes-cores.md) | *gone:* several owners behind the same links |
| [a-clients-cores](a-clients-cores.md) | more holders, but only while one cannot keep up |
| [one-reader](one-reader.md) | one goroutine reads all of a client's links, and a node no longer spins; where the lost throughput went |
| [large-steps](large-steps.md) | *carried over:* make the work unnecessary, slice the rest, and count every step |
| [backlogs](backlogs.md) | *carried over:* a stall must not become a collapse |
| [replaying-a-backlog](replaying-a-backlog.md) | *carried over:* after a failover, as they came, only faster |
| [backlogs-by-age](backlogs-by-age.md) | *carried over:* oldest work first; replaced: its fixed pace; the failover runs and the soaks |
| [one-line-for-a-shard](one-line-for-a-shard.md) | *carried over:* retries and holders wait in the backlog too |
| [credit](credit.md) | *carried over:* the owner says how much may be sent; replaced: one pool for all links |
| [credit-by-wait](credit-by-wait.md) | *carried over:* links are read fairly, and each one's credit follows its own wait |
| [fewer-frames](fewer-frames.md) | *gone:* one release for a node. Committing within `HeldUntil` stands |
| [thin-links](thin-links.md) | what a call costs an owner with 200 clients: five packets, and no monitor thread |
| [handshake-storms](handshake-storms.md) | do not dial a node again while it has yet to answer |
| [dial-storms](dial-storms.md) | dial a slow node quickly only while a lease can be saved |
| [redialling-in-time](redialling-in-time.md) | keep those rules: each other one mends one fault and fails in another |
| [runs-at-scale](runs-at-scale.md) | 220 machines: more credit does not help, and the database splits its tables |
| [earlier-runs-at-scale](earlier-runs-at-scale.md) | history: 200 machines, the soaks, and the first test of scaling |
| [runs-of-the-second-core](runs-of-the-second-core.md) | history: its figures against the first version and the peers, and its failovers on separate machines |
| [the-final-figures](the-final-figures.md) | every run behind the manual, beside b8a2a260 and the first version, and the two ways in which the release is worse |
| [figures-of-mixed-builds](figures-of-mixed-builds.md) | history: the page of figures before that, with sick owners and the SQL example |
| [earlier-runs-on-one-machine](earlier-runs-on-one-machine.md) | history: figures of older commits, and those for TLS, the budget and sharding |
| [overload](overload.md) | replaced: clients' windows, and an owner that says when it is behind |
| **Users and operators** | |
| [fencing-in-sql](fencing-in-sql.md) | stamp first; replaced: let one trigger judge |
| [a-ledger-on-three-servers](a-ledger-on-three-servers.md) | fences as a package, two-phase commit, and where PostgreSQL alone wins |
| [typescript-client](typescript-client.md) | over the public API; it found first grants held back by 0.4 s |
| [gateway-lease](gateway-lease.md) | the public API's two times |
| [looking-at-a-live-node](looking-at-a-live-node.md) | without stalling it |
| [showing-jams-and-yields](showing-jams-and-yields.md) | when a closed gate is worth telling of, and whose word to take |
| [tracing-waits](tracing-waits.md) | the owner names the blocker as a traced wait begins |
| [protocol-versions](protocol-versions.md) | each side names a range, and a node that fits nowhere stays out |
| [trust-model](trust-model.md) | who may do what |
| [callers](callers.md) | charge everything to its caller, and take back what waits for it |
| [turns-for-bystanders](turns-for-bystanders.md) | keep turns free for a caller that a flood has held up |
| [attacking-the-callers](attacking-the-callers.md) | a second model-run attack: full memory, small nodes, forged messages |
| [words-and-constants](words-and-constants.md) | the field's words, times derived from the contract, and what has grown |
| **Checking** | |
| [promises](promises.md) | what the brief and the documents promised at 01b90d7, which every later check is held to |
| [what-the-fixes-cost](what-the-fixes-cost.md) | a tenth of the peak rate, a slower start, and a few new limits |
| [simulator](simulator.md) | *carried over:* an oracle that sees everything |
| [checking-histories](checking-histories.md) | a checker that sees only what clients saw |
| [a-faster-checker](a-faster-checker.md) | its speed, and which long cycles it excuses |
| [a-starved-machine](a-starved-machine.md) | three failing tests, and the defects behind them |
| [a-heap-that-grew-with-faults](a-heap-that-grew-with-faults.md) | why a node's heap had not levelled off in a soak |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | margins, many runs and starved cores: what two searches found, and what remains |
| [stalls-in-tests-that-allow-no-abort](stalls-in-tests-that-allow-no-abort.md) | six tests on a busy host, the stalls behind them, and why a recall gets no more time |
| [missing-a-lost-lock](missing-a-lost-lock.md) | why three checkers passed a `Release` that lied, and what they draw now |
| [checking-queues](checking-queues.md) | holding real processes to the rules of queues and yielding |
| [one-checker](one-checker.md) | one recorder, checker and driver for real processes, and the planted bugs that show nothing was lost |
| [checking-the-promises](checking-the-promises.md) | an independent check |
| [checked-from-outside](checked-from-outside.md) | the same for queues, yielding and short leases, with a load of its own: it found a jam |
| [checked-before-release](checked-before-release.md) | every promise again on the final code, on one machine and on ten |
| [known-causes](known-causes.md) | a sweep tells open bugs from new ones by the run's facts, and a run goes on past them |
| [checking-the-checkers](checking-the-checkers.md) | seeds in which trouble lasts, nodes with the race detector, and what CI still cannot require |
| [checked-after-the-review](checked-after-the-review.md) | every promise again after the fixes of a hundred bugs, with upgrades, TLS, pgfence and TypeScript |
| [stored-data-checked-from-outside](stored-data-checked-from-outside.md) | pgfence under faults and moves, stops, the API's limits, and a verdict on each changed test |
| [new-calls-checked-from-outside](new-calls-checked-from-outside.md) | adaptive budgets beside a naive model, shared transactions under partitions, and the stream with a stock library |
| [ranges-and-the-default-checked-from-outside](ranges-and-the-default-checked-from-outside.md) | sharded ranges under faults, and the adaptive default through upgrades and on small nodes: no wrong answer, and why sharded settlements cost more |
| [the-checker-learns-the-new-calls](the-checker-learns-the-new-calls.md) | `lab/outside` now checks shared transactions, scattered settlements, `ReleaseLater` and the fences of sharded ranges |
| [the-final-check-from-outside](the-final-check-from-outside.md) | all 65 scenarios, without and with TLS: no breach of safety, and needless aborts under a long lease, fixed |
| [the-log-checked-from-outside](the-log-checked-from-outside.md) | prepared locks through cuts under load and bad folders: a loss and a hang, both fixed |
| [relays-and-spare-disks-checked-from-outside](relays-and-spare-disks-checked-from-outside.md) | relays under faults, and prepared locks beside hung disks and old folders: a stalled owner can delay calls to another |
| [leases-and-sickness-checked-from-outside](leases-and-sickness-checked-from-outside.md) | the quick lease under false suspicions, and sick nodes in small clusters: one early discharge, fixed |

## Older words

The [glossary](../docs/internals/glossary.md) defines the present ones.

| then | now |
| --- | --- |
| census | recount, in a client; the member list, in a coordinator |
| credit, at a table's gate | permits |
| herd | wake queue. The benchmark `herd` keeps the name, for the thundering herd that it sets off |
| keeper, before there were [keepers](keepers.md) | a coordinator's supervisor |
| stake; and record, at an owner | branch |
| stand aside, or be passive | to step aside, and leave a shadow |
| vouch, or promise, on a reply | trust |
| window | scope, in the lock table; credit, at a link |

*Heir*, *scout*, *ease*, *strained*, *swamped* and *yardstick* belonged to mechanisms that are gone, and the files on those explain them. So did these, which `git show ae9974d2:docs/glossary.md` defines:
*allowance*, *back pointer* (earlier *crumb*), *blocking notice* (*nudge*), *credit queue* (a link's *gate*), *fork*, *lead-only* (*aloof*), *piggyback* (*rider*), *probe* (its report was a *story*), *provisional*, *revocable*,
*roll call*, *sketch*, *sweep*, and a record's id (*tenure*).
`git show af3e32ab:docs/glossary.md` defines the third core's internal terms, such as *tail*, *lobby*, *permit* and *knot*.
