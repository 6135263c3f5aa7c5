# Bugs

Every check passed at 01b90d7, and a review of that commit then reproduced about a hundred bugs. Each has a file here that says how it showed, what caused it,
how it was fixed, what that cost, and which test shows it. The ids are the review's. A bug without one was only suspected by the review, or was found later.

An open bug has a line in the [known issues](../../docs/known-issues.md), and most have a test that is marked as expected to fail.
All the checks and reviews that the files name were model-run.
A file tells of the code of its time. Where that has since been replaced, its last paragraph says what is true now.

## Open, in whole or in part

| ids | what went wrong |
| --- | --- |
|  | [An overload of the busiest shard outlasted its moves](an-overload-outlasts-its-shards-moves.md) |
|  | [On a host that steals cores, a night can have transactions refused](a-noisy-host-gets-a-night-refused.md) |
|  | [One client's stall can still slow the others on nearly full cores](a-stall-among-sixteen-clients-can-slow-the-others.md) |
|  | [A large call to a stalled owner holds up its client's links to other owners](a-large-call-to-a-stalled-owner-holds-up-its-clients-other-links.md)
|  | [Some sick nodes keep their shards, and some healthy ones lose them](some-sick-nodes-are-misjudged.md) |
|  | [The return of tens of thousands of waiters gets bystanders refused](the-return-of-many-waiters-refuses-bystanders.md) |
|  | [Short deadlines with immediate retries prolong an outage](short-deadlines-with-retries-prolong-an-outage.md) |
|  | [Small clients keep seconds of work after a surge](small-clients-keep-a-long-pile.md) |
|  | [A call yields for its own part](a-call-yields-for-its-own-part.md) |
|  | [Many silent cuts in a row outlast a lease in the libraries](many-silent-cuts-in-a-row-outlast-a-lease.md) |
|  | [The ledger starves PgBouncer in the simple protocol](the-ledger-starves-pgbouncer-in-the-simple-protocol.md) |
|  | [The libraries stay at a cut-off node after a rollback](the-libraries-stay-at-a-cut-off-node-after-a-rollback.md) |
|  | [A full start waits for keepers that it should have forgotten](a-start-waits-for-keepers-that-are-gone.md) |
|  | [A far client that must still connect misses a promotion](a-far-client-that-must-connect-misses-a-promotion.md) |
|  | [A far client's cycle can need too many round trips](a-far-clients-cycle-needs-too-many-round-trips.md) |
|  | [A refusal that waits for a standby keeps its cycle](a-refusal-waits-for-a-standby.md) |
|  | [Some cycles escape the rule for silent clients](some-cycles-escape-the-rule-for-silent-clients.md) |
|  | [A hung database drains the ledger's other pools](a-hung-database-drains-the-ledgers-other-pools.md) |
|  | [A node with thousands of shards can take longer to stop than it is given](a-stop-with-thousands-of-shards-outlasts-its-timeout.md) |
|  | [A standby can pass its lock memory for prepared locks](a-standby-can-pass-its-lock-memory.md) |
|  | [Many victims behind a silent standby overflow the record](many-victims-overflow-the-record.md) |
|  | [Sightings on real processes that have no known cause](sightings-that-have-no-cause.md) |
|  | [Some rules were weakened without a proof](some-rules-were-weakened-without-a-proof.md) |
|  | [A few callers can shut others out](callers-can-shut-others-out.md) |
|  | [A process with seconds of work in its run queue lost its leases](a-long-run-queue-cost-a-client-its-leases.md) |
|  | [A move of the shard starts `rowlock kill` afresh](a-move-starts-a-kill-afresh.md) |
|  | [Cycles at owners that are far from every coordinator do not end](cycles-at-far-owners-do-not-end.md) |
|  | [A cycle through a transaction stands until its owner has read that transaction's burst of calls](a-transactions-burst-holds-up-its-own-deadlock.md) |
|  | [A waiting call is passed after a break or a move](a-waiting-call-is-passed-after-a-break.md) |
|  | [The loss of an owner at full load slows those who need none of its shards](a-silent-loss-at-full-load-slows-bystanders.md) |
|  | [Where CPU is short, a break of under a second that all clients share outlasts their leases](a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md) |
|  | [Over a long route, a break of under a second outlasts the default lease](a-break-on-a-long-route-outlasts-the-lease.md) |
|  | [A burst that a stalled node has no room for hides the KeepAlives behind it](a-burst-beyond-the-nodes-room-hides-a-keepalive.md) |
|  | [A client that could not ask its kernel dialled an owner that was only paused every 80 ms](a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md) |
|  | [A client that is short of CPU stays slow after a stall](a-busy-client-stays-slow-after-a-stall.md) |
|  | [A surge of single requests to the public API outlasts its cause](a-surge-of-single-requests-outlasts-its-cause.md) |
|  | [A slow dial comes too late if the dead connection seems sound](a-slow-dial-through-a-proxy-comes-too-late.md) |
|  | [Writers under 10,000 readers' ranges cost their own client its lease](each-call-visits-every-readers-range-over-it.md) |
|  | [Seeds of the simulator that still fail](seeds-that-still-fail.md) |
|  | [Some steps still grow with one transaction, and stop its shard or client meanwhile](some-steps-still-grow-with-one-transaction.md) |
|  | [A cycle at a failed owner stands until a long failover has ended](a-cycle-outlasts-a-slow-failover.md) |
|  | [A jam among a few keys can close the whole table, if some of its members begin with another key](a-jam-among-a-few-keys-closes-the-whole-table.md) |
|  | [A rolling restart at full load gets calls refused where CPU is short](a-rolling-restart-at-full-load-refuses-calls.md) |
|  | [With 300 nodes on four cores, the coordinators did not get a lost quorum back](hundreds-of-nodes-on-four-cores-get-no-quorum-back.md) |

## Physical limits

| ids | what went wrong |
| --- | --- |
|  | [Two coordinators of five are dead, a third restarts, and the cluster stops](a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster.md) |
| m6 | [One coordinator of three is dead, another restarts, and the cluster stops](a-restart-beside-a-dead-coordinator-stops-the-cluster.md) |
| d14 | [Under heavy packet loss a cycle can stand for over 2 s, and no protocol can prevent that](no-bound-on-a-cycle-under-heavy-loss.md) |
| d15 | [A tangle of 10,000 transactions can take over 2 s where CPU is short, and no protocol can prevent that](no-bound-on-a-cycle-without-cpu.md) |
|  | [While the coordinators' disks stall, a shard's 101st move aborts its holders](a-shard-is-moved-to-an-epoch-that-cannot-be-opened.md) |

## Ended by a changed rule

| ids | what went wrong |
| --- | --- |
|  | [A LockAll can lose the room that it kept, and leave its range](a-lockall-can-lose-the-room-that-it-kept.md) |
|  | [A call at the limit waits for a LockAll, though it fits in every order or in none](a-call-waits-though-its-fit-is-decided.md) |
|  | [A late copy of an `Attach` takes the transaction from its own repeat](a-late-copy-of-an-attach-takes-the-transaction.md) |
|  | [A REPEATABLE READ transaction cannot write under a stamp that the pool made after it began](a-repeatable-read-cannot-write-under-a-later-stamp.md) |
|  | [An uncontended call takes a round trip for each 16 KiB of keys](a-big-call-takes-a-round-trip-for-each-chunk.md) |
|  | [Breaks at a starved owner in a flood cost clients their leases](breaks-at-a-starved-owner-in-a-flood-cost-leases.md) |
|  | [A payment that has used up its yields keeps its rows for as long as it queues](a-payment-out-of-yields-keeps-its-rows-in-a-long-queue.md) |
|  | [A heavy move to a node of 0.1.0 granted a key twice](a-heavy-move-to-0-1-0-granted-a-key-twice.md) |
|  | [A setting that a node of 0.1.0 confirmed without a write can be replaced by one that is brought back](a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced.md) |
| m11 | [Several old folders from before two moves can start a second cluster behind a partition](several-old-folders-can-start-a-second-cluster.md) |
|  | [After an upgrade across a full stop, an owner's folder from 0.1.0 counts as empty](an-owners-folder-from-0-1-0-counts-as-empty.md) |
|  | [A transaction is aborted for a cycle through a call that a caller of the public API has cancelled](a-victim-of-a-call-that-its-caller-has-cancelled.md) |
|  | [A dead client's last requests arrive late, and lengthen a cycle through it](a-dead-clients-late-requests-lengthen-a-cycle.md) |
|  | [A replacement that has no room otherwise takes in the keys of a call that then fails](a-replacement-can-still-take-in-a-call-that-fails.md) |
|  | [`Grant.Entries` counts keys that a range in the same grant absorbs](entries-count-keys-that-a-reported-range-absorbs.md) |
|  | [A cycle of nothing but stranded parts has no victim, though its members can be told](a-cycle-of-stranded-parts-has-no-victim.md) |
|  | [A part of a silent client's call makes a victim, though that call still waits](a-part-of-a-silent-clients-waiting-call-makes-a-victim.md) |
|  | [A stronger member is the victim in a silent one's place, also under the default lease if shards move](a-stronger-member-is-the-victim-in-a-silent-ones-place.md) |
|  | [A victim that fails while it is being told keeps the others waiting for its long lease](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md) |
|  | [A key that is given back and locked again counts twice](a-key-that-is-given-back-and-locked-again-counts-twice.md) |
|  | [Under a raised budget, asking again adds weight after a large call has failed](asking-again-adds-weight-after-a-large-call-has-failed.md) |
|  | [With lock memory full, asking again inside a range adds weight](asking-again-adds-weight-with-memory-full.md) |
|  | [A call yields for a waiter that a caller of the public API has cancelled](a-yield-for-a-call-that-its-caller-has-cancelled.md) |
|  | [A replacement whose way is clear waits for its own client](a-replacement-whose-way-is-clear-waits-for-its-client.md) |
|  | [A call yields for a waiter whose own call has already failed](a-call-yields-for-a-waiter-whose-call-has-failed.md) |
|  | [A victim that neither acknowledges nor answers pings can hear late, or keep its locks for 1.5 s](a-victim-that-does-not-acknowledge-is-guessed-at.md) |
|  | [A recovery that a paused node read late made a second cluster](a-recovery-that-a-paused-node-read-late-made-a-second-cluster.md) |
|  | [A recovery that failed half way made the next one forget the old cluster](a-recovery-that-failed-half-way-made-the-next-forget-the-old-cluster.md) |
|  | [A recovery that had failed took effect later, beside the one that replaced it](a-recovery-that-had-failed-took-effect-later.md) |
|  | [Two `rowlock init` commands at once founded two clusters if they named different coordinators](two-inits-at-once-founded-two-clusters.md) |

## Found at e3ee674e or later

These are fixed.

| ids | what went wrong |
| --- | --- |
|  | [An increment left its stamp in the wrong partition, on a connection that had known a plain table](a-stale-layout-left-a-stamp-behind.md) |
|  | [Ranges of a sharded table can fill every node](ranges-of-a-sharded-table-can-fill-every-node.md) |
|  | [A surge of shared transactions never ended](a-surge-of-shared-transactions-never-ended.md) |
|  | [Many TLS clients in a process that lacked CPU redialled without end](tls-clients-that-lack-cpu-redial-without-end.md) |
|  | [A flash sale stopped the whole ledger](a-flash-sale-stopped-everyone.md) |
|  | [Attaches that were repeated overtook one another for ever](attaches-overtook-one-another-for-ever.md) |
|  | [A relocked settlement was granted another transaction's undecided rows](a-relocked-settlement-got-undecided-rows.md) |
|  | [A planned stop with nothing prepared needed a recovery](a-planned-stop-needed-a-recovery.md) |
|  | [Prepared locks went to rivals after a brief outage of two nodes](prepared-locks-went-to-rivals.md) |
|  | [A frozen shard named a standby that had dropped its copy](a-frozen-shard-named-a-standby-without-a-copy.md) |
|  | [A row of pgfence could not change its lock table, and the recipe for that did not wait](a-row-could-not-change-its-lock-table.md) |
|  | [Several slow reads in its batch can make an increment Stale](several-slow-reads-can-make-an-increment-stale.md) |
|  | [A read is stale for a removal by its own transaction](a-read-is-stale-for-its-own-removal.md) |
|  | [A write is stale after an increment of its own transaction](a-write-is-stale-after-its-own-increment.md) |
|  | [A write of pgfence undid an ALTER TABLE ... USING](a-write-undid-an-alter-table.md) |
|  | [`etcdctl defrag --cluster` lost every lock](a-defragmentation-lost-every-lock.md) |
|  | [An update took a second coordinator, and lost every lock](an-update-took-a-second-coordinator.md) |
|  | [`init` ignored the backup beside an old external etcd](init-ignored-the-backup.md) |
|  | [`status` named the wrong coordinator](status-named-the-wrong-coordinator.md) |
|  | [A drain failed while a new standby was filling](a-drain-failed-while-a-standby-filled.md) |
|  | [A clock that chrony slews could outlast its lease](a-slewed-clock-outlasted-its-lease.md) |
|  | [Some old folders named too few keepers, and started alone](some-copies-name-too-few-keepers.md) |
|  | [A flipped bit outside a record's checksum split etcd](a-flipped-bit-outside-a-records-checksum-splits-etcd.md) |
|  | [pgfence failed on PostgreSQL 13 with a bare syntax error](pgfence-named-no-least-version.md) |
|  | [pgfence could not read several ids of an enum, or of uint8](pgfence-could-not-read-several-ids-of-some-types.md) |
|  | [pgfence took a user's column by its name, in an empty table or a partition](pgfence-took-a-column-by-its-name.md) |
|  | [Releases behind a silent standby took a bystander's room](releases-took-a-bystanders-room.md) |
|  | [A keeper that returned over a minute after a recovery never joined](a-late-keeper-never-found-a-recovered-cluster.md) |
|  | [`move-coordinator` could unseat another node than the one that was named](a-move-by-name-unseated-another-node.md) |
|  | [An external etcd of 3df8beb was not upgraded by nodes with empty folders](an-old-external-etcd-needed-a-folder.md) |
|  | [`certs ca --next` ruined a bundle that had no last newline](the-next-ca-ruined-a-bundle.md) |
|  | [A retry's timeout blamed a holder that had gone](a-retry-blamed-a-holder-that-had-gone.md) |
|  | [On a thin route, TypeScript and Java sent their waiting calls again for ever](a-stream-on-a-thin-route-sent-its-backlog-for-ever.md) |
|  | [A long message through another node cost a stream its leases](a-long-message-through-another-node-cost-a-stream-its-leases.md) |
|  | [After a pause, a TypeScript release said that prepared locks were lost](a-typescript-release-said-that-prepared-locks-were-lost.md) |
|  | [The ledger's payments starved PgBouncer's pool](the-ledgers-payments-starved-pgbouncer.md) |
|  | [A single Release whose deadline had passed on arrival freed nothing](a-release-past-its-deadline-freed-nothing.md) |
|  | [A line end in a cluster's name founded a cluster that never served](a-line-end-in-a-clusters-name-founded-a-dead-cluster.md) |
|  | [A CRL in `ca.crt` stopped every member of etcd](a-crl-in-the-bundle-stopped-etcd.md) |
|  | [A node took up a certificate without server auth](a-node-took-up-a-certificate-without-server-auth.md) |
|  | [`restore` dropped settings of an edited backup](restore-dropped-settings-of-an-edited-backup.md) |
|  | [The ledger's recovery of a settlement failed beside live transfers](the-ledgers-recovery-failed-beside-live-transfers.md) |
|  | [The libraries stayed at a cut-off node after a call that took nothing](the-libraries-stayed-at-a-cut-off-node-after-an-empty-grant.md) |
|  | [A recycled record made an open range count as final, so a key could be held twice](a-recycled-record-made-an-open-range-final.md) |
|  | [A node refused the lists in its file](a-node-refused-the-lists-in-its-file.md) |
|  | [A call that coarsens waits for a range outside its own](a-settlement-waits-for-a-range-outside-its-own.md) |
|  | [A live transaction is listed as ended](a-live-transaction-is-listed-as-ended.md) |
|  | [A full owner lists no release behind a silent standby](a-full-owner-lists-no-release.md) |
|  | [A resume does not take back an end that is about to be listed](a-resume-does-not-take-back-a-listed-end.md) |
|  | [A late waiter is slow amid thousands of releases behind a silent standby](a-late-waiter-is-slow-amid-thousands-of-releases.md) |
|  | [Large releases pass a silent standby one by one](large-releases-pass-a-silent-standby-one-by-one.md) |
|  | [A handful of transactions were kept outside a table whose jam had ended](a-handful-was-kept-outside-after-a-jam.md) |
|  | [Keys that were folded beside an open call did not weigh](keys-that-were-folded-beside-an-open-call-did-not-weigh.md) |
|  | [A sharded grant showed a fence that it had given back](a-sharded-grant-showed-a-fence-that-it-had-given-back.md) |
|  | [A mistyped name stayed with a migrated folder](a-mistyped-name-stayed-with-a-migrated-folder.md) |
|  | [A running node took up a certificate for another host](a-certificate-for-another-host-was-taken-up.md) |
|  | [A folder that could not be read was overwritten](an-unreadable-folder-was-overwritten.md) |
|  | [A flipped bit in one member of etcd spread to every folder](a-flipped-bit-in-etcd-spread-to-every-folder.md) |
|  | [The libraries stayed at a cut-off node behind a balancer](the-libraries-stayed-at-a-cut-off-node-behind-a-balancer.md) |
|  | [Closing a client made `prepare` and `Attach` answer wrongly](close-made-prepare-and-attach-answer-wrongly.md) |
|  | [TypeScript's background release of prepared locks had gaps](typescripts-background-release-has-gaps.md) |
|  | [A backup with other line ends was read without its checksum](a-backup-with-other-line-ends-was-not-checked.md) |
|  | [A fixed seat's move could not be taken back](a-fixed-seats-move-cannot-be-taken-back.md) |
|  | [Silent keepers slowed changes of settings](silent-keepers-slow-changes-of-settings.md) |
|  | [Two inits at once could found a cluster that never served](two-inits-can-leave-two-nodes-waiting.md) |
|  | [Many changes of settings at once made a hand-over take ten seconds](changes-of-settings-crowded-out-moves.md) |
|  | [A node that was half a second late made `rowlock recover` fail](a-late-node-failed-a-recovery.md) |
|  | [A coordinator that was away while the CA changed never voted again](a-change-of-the-ca-locked-a-coordinator-out.md) |
|  | [A failed `move-coordinator` had later ones refused](a-failed-move-of-a-seat-blocked-later-ones.md) |
|  | [`rowlock give-up` returned before a start could do without the keeper](give-up-returned-too-early.md) |
|  | [The advice to recover hid that one old folder could lose settings](the-advice-to-recover-hid-a-loss.md) |
|  | [A starved owner fails over again and again](a-starved-owner-fails-over-again-and-again.md) |
|  | [A victim could cost mirrored locks their standby](a-victim-can-cost-mirrored-locks-their-standby.md) |
|  | [A silent standby beside prepared locks kept a cycle standing](a-silent-standby-beside-prepared-locks-keeps-a-cycle.md) |
|  | [A cycle of prepared transactions ignored their priorities](a-cycle-of-prepared-transactions-ignored-priority.md) |
|  | [A prepared transaction's request with no keys hung](a-prepared-request-with-no-keys-hung.md) |
|  | [A range that a grant had shown was lost in silence](a-range-that-a-grant-had-shown-was-lost-in-silence.md) |
|  | [An Unlock that was refused had freed its key](a-refused-unlock-had-freed-its-key.md) |
|  | [An earlier release's `Install` undoes pgfence's upgrade](an-earlier-install-undoes-pgfences-upgrade.md) |
|  | [A stale read could stamp a row that a later holder had replaced](a-stale-read-could-stamp-a-replaced-row.md) |
|  | [A read of no rows pinned the database to no cluster](an-empty-read-pinned-the-database-to-nothing.md) |
|  | [The recorder of histories missed a doubt that began late in a call](the-recorder-missed-a-late-doubt.md) |
|  | [A long lease put off a busy client's renewals](a-long-lease-put-off-a-busy-clients-renewals.md) |
|  | [A standby with no room discarded its copy of prepared locks](a-standby-with-no-room-discards-prepared-locks.md) |
|  | [A branch that a standby had shed was never copied to it again](a-shed-branch-was-never-copied-again.md) |
|  | [Copies of large transactions took the room of short ones](large-copies-took-the-room-of-short-transactions.md) |
|  | [Calls that had waited took a standby past its lock memory](waiting-calls-overfilled-a-standby.md) |
|  | [A call is refused for the keys of a LockAll that is never granted](a-call-is-refused-for-keys-that-are-never-held.md) |
|  | [A waiting replacement was planned again for each holder that left its way](a-replacement-was-planned-for-each-holder-that-left.md) |
|  | [Where CPU was short, a flood of the public API got a bystander's connections closed](a-flood-took-every-turn-from-a-bystander.md) |
|  | [A client resumed all of a shard's transactions in one step](a-client-resumes-all-of-a-shards-transactions-in-one-step.md) |
|  | [A cancelled LockAvailable skipped free keys](a-cancelled-lockavailable-skipped-free-keys.md) |
|  | [A call that could never fit made a victim](a-deferred-call-made-a-victim.md) |
|  | [--max-queue refused the first call of a queue, and missed those that came from another key](max-queue-refused-the-first-and-missed-a-second-key.md) |
|  | [pgfence's floors refused valid increments at every attempt](pgfences-floors-refused-increments-at-every-attempt.md) |
|  | [A fold took the generation that a running batch had named](a-fold-took-the-generation-that-a-batch-had-named.md) |
|  | [Excusing a transaction's own fences let a stale rival write, and hid a real loss](excusing-own-fences-let-a-stale-rival-write.md) |
|  | [An increment under a grant that was given back let a stale rival write](an-increment-under-a-freed-grant-let-a-rival-write.md) |
|  | [Install's check of the column fence failed under row security, and missed new children](installs-check-of-the-column-missed-rows.md) |
|  | [pgfence took over a user's column named fence](pgfence-took-over-a-users-column.md) |
|  | [pgfence's folds collided with other work](pgfences-folds-collided-with-other-work.md) |
|  | [A registry's label stopped a node's start](a-registrys-label-stopped-a-nodes-start.md) |
|  | [The rule for silent clients aborted too many](the-rule-for-silent-clients-aborts-too-many.md) |
|  | [Cycles among clients that each miss one owner stood for 10 s](cycles-among-clients-that-miss-one-owner-stood.md) |
|  | [A client that died late in a failover kept its cycle standing](a-client-that-died-late-in-a-failover-kept-its-cycle.md) |
|  | [A break in a flood made a cycle late](a-break-in-a-flood-makes-a-cycle-late.md) |
|  | [A kill dropped the answer to a Release](a-kill-dropped-the-answer-to-a-release.md) |
|  | [A stale count got a call refused under a lowered limit](a-stale-count-refused-a-call-under-a-lowered-limit.md) |
|  | [A folded key did not weigh if a failed call had it in a weaker mode](a-folded-key-that-a-failed-call-had-did-not-weigh.md) |
|  | [Upgrades from KeyShare starved an update that waited ahead of a delete](upgrades-from-key-share-starved-an-update.md) |
|  | [A failover undid a Prepare that its client had left, and the locks stayed](a-failover-undid-a-prepare-that-its-client-had-left.md) |
|  | [A far client's call waited for credit in each of its rounds](a-far-call-waited-for-credit-in-each-round.md) |
|  | [An owner's short absence began a deaf client's silence anew](an-owners-absence-began-a-deaf-clients-silence-anew.md) |
|  | [An upgrade made its own transaction count as awaited](an-upgrade-made-its-own-transaction-awaited.md) |
|  | [A shadow waited for credit without a limit](a-shadow-waited-for-credit-without-end.md) |
|  | [Calls that span shards and contend for several rows are served out of order](spanning-calls-are-served-out-of-order.md) |
|  | [A wait that was withdrawn at a failed owner makes a victim](a-withdrawn-wait-at-a-failed-owner-makes-a-victim.md) |
|  | [A wait that its owner knew to be withdrawn makes a victim after a failover](a-standbys-stale-wait-makes-a-victim.md) |
|  | [A cycle through a silent client's part is not seen if its other part never left](a-cycle-through-a-part-that-was-given-back-is-not-seen.md) |
|  | [A promotion renews the lease of a cycle's member that was lost with its owner](a-promotion-renews-the-lease-of-a-lost-member-of-a-cycle.md) |
|  | [A cycle stood while a member was cut off from one owner](a-cycle-stood-while-a-member-was-cut-off-from-one-owner.md)
|  | [A refused transaction's Err took a turn of its driver](a-refused-transactions-err-took-a-turn.md) |
|  | [An `Attach` forgot a lock of a sharded table](an-attach-forgot-a-sharded-table-lock.md) |
|  | [A cycle of prepared transactions failed calls that did not wait](a-cycle-of-prepared-transactions-failed-other-calls.md) |
|  | [An `Attach` that retried a yield hid a cycle](an-attach-that-retried-a-yield-hid-a-cycle.md) |
|  | [A node's file took `null` for a name, and a list for its last item](a-nodes-file-took-null-for-a-name.md) |
|  | [A keeper whose writes hang blocked every start](a-keeper-whose-writes-hang-blocked-every-start.md) |
|  | [A node that was cut off said that a table had no locks](a-cut-off-node-listed-no-locks.md) |
|  | [Five nodes could not shrink to four](five-nodes-could-not-shrink-to-four.md) |
|  | [Stopping coordinators one at a time lost the keepers' majority](stopping-coordinators-in-turn-lost-the-keepers-majority.md) |
|  | [`rowlock recover` blamed another command for a change of seats](recover-blamed-another-command.md) |
|  | [A call that had stepped aside 16 times held up keys outside a range](a-call-behind-ranges-held-up-keys-outside-them.md) |
|  | [A label that was not UTF-8 hung another caller's Java client](a-label-hung-another-callers-java-client.md) |
|  | [TypeScript dropped the release of a prepared transaction](typescript-dropped-the-release-of-prepared-locks.md) |
|  | [TypeScript and Java dialled again only once the lease had ended](the-libraries-dialled-again-only-after-the-lease.md) |
|  | [A later command of the stream made a `prepare` fail](a-later-command-made-a-prepare-fail.md) |
|  | [A first call that had no room ended its transaction](a-first-call-without-room-ended-its-transaction.md) |
|  | [Java stayed at a node that was cut off and refused every call](java-stayed-at-a-node-that-was-cut-off.md) |
|  | [A burst of calls in TypeScript ended its own stream](a-typescript-burst-ended-its-own-stream.md) |
|  | [An amount wrapped a balance in the ledger example](an-amount-wrapped-a-balance-in-the-example.md) |
|  | [A client's refusals outlasted their cause](a-clients-refusals-outlasted-their-cause.md) |
|  | [A flood through a relay cost other callers their locks](a-flood-through-a-relay-cost-others-their-locks.md) |
|  | [A `Release` of prepared locks reported a loss after a long pause](a-release-of-prepared-locks-reported-a-loss-after-a-pause.md) |
|  | [Some cancelled calls fail, and keep their coarsened range](some-cancelled-calls-keep-their-range.md) |
|  | [A LockAll that has waited can pass a limit and keep its range](a-lockall-that-has-waited-can-pass-a-limit-and-keep-its-range.md) |
|  | [A sharded table counts keys that are about to go against its limit](a-sharded-table-counts-keys-that-are-about-to-go.md) |
|  | [A LockAll that passes a limit can leave a range](a-lockall-that-passes-a-limit-leaves-a-range.md) |
|  | [pgfence refuses some valid increments](pgfence-refuses-some-valid-increments.md) |
|  | [pgfence compares removed keys as text](pgfence-compares-removed-keys-as-text.md) |
|  | [pgfence keeps a row for each key that was ever removed](pgfence-keeps-a-row-for-each-removed-key.md) |
|  | [A Java transaction dies with an idle connection](a-java-transaction-dies-with-an-idle-connection.md) |
|  | [A transaction's own read refuses its increment](a-transactions-own-read-refuses-its-increment.md) |
|  | [A pedantic registry refuses a node's metrics](a-pedantic-registry-refuses-a-nodes-metrics.md) |
|  | [An upgrade by another role took parts of pgfence from its owner](an-upgrade-by-another-role-took-pgfence-from-its-owner.md) |
|  | [Short ranges pass a wide one hundreds of times](short-ranges-pass-a-wide-one-too-often.md) |
|  | [--max-queue counts the wrong calls](max-queue-counts-the-wrong-calls.md) |
|  | [Old copies do not wait for a keeper that had left when they were made](copies-do-not-wait-for-a-keeper-that-had-left.md) |
|  | [A setting that old folders had lost twice was not brought back the second time](a-setting-that-is-lost-twice-may-not-come-back.md) |
|  | [An owner that wakes during its failover prolongs it](an-owner-that-wakes-prolongs-its-failover.md) |
|  | [An only coordinator that returns empty waits, though the other keepers have kept running](an-emptied-coordinator-waits-though-other-keepers-run.md) |
|  | [Beside an external etcd, a failover just after a change of the grantors aborts mirrored transactions](a-failover-after-a-change-of-grantors-outlasts-a-settlements-doubt.md) |
| m8 | [A member of etcd could deadlock while it stopped](a-member-of-etcd-deadlocked-while-it-stopped.md) |
|  | [An owner whose lock memory is quite full drops its standby](an-owner-with-full-memory-drops-its-standby.md) |
|  | [Prepare kept a failed call's keys in a sharded table's count](prepare-kept-a-failed-calls-keys-in-the-count.md) |
|  | [Two ranges over 100,000 keys stopped their node for seconds](two-ranges-stopped-a-node.md) |
|  | [Above 32,768 keys, keep-gaps can close a wide gap](a-sample-can-close-a-wide-gap.md) |
|  | [Beside a waiting call, hundreds of ranges gave a false ErrLimit, or a request that was too long](many-ranges-beside-a-wait-were-not-relied-on.md) |
|  | [The tests' etcd panicked as it stopped](the-tests-etcd-panicked-as-it-stopped.md) |
|  | [An old record made a standby drop its copy](an-old-record-made-a-standby-drop-its-copy.md) |
|  | [Leaving the quick lease could replace a healthy owner](leaving-the-quick-lease-replaced-a-healthy-owner.md) |
|  | [A stale map failed a call whose client had no fault](a-stale-map-failed-a-call.md) |
|  | [A refused `TRY` hid its cycle for a round trip or more](a-refused-try-hid-its-cycle.md) |
|  | [A pass at a busy key was not counted](a-pass-at-a-busy-key-was-not-counted.md) |
|  | [Some passes were not counted](some-passes-were-not-counted.md) |
|  | [An owner that was cut off blamed its clients](an-owner-that-was-cut-off-blamed-its-clients.md) |
|  | [A range behind a moving queue did not step aside](a-range-behind-a-moving-queue-did-not-step-aside.md) |
|  | [A far client's deafness was reported late](a-far-clients-deafness-was-reported-late.md) |
|  | [An unreached call that might yield kept its cycle](an-unreached-call-that-might-yield-kept-its-cycle.md) |
|  | [A disk dropped a prepared branch that changed while its image was read](a-disk-dropped-a-branch-that-changed-during-its-image.md) |
|  | [A count relied on a range that an earlier call could not](a-count-relied-on-a-range-that-an-earlier-call-could-not.md) |
|  | [A refused call's other part passed a rising limit](a-refused-calls-other-part-passed-a-rising-limit.md) |
|  | [A call of many frames was starved of credit](a-call-of-many-frames-was-starved-of-credit.md) |
|  | [An only holder logged a branch that its new standby lacked](an-only-holder-logged-what-its-new-standby-lacked.md) |
|  | [The keys of a call that was failing got another refused](a-failing-calls-keys-refused-another.md) |
|  | [A doubt lasted once for each owner](doubt-lasted-once-for-each-owner.md) |
|  | [A candidate that had dropped its copy was named as the standby](a-candidate-without-its-copy-was-named.md) |
|  | [The ledger believed an error that came after its commit](the-ledger-believed-an-error-after-its-commit.md) |
|  | [A crowded standby discarded its copy of prepared locks](a-crowded-standby-discarded-prepared-locks.md) |
|  | [TypeScript was refused at an IPv6 address](typescript-was-refused-at-an-ipv6-address.md) |
|  | [A change of a table's limits beside a waiting call hid a deadlock](a-change-of-limits-hid-a-deadlock.md) |
|  | [A LockAvailable at the budget stopped its node](a-pick-at-the-budget-stopped-its-node.md) |
|  | [Thousands of cycles through a waiting replacement ended late](cycles-through-gaps-were-late.md) |
|  | [Keep-gaps closed a wide gap among text keys](keep-gaps-closed-a-wide-gap.md) |
|  | [A rollback of upgrades after an Unlock stopped its shard](a-rollback-after-an-unlock-stopped-its-shard.md) |
|  | [Under a raised budget, keep-gaps stopped its shard](keep-gaps-stopped-its-shard.md) |
|  | [pgfence accepted a stale increment of a row that was replaced](pgfence-accepts-a-stale-increment-of-a-replaced-row.md) |
|  | [pgfence's Run hid that prepared locks had stayed](pgfences-run-hid-that-prepared-locks-stayed.md) |
|  | [An increment left its stamp in the row's old partition](an-increment-left-its-stamp-in-the-old-partition.md) |
|  | [An increment blamed a trigger for a repeated id](an-increment-blamed-a-trigger-for-a-repeated-id.md) |
|  | [The example ledger took negative amounts, and panicked without Recovered](the-ledger-took-negative-amounts-and-needed-recovered.md) |
|  | [An embedded node blamed a quorum for its full disk](an-embedded-node-blamed-a-quorum-for-its-full-disk.md) |
|  | [A repeated `Prepare` made a second home, and confirmed locks were freed](a-repeated-prepare-made-a-second-home.md) |
|  | [A transaction that `Attach` had not found came back](a-transaction-that-attach-had-not-found-came-back.md) |
|  | [A `Release` that was sent under trust left prepared locks if it came after the caller's lease](a-late-release-under-trust-left-prepared-locks.md) |
|  | [`rowlock kill` missed a name that looks like an id](kill-missed-a-name-that-looks-like-an-id.md) |
|  | [A call that barely fitted in lock memory cost its shard the standby](a-call-that-barely-fitted-cost-the-standby.md) |
|  | [A long queue cost a shard its silent standby](a-long-queue-cost-a-shard-its-silent-standby.md) |
|  | [--max-queue evicted waiting calls after a break or a move](max-queue-evicted-waiters-after-a-break.md) |
|  | [pgfence lost an update through a view of a partitioned table](pgfence-lost-an-update-through-a-view.md) |
|  | [pgfence wrote a row's id in place of a missing argument](pgfence-wrote-the-id-for-a-missing-argument.md) |
|  | [pgfence refused every update of one row after its key had changed](pgfence-refused-one-rows-update-after-its-key-changed.md) |
|  | [pgfence's increments deadlocked though their ids had one order](pgfences-increments-deadlocked-in-one-order.md) |
|  | [The ledger's payments starved their own pool](the-ledgers-payments-starved-their-pool.md) |
|  | [The ledger's settlement hid a failed release](the-ledgers-settlement-hid-a-failed-release.md) |
|  | [TypeScript took a prefix that was a string for base64](typescript-took-a-string-prefix-for-base64.md) |
|  | [TypeScript's attach believed another cluster](typescripts-attach-believed-another-cluster.md) |
|  | [The stream's unlock ignored keys in ints](the-streams-unlock-ignored-ints.md) |
|  | [A refused RollbackTo barred all later calls for locks](a-refused-rollback-barred-later-locks.md) |
|  | [An `Attach` during `Prepare` freed locks that `Prepare` then confirmed](an-attach-during-prepare-freed-confirmed-locks.md) |
|  | [Any client that knew a name could free locks that their holder still trusted](a-name-was-enough-to-free-prepared-locks.md) |
|  | [A client could make a prepared branch under another's id](a-client-could-make-a-branch-under-anothers-id.md) |
|  | [`Release` returned nil and freed nothing, after a second `Attach`](release-returned-nil-after-a-second-attach.md) |
|  | [`Release` returned nil for a killed transaction that had been attached, and its locks stayed](release-of-a-killed-attached-transaction-freed-nothing.md) |
|  | [A promotion revived the wait of a prepared transaction's dead client](a-promotion-revived-a-dead-clients-wait.md) |
|  | [A transaction in over 2,500 shards could not be prepared](a-transaction-in-thousands-of-shards-could-not-be-prepared.md) |
|  | [The remains of prepared transactions were cleared at 32 a second](remains-were-cleared-at-32-a-second.md) |
|  | [The public API's reaper aborted a release of prepared locks](the-reaper-aborted-a-release-of-prepared-locks.md) |
|  | [A `Release` that was sent under trust reported a loss if it came late, or was of prepared locks](a-late-release-under-trust-reported-a-loss.md) |
|  | [A prepared transaction could come to depend on a shard without a standby](a-prepared-transaction-entered-a-shard-without-a-standby.md) |
|  | [A `Prepare` said that nothing had changed, when something had](a-refused-prepare-had-changed-the-transaction.md) |
|  | [An empty branch outlived its prepared transaction, and passed for a loss](an-empty-branch-outlived-its-prepared-transaction.md) |
|  | [No call was known to have ended from the 256th `Attach` on](ended-calls-overflowed-after-255-attaches.md) |
|  | [`Run` repeated work whose failed `Prepare` another client had attached](run-repeated-work-after-a-failed-prepare.md) |
|  | [An `Unlock` that timed out freed another key](an-unlock-that-timed-out-freed-another-key.md) |
|  | [A count read the keys of a recycled call, and panicked](a-count-read-the-keys-of-a-recycled-call.md) |
|  | [A request that a node refused was repeated for ever](a-refused-request-was-repeated-for-ever.md) |
|  | [`Run` leaked a retry that timed out behind its obstacle](run-leaked-a-retry-that-timed-out.md) |
|  | [`Close` left some calls of `Release` waiting for ever](close-stranded-releases.md) |
|  | [A cancelled command of the stream kept its range](a-cancelled-command-kept-its-range.md) |
|  | [A `LockAvailable` that timed out kept its range](a-late-lockavailable-kept-its-range.md) |
|  | [A coordinator whose disk hung counted as a voter](a-coordinator-whose-disk-hung-counted-as-a-voter.md) |
|  | [A drain that had failed took effect later](a-failed-drain-took-effect-later.md) |
|  | [A flipped bit in one folder spread to all](a-flipped-bit-in-one-folder-spread-to-all.md) |
|  | [A node that had missed a forced recovery refused the new id](a-node-that-missed-a-forced-recovery-refused-the-new-id.md) |
|  | [Plans were half saved beside an empty folder and an unwritable one](a-plan-was-half-saved-beside-an-empty-folder.md) |
|  | [A setting took effect twice, and undid a later one](a-setting-took-effect-twice.md) |
|  | [A node of the first release joined through an external etcd, and granted held keys](a-node-of-the-first-release-granted-held-keys.md) |
|  | [One upgraded node ended a cluster of the first release](one-upgraded-node-ended-a-serving-cluster.md) |
|  | [An owner that an upgrade had overlooked kept new nodes out](an-overlooked-old-owner-kept-nodes-out.md) |
|  | [Padded numbers were read as octal, and other settings were misread](numbers-and-settings-were-misread.md) |
|  | [A space after a comma hid an address](a-space-after-a-comma-hid-an-address.md) |
|  | [Old folders started the cluster without the keeper that had a good one](old-folders-outvoted-a-good-one.md) |
|  | [The status advised a command that started a second cluster](the-status-advised-a-second-cluster.md) |
|  | [Old folders started without a coordinator that had once been given up](a-coordinator-could-be-given-up.md) |
|  | [`recover` ignored a negative fence](recover-ignored-a-negative-fence.md) |
|  | [Java's run slept past its deadline](javas-run-slept-past-its-deadline.md) |
|  | [Java's run threw RejectedExecutionException at a dead address](javas-run-threw-at-a-dead-address.md) |
|  | [Java's stream ended with its caller's gRPC request](javas-stream-ended-with-its-callers-grpc-request.md) |
|  | [The libraries' error for a failed release was wrong about lost locks](a-failed-release-was-wrong-about-lost-locks.md) |
|  | [TypeScript repeated work whose prepare had no answer](typescript-repeated-work-whose-prepare-had-no-answer.md) |
|  | [TypeScript's attach stayed at a node that was cut off](typescripts-attach-stayed-at-a-node-that-was-cut-off.md) |
|  | [TypeScript's begin skipped a node that was back](typescript-skipped-a-node-that-was-back.md) |
|  | [Under TLS, Node 26 could reach no node by its IP address](node-26-refused-an-ip-address-under-tls.md) |
|  | [A broken TLS connection could crash Node 18](a-broken-tls-connection-crashed-node-18.md) |
|  | [The libraries trusted their locks across a suspension](the-libraries-trusted-their-locks-across-a-suspension.md) |
|  | [A late copy of a Lock took its key back during an Unlock](a-late-lock-slipped-in-during-an-unlock.md) |
|  | [A mistyped JSON request succeeded, and locked nothing or the wrong table](a-mistyped-json-request-locked-nothing.md) |
|  | [The test of a command with several addresses failed by chance](the-test-of-several-addresses-failed-by-chance.md) |
|  | [A draining standby was dismissed once its owner had turned a successor down](a-draining-standby-left-when-its-owner-turned-a-successor-down.md) |
|  | [A move that failed after the freeze cost the shard its standby](a-move-that-failed-at-its-end-cost-the-standby.md) |
|  | [An owner with a lossy link dropped its healthy standbys](an-owner-with-a-lossy-link-dropped-its-standbys.md) |
|  | [A range that absorbed packed keys in slices miscounted its holding](a-slice-of-packed-keys-miscounted-later-records.md) |
|  | [A key inside a range weighed twice in one call](a-key-inside-a-range-weighed-twice.md) |
|  | [A controller that returned found a sick node well at once](a-returning-controller-found-a-sick-node-well.md) |

## Fixed

| ids | what went wrong |
| --- | --- |
|  | [Workers that back off can keep a surge going](workers-that-back-off-keep-a-surge-going.md) |
|  | [Retries under deadlines are hardly slowed](retries-under-deadlines-are-hardly-slowed.md) |
|  | [A full trunk held up a relay's links to other owners](a-full-trunk-held-up-links-to-other-owners.md) |
|  | [Ten thousand prepared payments a second overload three nodes](many-prepared-payments-overload-their-owners.md) |
|  | [An old folder is believed once the other disk has been left out](an-old-folder-is-believed-beside-a-slow-disk.md) |
|  | [A prepared transaction's call never returned over a very slow route](a-far-prepared-call-never-returned.md) |
|  | [One wrong bit in a lone node's log gave a prepared lock to a rival](a-damaged-root-undid-a-prepare.md) |
|  | [`rowlock up` named a taken port, and not the wrong number of shards](up-named-a-port-and-not-the-shards.md) |
|  | [A recovery waited a minute for a holder that could not claim](a-recovery-waited-for-a-holder-that-could-not-claim.md) |
|  | [A transaction passed a sharded table's limit while that was rising](a-rising-limit-was-passed.md) |
|  | [A LockAvailable that a limit had cut short looked complete](a-truncated-lockavailable-looked-complete.md) |
|  | [A victim's timer outlived its sealed shard, and crashed the node](a-victims-timer-outlived-its-sealed-shard.md) |
|  | [A paused `Move` held up all of pgfence](a-paused-move-held-up-all-of-pgfence.md) |
|  | [A new pin forgot which rows had moved](a-new-pin-forgot-the-moves.md) |
|  | [A stock gRPC client misread two answers](a-stock-grpc-client-misread-two-answers.md) |
|  | [A shadow that a move had carried needed nothing, and so hid a cycle](a-carried-shadow-needed-nothing.md) |
|  | [Thousands of grants of one key took quadratic time](thousands-of-grants-of-one-key-took-quadratic-time.md) |
|  | [An unfinished request ended a shadow, and so hid a cycle](an-unfinished-request-ended-a-shadow.md) |
|  | [A single request that named a stream's transaction panicked in its handler](a-single-request-for-a-streams-transaction-panicked.md) |
|  | [A hand-over lost what its witness had missed](a-hand-over-lost-what-its-witness-had-missed.md) |
|  | [A thousand client processes that share eight cores with their nodes complete nothing](a-thousand-client-processes-on-eight-cores-collapse.md) |
|  | [An heir storms the coordinators while it waits for the old lease to end](an-heir-storms-the-coordinators-while-it-waits.md) |
|  | [A transaction that is cut off during a move stays in doubt long after its locks have gone](a-doubt-after-a-move-outlasts-the-lease.md) |
|  | [The clients of a zone that comes back send their whole pile at once](a-zone-that-returns-dumps-its-pile.md) |
|  | [A client that came late after a move was told that its shard had lost its state](a-late-client-was-told-that-its-shard-had-lost-its-state.md) |
|  | [An owner that stalls grants an overloaded key to callers who can no longer commit](a-stalling-owner-grants-a-hot-key-too-late.md) |
|  | [A killed Attach lengthened the grace of another victim of its client](a-killed-attach-lengthened-another-victims-grace.md) |
|  | [A call that 64 short ranges have passed holds up keys outside the range that stops it](short-ranges-end-a-calls-stepping-aside-early.md) |
|  | [A failed call keeps its range if that fitted only by absorbing other locks](a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) |
|  | [Keys that were freed during a count got a call refused](keys-freed-during-a-count-refused-a-call.md) |
|  | [Two spanning calls over a slow route recalled each other for half a minute](recalled-calls-took-turns-for-half-a-minute.md) |
|  | [A young wait was lost with its owner and the first searcher](a-young-wait-was-lost-with-the-first-searcher.md) |
|  | [A wait that was lost with its owner aborted its own transaction, on a guess](a-lost-wait-aborted-its-own-transaction.md) |
|  | [The idle limit counted the time of a call that had yet to return](the-idle-limit-counted-a-call-that-had-yet-to-return.md) |
|  | [A client rested past the end of its lease](a-client-rested-past-its-lease.md) |
|  | [A backlog of a few calls took seconds to leave](a-small-backlog-crawled.md) |
|  | [A short lease ran out before an overloaded owner was dialled again](a-short-lease-ran-out-before-an-overloaded-owner-was-dialled.md) |
|  | [An owner that could send but not hear put its failover off](a-deaf-owner-put-its-failover-off.md) |
|  | [A part that would coarsen hid a dead client's cycle](a-part-that-would-coarsen-hid-a-cycle.md) |
|  | [`Release` through the public API reported a loss that came after it was asked for](a-release-through-the-public-api-reported-a-later-loss.md) |
|  | [A busy client's `Release` reported locks as lost that had lasted until it was called](a-busy-clients-release-reported-a-later-loss.md) |
|  | [Transactions in doubt kept new ones from a shard that was well](transactions-in-doubt-filled-a-healthy-shards-window.md) |
|  | [A relay's silence outlasted a short lease](a-relays-silence-outlasted-a-short-lease.md) |
|  | [A silent standby kept transactions that were not mirrored in the lobby](a-silent-standby-filled-its-shards-window.md) |
|  | [`Prepare` succeeded though its standby had no room for the locks](a-full-standby-confirmed-a-prepare.md) |
|  | [The retries of `Run` jammed an owner that had been overloaded](retries-jammed-an-overloaded-owner.md) |
|  | [`Run` failed if an overload refused the wait after a yield](an-overload-ended-runs-wait-after-a-yield.md) |
|  | [A stall of etcd that begins during a move aborts that shard's holders](a-stall-of-etcd-during-a-move-aborts-its-holders.md) |
|  | [Cycles among large `LockAll`s stood for seconds](cycles-among-large-lockalls-stood-for-seconds.md) |
|  | [A client that failed between two frames hid its cycle](a-client-that-failed-between-two-frames-hid-its-cycle.md) |
|  | [Hundreds of cycles through a replacement that keeps gaps cost their clients their leases](cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner.md) |
|  | [A failover drops a paused client's wait, as a move did, and hides its cycle for a long lease](a-move-hides-a-paused-clients-cycle.md) |
|  | [Two kinds of cycle through prepared transactions stood for over 2 s](cycles-through-prepared-transactions-stood.md) |
|  | [A move after a kill during an `Attach` freed locks before the earlier client's `HeldUntil`](a-move-after-a-kill-during-an-attach-freed-locks-too-soon.md) |
|  | [A starved node closes the connection of an honest caller that it is too slow for, which can cost that caller its lease](a-caller-that-a-starved-node-is-too-slow-for-is-evicted.md) |
|  | [When too many callers of the public API start together, all of them can be refused](callers-that-start-together-are-all-refused.md) |
|  | [After a failover, a dead client's locks had the lease of the client whose transaction it had attached](an-attached-transaction-lent-its-lease-to-others.md) |
|  | [A victim that had begun to prepare kept locks after its `Release` had returned nil](a-victim-that-was-preparing-kept-locks.md) |
|  | [An `Attach`'s refusal went to the earlier client](an-attach-was-refused-to-the-wrong-client.md) |
|  | [What was left of a killed prepared transaction stayed for its last client's lease](a-killed-prepared-branch-stayed-for-a-lease.md) |
|  | [One holder that had been stuck counted as a pile, and first calls waited with their keys free](one-stuck-holder-counted-as-a-pile.md) |
|  | [A broken connection to a balancer aborts TypeScript's open transactions](a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md) |
|  | [A dial to a machine that is down keeps a TypeScript process alive after `close`](a-dial-keeps-a-typescript-process-alive-after-close.md) |
|  | [TypeScript cannot begin a transaction over a long route](typescript-cannot-begin-over-a-long-route.md) |
|  | [TypeScript's waiting calls fail if they use up a proxy's streams](waiting-calls-use-up-a-proxys-streams.md) |
|  | [A carried wait that found no room made the next call a grant of nothing](a-shadow-with-no-room-emptied-the-next-call.md) |
|  | [A kill during an `Attach` freed locks before the earlier client's `HeldUntil`](a-kill-during-an-attach-freed-locks-too-soon.md) |
|  | [A call that was being counted hid its cycle while any of its shards was away](a-call-that-was-being-counted-hid-its-cycle.md) |
|  | [A call that returned to a queue went behind later ones](a-call-that-returned-to-a-queue-went-behind-later-ones.md) |
|  | [A shard that was away held up all the later calls of a prepared transaction](an-absent-shard-held-up-a-prepared-transactions-other-calls.md) |
|  | [A lock outlived the `Release` of an attached transaction](a-lock-outlived-the-release-of-an-attached-transaction.md) |
|  | [TypeScript's `run` repeated work that a recovery had finished](typescripts-run-repeated-work-that-a-recovery-had-finished.md) |
|  | [`Run` repeated work that a recovery had finished](run-repeated-work-that-a-recovery-had-finished.md) |
|  | [A wait with no room for its many holders was reported again for ever](a-wait-with-many-holders-was-reported-for-ever.md) |
|  | [An owner that was out of reach reaped mirrored transactions](an-owner-out-of-reach-reaped-mirrored-transactions.md) |
|  | [A planned change of the grantors aborts the transactions of an owner that cannot reach etcd](a-change-of-grantors-aborts-an-owner-that-cannot-reach-etcd.md) |
|  | [A cycle through a later part of a transaction's only call stands until the call gets there](a-cycle-through-a-later-part-waits-for-its-call.md) |
|  | [A feed that fell 200 ms behind its searcher never caught up](a-slow-feed-never-catches-up.md) |
|  | [A client asked the way only of a node that had an old map](a-client-asked-only-a-node-with-an-old-map.md) |
|  | [An idle link whose last replies were late was taken for away](an-idle-link-stayed-under-suspicion.md) |
|  | [Replies from before a break put off the next connection](replies-from-before-a-break-put-off-the-next-dial.md) |
|  | [A call gave up on its shard at once after its client's pause](a-call-gave-up-at-once-after-its-clients-pause.md) |
|  | [A survey of a shard that was being dropped made its node panic](a-survey-of-a-dropped-shard-panicked.md) |
|  | [An owner with no lock memory refused the link of a mirrored transaction for ever](a-full-owner-refused-a-mirrored-link-for-ever.md) |
|  | [A standby was named after it had dropped its copy](a-candidate-was-named-without-its-copy.md) |
|  | [A planned move aborts a client on the longest routes, though it has connected to the next owner](a-move-aborts-a-client-on-the-longest-routes.md) |
|  | [A planned move aborts a far client that has no connection to the next owner](a-planned-move-aborts-a-far-client.md) |
| a1 | [Fifty small calls took a node past its memory](grants-repeated-ranges-that-were-not-charged.md) |
| a3, o1 | [Requests of the public API succeeded after a rival had been granted the lock](requests-succeeded-after-a-rival-had-the-lock.md) |
| a4 | [A caller's trust moved past the instant at which a rival was granted its lock](trust-moved-past-a-rivals-grant.md) |
| a5 | [TypeScript's `run` froze its process when its signal had a retryable reason](typescript-run-froze-its-process.md) |
| a6 | [A TypeScript caller lost its locks in a cut of 0.9 s](typescript-lost-its-locks-in-a-short-cut.md) |
| a7 | [The ledger example reported a committed transfer as refused](ledger-refused-a-committed-transfer.md) |
| a8, x1 | [Without TLS, a web page could end a node through ports that nobody had been told of](a-web-page-ended-a-node-through-etcds-own-ports.md) |
| a9 | [Without TLS, another site's page got requests through to a node](another-sites-page-got-requests-through.md) |
| a10 | [Different callers of the public API shared a client, and lost their locks together](different-callers-shared-a-client.md) |
| a11 | [On one core, a caller's own burst of requests cost it its locks](a-callers-own-burst-cost-it-its-locks.md) |
| a12 | [A flood of wide calls cost others who had the same certificate their locks](wide-calls-cost-those-with-the-same-certificate-their-locks.md) |
| a13 | [A victim behind the public API heard of the deadlock only after others had its locks](a-victim-heard-after-others-had-its-locks.md) |
| a14 | [A client that filled lock memory with small transactions locked everyone out](small-transactions-filled-lock-memory.md) |
| a15 | [A caller that hoarded links cost holders their locks when their connections broke](a-hoarder-took-the-room-of-broken-links.md) |
| a16 | [pgfence did not guard a table's partitions, so a committed update was lost](pgfence-missed-partitions.md) |
| a17 | [A renewed certificate that was seen a moment too early was never taken up](a-certificate-seen-too-early-was-never-used.md) |
| a18 | [An admin could borrow a node's certificate](an-admin-borrowed-a-nodes-certificate.md) |
| a19 | [A flood of gRPC reflection made the lease of a node lapse](a-flood-of-reflection-cost-everyone-their-locks.md) |
| a20 | [TypeScript's `lockAvailable` took nothing when it had no limit](typescript-wrapped-its-numbers.md) |
| a21 | [TypeScript's `run` and `close` waited a whole lease for a node that was dead](typescript-waited-a-whole-lease-for-a-dead-node.md) |
| a22, a23 | [HTTP/2 requests on streams that were out of order ended the node, or took it past its memory](streams-out-of-order-ended-the-node.md) |
| c1, s4 | [A client's renewals queued behind its own calls, and all its transactions lost their locks](renewals-queued-behind-a-clients-own-calls.md) |
| c2 | [Two thousand calls at a sharded table's limit stalled their client for seconds](recounts-stalled-the-holder.md) |
| c4 | [Keys that were freed during a client's pause still counted against a sharded table's limit](keys-freed-during-a-pause-still-counted.md) |
| c6 | [In a busy process, one call that spanned many nodes held back the renewals to all of them](a-turn-yielded-for-each-connection.md) |
| c7, a24 | [A large `Unlock` freed keys, and then failed with an error that says that nothing changed](a-refused-unlock-had-freed-keys.md) |
| c8 | [`Close` left `Done` open for a transaction that had not locked yet](close-left-done-open.md) |
| c9, d6 | [Recounts on a sharded table hid a cycle for over 2 s, and could starve a call](recounts-hid-a-cycle.md) |
| c10 | [A large transaction was refused for the load that it made itself, at every attempt](a-large-transaction-was-refused-for-its-own-load.md) |
| c11 | [All the calls that waited for the holder began in one turn, ahead of renewals](all-waiting-calls-began-in-one-turn.md) |
| c12 | [A node took a closed connection's hang-up for that of the next one with its descriptor](a-closed-connections-event-was-taken-for-its-successors.md) |
| c13, k11 | [A client whose round trip rose past 0.3 s was locked out of that node](a-slow-route-locked-a-client-out.md) |
| c14 | [`WithTLS(nil)` connected in the clear](with-tls-nil-connected-in-the-clear.md) |
| d2 | [A client could put off an operator's kill for ever](a-client-could-put-off-a-kill.md) |
| d3 | [A break during a flood took a cycle of two past 2 s](a-break-in-a-flood-took-a-cycle-past-its-bound.md) |
| d4 | [A few forged probes kept the deadlock of two others standing](forged-probes-kept-a-deadlock-standing.md) |
| d5 | [One client could stop both probes and sweeps](one-client-could-stop-probes-and-sweeps.md) |
| d7 | [An Unlock was never answered](an-unlock-was-never-answered.md) |
| d8 | [A passive part that a break had lost hid a cycle](a-passive-part-lost-in-a-break-hid-a-cycle.md) |
| d9 | [A cycle behind more than 4,096 holders was never broken, if the word that a part was kept had been lost](a-cycle-stood-behind-thousands-of-holders.md) |
| d10 | [The probes of a few dozen wide calls in a deadlock cost their client its lease](probes-of-wide-calls-cost-a-lease.md) |
| d11 | [`LockAvailable` returns nil, and holds keys that it did not return](lockavailable-holds-keys-that-it-did-not-return.md) |
| d12 | [Retries never came back while ranges were busy at their owner](busy-ranges-kept-retries-from-coming-back.md) |
| d17 | [After a move or a break, a cycle through a provisional grant stood for seconds](a-cycle-through-a-provisional-grant-stood-after-a-move.md) |
| d19 | [Asking again for a key inside its own range made a transaction heavier](asking-again-inside-a-range-adds-weight.md) |
| d20 | [The notices for one client's calls made the yields of all others late](other-calls-notices-made-yields-late.md) |
| d21 | [Beside a dense convoy, sweeps found nothing and a ring of four stood](a-dense-convoy-used-up-every-sweep.md) |
| d22 | [Sweeps never reached the oldest waiters of a very full shard](sweeps-never-reached-the-oldest-waiters.md) |
| k1, c3, d18 | [A call that has failed keeps its keys until `Release`](a-failed-call-keeps-its-keys.md) |
| k2, o2 | [A stream of short ranges starved a settlement, a `LockTable`, a wide range and even a `Lock` of two keys](short-ranges-starved-a-writer.md) |
| k3 | [A `LockAll` that waited for a settlement held keys outside every range](a-waiting-lockall-holds-keys-outside-the-range.md) |
| k4, o13 | [A transaction is aborted for a cycle through a call that had already returned](a-victim-of-a-call-that-had-returned.md) |
| k5 | [A cycle stands for the whole of a failed client's long lease](a-cycle-stands-for-a-failed-clients-long-lease.md) |
| k6 | [`LockAvailable` leaves out free keys, and returns no error](lockavailable-leaves-out-free-keys.md) |
| k7, c5 | [A client that was behind yielded to a shard that had answered](a-client-that-was-behind-yielded-to-a-live-shard.md) |
| k8, d16 | [After an unlock or a rollback, retries came back whose keys were still held, and others did not whose keys were free](retries-came-back-for-the-wrong-keys.md) |
| k12 | [A yield that was due was missed when its obstacle came and went](a-yield-was-missed-when-its-obstacle-came-and-went.md) |
| k13, d13 | [Under a long lease, a cycle stood for the whole of a heavy move](a-cycle-stands-through-a-heavy-move.md) |
| k14 | [A settlement lost to a transaction of six keys, for 2 s after it had refused a verdict](a-settlement-lost-to-a-short-transaction.md) |
| k15 | [The list of deadlocks named a victim that was never aborted](a-victim-that-lived-was-listed.md) |
| m1, m15 | [A restored backup was deleted in silence if another node founded the cluster](a-restored-backup-was-dropped-in-silence.md) |
| m2 | [An emptied external etcd got a second cluster beside the live one](an-emptied-etcd-got-a-second-cluster.md) |
| m3 | [An old folder took settings and fences back, although a running node knew better](an-old-folder-took-settings-and-fences-back.md) |
| m4 | [A recovery lost confirmed settings that the running nodes had in force](a-recovery-lost-settings-that-running-nodes-had.md) |
| m5 | [An owner that was refused every lease was never replaced](an-owner-that-was-refused-every-lease-was-never-replaced.md) |
| m7 | [One full disk kept the other coordinators from starting after a full stop](one-full-disk-kept-the-other-coordinators-from-starting.md) |
| m9 | [An idle cluster filled its external etcd in two or three weeks, and then could not fail over](an-idle-cluster-filled-its-external-etcd.md) |
| m10 | [After a full stop during a move, the cluster waited for the dead coordinator that was being replaced](a-full-stop-during-a-move-waits-for-the-dead-coordinator.md) |
| m10 | [A move from a dead coordinator stopped the cluster if its target restarted](a-move-stopped-the-cluster-when-its-target-restarted.md) |
| m11 | [After two moves, one old folder started a second cluster, which outlived the partition](one-old-folder-started-a-second-cluster.md) |
| m12, o4 | [Fences fell when a backup from before a recovery was restored](fences-fell-when-an-old-backup-was-restored.md) |
| m13 | [A cluster with thousands of table settings never started again after a full stop](a-cluster-with-thousands-of-settings-never-started-again.md) |
| m14 | [Deleting rowlock's keys from an external etcd ended every node](deleting-keys-from-etcd-ended-every-node.md) |
| o3, k10 | [A call with `no_wait` was told to yield, under the code that means a conflict](no-wait-was-told-to-yield.md) |
| o5 | [A coordinator whose disk was full ended its whole process](a-full-disk-ended-a-coordinator.md) |
| o6 | [A client never again used a node that lost power while it had no lease](a-dead-connection-to-a-node-without-a-lease-was-kept.md) |
| o11 | [A transaction yielded for a waiter that had left before its call began](a-transaction-yielded-for-a-waiter-that-had-left.md) |
| s1 | [After a few slow holders a busy table fell to a hundredth of its rate, and stayed there](a-jam-outlives-its-cause.md) |
| s2 | [The client kept released transactions in memory without bound](released-transactions-stayed-in-memory.md) |
| s3 | [With TLS, a thousand nodes could keep one another from ever reaching etcd](nodes-kept-one-another-from-reaching-etcd.md) |
| t1 | [After a move, a key that one transaction had been granted twice broke the index, and was then granted to two transactions](a-move-put-one-key-into-a-claim-twice.md) |
| t2, d1 | [A scrape of the metrics ended a node that was taking in a shard](a-scrape-during-a-move-ended-the-node.md) |
| t3 | [Waiting calls grew past lock memory, since nothing was admitted after a call's first look](waiting-calls-grew-past-lock-memory.md) |
| t4 | [A big call in a sharing mode was kept whole, and then judged in one step](a-big-sharing-call-was-kept-whole.md) |
| t5 | [Calls that waited for a coarsened range shut the table's gate to keys outside it](waits-for-a-range-shut-the-gate.md) |
| t6 | [An owner kept many times the memory that it charged](an-owner-kept-memory-that-it-did-not-charge.md) |
| t7, k9 | [A call outside a table's gate was passed without that being counted, on a sharded table without bound](a-call-outside-a-gate-was-passed-uncounted.md) |
| t8 | [A big call that had been granted was refused when it was asked again, and kept its locks](a-granted-call-was-refused-when-asked-again.md) |
| t9 | [A failed call's key stays locked, as the end of a range that another call made](a-failed-calls-key-stays-in-another-calls-range.md) |
| t10 | [Requests that overlapped kept a key once each, far past the budget](overlapping-requests-kept-a-key-once-each.md) |
| t11 | [One call within the budget held a node for seconds, and other clients lost their locks](one-call-within-the-budget-held-a-node-for-seconds.md) |
| u1 | [A node that was drained first handed nothing over when it was stopped](a-drain-delayed-the-hand-over.md) |
| u2 | [A stopping node never tried the node that had room for its shard](a-stopping-node-never-tried-the-node-with-room.md) |
| u3 | [The idle limit never ended a holder that others had yielded to](the-idle-limit-spared-a-holder-that-others-had-yielded-to.md) |
| u4 | [A node with `--lock-memory 2048` took its share of the shards, served nobody, and was ready](a-node-with-no-room-for-a-link-was-ready.md) |
| u5 | [A node deleted whatever was called `etcd` in its data folder](a-node-deleted-another-programs-etcd-folder.md) |
| u6 | [`rowlock restore` took any JSON for a backup, and overwrote it](restore-took-any-json-for-a-backup.md) |
| u7 | [Two nodes could have one name, and commands then acted on the wrong one](two-nodes-could-have-one-name.md) |
| u8 | [With over some 20,000 blockers on a node, the idle limit ended none of them](the-idle-limit-failed-with-very-many-blockers.md) |
| u9 | [No shard moved while table settings were being changed, so a stop aborted transactions](settings-held-moves-back.md) |
| u10 | [The manual's check between two upgrades passed although the node had not started](the-upgrade-check-passed-without-the-node.md) |
| x2 | [A transaction that holds nothing went first, if it had made any call before](a-failed-call-earns-a-place-in-front.md) |
| z1 | [A client believed a grant from a connection that had been fenced, and the key was held twice](a-grant-from-a-fenced-connection-was-believed.md) |
| z2 | [`Release` returned nil for a victim whose locks had gone to another](release-returned-nil-for-a-victim-that-had-lost-its-locks.md) |
|  | [`rowlock backup` replaced a symbolic link, and left its target as it was](a-backup-replaced-a-symbolic-link.md) |
|  | [A broken connection made a later cycle through a granted `LockAll` last longer](a-broken-connection-made-a-later-cycle-last-longer.md) |
|  | [A burst of TypeScript runs failed their releases](a-burst-of-typescript-runs-failed-their-releases.md) |
|  | [A busy connection on which nothing new began kept a dead caller's locks](a-busy-connection-keeps-a-dead-callers-locks.md) |
|  | [A busy scan could still hide a cycle, beside a LockAll or from a call whose need had changed](a-busy-scan-can-still-hide-a-cycle.md) |
|  | [A call at many owners hung for ever when its round trips took nearly all of its lease](a-call-at-many-owners-hung-while-their-trust-kept-lapsing.md) |
|  | [A call hung for ever on a route that had grown too slow for its lease by degrees](a-call-hung-on-a-route-that-had-grown-slow-by-degrees.md) |
|  | [A call of a transaction in doubt waited for as long as its route was too slow](a-call-in-doubt-waits-while-its-route-is-too-slow.md) |
|  | [A call that does not wait met every reader of every key that it named](a-call-met-every-reader-of-its-keys.md) |
|  | [A call that found lock memory full never reserved its keys again, and starved](a-call-that-found-memory-full-never-reserved-again.md) |
|  | [A call that waits for credit yields to a shard that is well](a-call-that-waits-for-credit-yields-to-a-shard-that-is-well.md) |
|  | [A caller with many clients gets a new ration of lock memory when its shard moves](a-caller-of-many-clients-gains-a-ration-by-a-move.md) |
|  | [A caller of the public API pays for links that an earlier caller opened](a-caller-pays-for-an-earlier-callers-links.md) |
|  | [A client went to and fro between two addresses of one node](a-client-went-to-and-fro-between-two-addresses-of-a-node.md) |
|  | [A cluster on slow disks could be founded, but not recovered](a-cluster-on-slow-disks-could-not-be-recovered.md) |
|  | [A dialer's connection that had no local address crashed the client](a-connection-without-a-local-address-crashed-the-client.md) |
|  | [A coordinator whose disk stalls does not end on SIGTERM](a-coordinator-whose-disk-stalls-does-not-stop.md) |
|  | [A cursor hid a cycle through a call that waited for a range](a-cursor-hid-a-cycle-through-a-range.md) |
|  | [A cycle stood unseen while a part of a `LockAll` waited for credit to be asked for again](a-cycle-hid-behind-a-part-that-waited-for-credit.md) |
|  | [A cycle of distant or busy callers of the public API took over 2 s, and its victim had no time to undo](a-cycle-of-distant-callers-takes-over-2-s.md) |
|  | [A cycle of silent members hid another, whose victim could be told](a-cycle-of-silent-members-hid-another.md) |
|  | [A cycle through a silent member stands for 2.3 s if both its shards move while the sweep's leader is paused](a-cycle-outlasts-two-moves-and-a-paused-sweep.md) |
|  | [A cycle stood while a call fetched its parts one round trip at a time](a-cycle-stood-while-a-call-fetched-its-parts-one-by-one.md) |
|  | [A cycle through a part of a silent client's LockAll stands for its long lease](a-cycle-through-a-silent-clients-part-stands.md) |
|  | [After one connection of a caller was lost silently, nobody yielded for its calls on another](a-dead-connection-kept-a-node-from-vouching-for-a-live-call.md) |
|  | [A deadlock's error said that its cycle had two transactions, and listed three](a-deadlock-error-miscounted-its-cycle.md) |
|  | [A drain by name drained another cluster's node](a-drain-by-name-drained-another-clusters-node.md) |
|  | [A failed call keeps its keys if it was one of many, and another wanted the same key](a-failed-call-in-a-burst-keeps-its-keys.md) |
|  | [A first call did not yield, though others waited for a range that a failed call had left](a-first-call-did-not-yield-for-a-range-that-a-failed-call-left.md) |
|  | [With TLS, a coordinator whose folder had `%`, `#` or `?` in its name never got a quorum](a-folders-name-kept-a-coordinator-from-its-quorum.md) |
|  | [A coordinator with a full disk ignored what it heard of a later history](a-full-disk-made-a-coordinator-forget-what-it-heard.md) |
|  | [The holder of a gap that a replacement would have left open was made a victim](a-gap-that-would-be-left-open-made-a-victim.md) |
|  | [A grant reports less than its transaction holds](a-grant-reports-less-than-is-held.md) |
|  | [A grant showed a range that an earlier grant had shown to be absorbed](a-grant-showed-a-range-that-had-been-absorbed.md) |
|  | [Beside a concurrent call, a grant showed fewer than 16 ranges although its transaction held more](a-grant-showed-too-few-ranges.md) |
|  | [A call that had been granted was refused under a lowered limit, and kept its locks](a-granted-call-was-refused-under-a-lowered-limit-and-kept-its-locks.md) |
|  | [The idle limit counted the time for which a node held its caller's answer back](a-held-back-answer-counts-as-idle-time.md) |
|  | [A KeepAlive that repeated one handle held up every other caller for half a second](a-keepalive-of-one-repeated-handle-held-a-turn.md) |
|  | [After a node's pause, a caller with two connections was reaped although its KeepAlive had been written in time](a-keepalive-on-a-callers-other-connection-did-not-count.md) |
|  | [On a stalled node, a caller loses its lease if its library has queued its KeepAlive behind a burst](a-keepalive-queued-in-its-library-comes-too-late.md) |
|  | [A late copy of a refused Unlock freed a lock, and two transactions held one key](a-late-copy-of-a-refused-unlock-freed-a-lock.md) |
|  | [A node that turns up late did not bring back the settings that old folders had lost](a-late-node-does-not-bring-lost-settings-back.md) |
|  | [A node that turned up late forgot the lost settings and epochs if it ended while it was joining](a-late-node-forgot-what-it-knew-if-it-ended-while-joining.md) |
|  | [A node that started after certain records were deleted from an external etcd did not notice](a-later-node-misses-some-deletions-in-an-external-etcd.md) |
|  | [A coordinator that rejoined an idle etcd with a long history waited ten seconds or more for its vote](a-learner-with-only-a-snapshot-waited-for-others-to-write.md) |
|  | [A waiting `LockAll` kept a part after two idle holders had followed one another in its gap](a-lockall-kept-a-part-after-two-holders-of-a-gap.md) |
|  | [A `LockAll` whose requests passed the budget in pairs swapped its parts for ever, and hid a cycle](a-lockall-of-three-requests-swapped-its-parts-for-ever.md) |
|  | [A `LockAll` in two tables starved while short ranges followed one another in both](a-lockall-starves-under-short-ranges.md) |
|  | [A LockAll that kept swapping its parts hid a cycle of its transaction](a-lockall-that-swapped-its-parts-hid-a-cycle.md) |
|  | [A long Unlock at a crowded small node ended its transaction](a-long-unlock-at-a-crowded-node-ended-its-transaction.md) |
|  | [A silent member that came back became its cycle's second victim](a-member-that-came-back-was-a-second-victim.md) |
|  | [A silent member that had come back went on being passed over](a-member-that-came-back-went-on-being-passed-over.md) |
|  | [A member that is back from a silence is passed over in cycles that close afterwards](a-member-that-is-back-is-passed-over-in-new-cycles.md) |
|  | [The weakest member was spared if it had nothing but a stranded part, though it had made several calls](a-member-with-only-a-stranded-part-is-spared.md) |
|  | [A stop aborted thousands of readers of the same keys](a-move-compared-every-reader-with-every-other.md) |
|  | [A move was slow when thousands of waiting calls named a key that thousands of their transaction's parts had been granted](a-move-is-slow-when-waiting-calls-name-a-key-of-thousands-of-parts.md) |
|  | [A move left the cycle of a member that had been passed over without a victim](a-move-left-a-protected-members-cycle-without-a-victim.md) |
|  | [A node that started after one record was deleted from an external etcd granted keys that others held](a-new-node-took-a-deleted-shard-for-a-new-one.md) |
|  | [A node ended when one of its shards had used all the fences of an epoch](a-node-ended-when-an-epoch-ran-out-of-fences.md) |
|  | [A node overwrote another program's `node.json` in its data folder](a-node-overwrote-another-programs-node-json.md) |
|  | [Two coordinators of three ran, and saved no change, because one of them had paired with the third](a-pair-saves-nothing-once-one-of-the-two-is-lost.md) |
|  | [A pair of coordinators started a second cluster beside old folders from before one move](a-pair-started-a-second-cluster-after-one-move.md) |
|  | [A panic in a scrape ended the node, and one in a kill or a move did not](a-panic-had-the-wrong-cost.md) |
|  | [A part stays pinned after its call has its replacement, and makes a victim](a-part-stays-pinned-after-its-replacement.md) |
|  | [A paused client's calls hid a live waiter, so nobody yielded for it](a-paused-clients-calls-hid-a-waiter.md) |
|  | [A release in the background still kept a TypeScript process alive if its node's packets were dropped](a-probe-kept-a-typescript-process-alive.md) |
|  | [One coordinator's read-only disk kept the others from starting after a full stop](a-read-only-disk-kept-the-others-from-starting.md) |
|  | [A recovery ignored an earlier one that a node reported late](a-recovery-ignored-an-earlier-one-that-was-reported-late.md) |
|  | [`rowlock recover` undid a drain](a-recovery-undid-a-drain.md) |
|  | [A release in doubt waited, with its locks, for as long as its route was too slow](a-release-in-doubt-waits-while-its-route-is-too-slow.md) |
|  | [A coordinator that had been replaced vouched for a second cluster](a-replaced-coordinator-vouched-for-a-second-cluster.md) |
|  | [A waiting replacement reserved keys that had been given back, until its next look](a-replacement-reserved-keys-that-had-been-given-back.md) |
|  | [A waiting replacement that changed its gaps held up a cycle](a-replacement-that-changes-its-gaps-holds-up-a-cycle.md) |
|  | [A replacement that had waited took in the keys of a call that then failed](a-replacement-that-waited-took-in-a-call-that-failed.md) |
|  | [A retry came back when its obstacle freed another key than the one that it had yielded to](a-retry-came-back-when-another-key-was-freed.md) |
|  | [A rollback missed a call that was on its way through the gateway](a-rollback-missed-a-call-on-its-way-through-the-gateway.md) |
|  | [A cycle through a waiting `LockAll` stood for as long as another call of its transaction scanned that table](a-scan-beside-a-waiting-lockall-hid-a-cycle.md) |
|  | [Under a raised budget, a scan beside a waiting `LockAll` stalled its owner](a-scan-beside-a-waiting-lockall-stalled-its-owner.md) |
|  | [A waiting `LockAll` held a part while another call of its transaction scanned that table](a-scan-makes-a-waiting-lockall-hold-a-part.md) |
|  | [A transaction that kept giving rows back hid the cycle that it was on](a-scan-that-gave-rows-back-hid-a-cycle.md) |
|  | [A transaction was aborted for the loss of a shard in which it held nothing](a-shard-emptied-in-doubt-still-counted-as-held.md) |
|  | [A shard of 5,000 small transactions was no longer drained](a-shard-of-5000-small-transactions-was-not-drained.md) |
|  | [A shard that fills its new owner above 95% spends the ration of a whole fleet](a-shard-that-fills-its-new-owner-spends-a-fleets-ration.md) |
|  | [A cut of 0.9 s failed a TypeScript release](a-short-cut-failed-a-typescript-release.md) |
|  | [After a short pause of its owner, a call could fail as if its route were too slow](a-short-pause-can-use-up-a-calls-tries.md) |
|  | [A call yielded to a shard that was well, after its own client had paused during the first dial](a-short-pause-during-a-first-dial-made-a-call-yield.md) |
|  | [A link that had died without a word kept the room that its replacement needed](a-silent-links-replacement-found-no-room.md) |
|  | [A slow read from etcd could undo what a coordinator had heard meanwhile](a-slow-read-undid-what-a-coordinator-had-heard.md) |
|  | [Over a slow route every verdict was refused as late](a-slow-route-made-every-verdict-late.md) |
|  | [On a slow route, a link that woke from idleness lost a round trip of its lease](a-slow-route-was-taken-off-the-lease.md) |
|  | [A short stall of a node cost a client its lease if its calls spanned thousands of shards](a-stall-under-very-wide-calls-cost-the-lease.md) |
|  | [One coordinator's stalled log stops all moves](a-stalled-log-stops-all-moves.md) |
|  | [A starved replacement held up calls for ranges while its client's answer was late](a-starved-replacement-held-ranges-up-while-its-answer-was-late.md) |
|  | [Beside an etcd that is over its quota the status is ready, and a stop aborts the node's transactions](a-stop-beside-a-full-etcd-hands-nothing-over.md) |
|  | [A node that was told to stop while etcd stalled handed nothing over](a-stop-during-a-stall-of-etcd-handed-nothing-over.md) |
|  | [SIGTERM to a node that was still writing a recovery let a second one through](a-stop-lifted-the-refusal-of-a-second-recovery.md) |
|  | [A stopping node gave up before it had offered its shard to the one node that had room](a-stopping-node-gives-up-before-it-has-tried-every-node.md) |
|  | [A stopping node hands nothing over if the only other owner is drained](a-stopping-node-hands-nothing-to-a-drained-one.md) |
|  | [A stranded part spared a member that had another key in the way](a-stranded-part-spared-a-member-that-held-more.md) |
|  | [A sweep chooses a victim for a call that has returned, if that call's link is slow or overloaded](a-sweep-does-not-wait-for-a-slow-links-answer.md) |
|  | [A test failed by chance because its cut left a gap in a live connection](a-tests-cut-left-a-gap-in-a-connection.md) |
|  | [`rowlock lease 500us` set the default lease without an error](a-tiny-lease-set-the-default.md) |
|  | [A victim that had been told, and whose KeepAlives stopped, kept its locks for 1.5 s](a-told-victim-whose-keepalives-stop-keeps-its-locks.md) |
|  | [A client took a transparent proxy for the node's kernel, and did not replace a dead connection in time](a-transparent-proxy-passes-for-the-nodes-kernel.md) |
|  | [A trigger can change a table that only 0.1.0 has installed](a-trigger-can-change-a-table-that-only-0-1-0-has-installed.md) |
|  | [A trigger's row hid that pgfence's guard was missing](a-triggers-row-hid-that-pgfences-guard-was-missing.md) |
|  | [A TypeScript call hung on a dead connection while its locks were kept alive](a-typescript-call-hung-on-a-dead-connection.md) |
|  | [After one reset of a connection with TLS, a TypeScript process could exit in the middle of `run`, with code 0](a-typescript-process-exited-in-the-middle-of-run.md) |
|  | [After a cut of over 3 s, TypeScript's release stayed on the dead connection, and the locks stood for the whole lease](a-typescript-release-stayed-on-a-dead-connection.md) |
|  | [A sweep gives its verdict to a client that cannot hear, and the others wait for its long lease](a-verdict-goes-to-a-client-that-cannot-hear.md) |
|  | [A victim whose answers alone stalled heard of the deadlock after others had its locks](a-victim-whose-answers-stall-hears-late.md) |
|  | [A victim's LockAll returns before its parts are free](a-victims-lockall-returns-before-its-parts-are-free.md) |
|  | [Nobody yielded for a waiter among tens of thousands of paused calls](a-waiter-among-very-many-paused-calls.md) |
|  | [A `LockAvailable` that waited for a shard held up those who wanted the keys that it had taken elsewhere](a-waiting-lockavailable-holds-others-up.md) |
|  | [After a failed move, a replacement whose client did not answer never stood aside](after-a-failed-move-a-replacement-never-stood-aside.md) |
|  | [After three late answers, a replacement held others up for as long as its client was deaf](after-three-late-answers-a-replacement-held-others-up.md) |
|  | [A table that pgfence has installed cannot be attached as a partition](an-installed-table-cannot-be-attached-as-a-partition.md) |
|  | [An owner whose disk is full does not follow a recovery](an-owner-that-cannot-write-does-not-follow-a-recovery.md) |
|  | [An owner went on believing that an idle holder waits, so nobody yielded to it](an-owner-went-on-believing-that-an-idle-holder-waits.md) |
|  | [Through the public API, an Unlock failed a call in another table](an-unlock-failed-a-call-in-another-table.md) |
|  | [An unlock that could never fit was repeated for ever](an-unlock-that-never-fitted-was-repeated-for-ever.md) |
|  | [Through the public API, an Unlock was refused for a call that had been cancelled](an-unlock-was-refused-for-a-cancelled-call.md) |
|  | [Another cluster at a dead coordinator's address kept the others out](another-cluster-at-a-dead-coordinators-address-kept-others-out.md) |
|  | [After a failed call, asking again inside a range added weight](asking-again-adds-weight-after-a-failed-call.md) |
|  | [Asking again inside a range added weight although the keys were within the budget](asking-again-adds-weight-within-the-budget.md) |
|  | [Behind a balancer, a dead node stalled TypeScript's calls for their whole lease](behind-a-balancer-a-dead-node-stalled-typescript-for-its-lease.md) |
|  | [Behind a balancer, TypeScript gives up a long lease early](behind-a-balancer-typescript-gives-up-a-long-lease-early.md) |
|  | [A renewal that was left half done broke the public API, and cost the coordinators their quorum](certificates-that-did-not-fit-broke-etcd-and-the-gateway.md) |
|  | [`rowlock certs` could report success and leave certificates that nothing accepts](certs-reported-success-for-useless-certificates.md) |
|  | [`rowlock certs` synced no file, so a power cut could lose the CA's key](certs-synced-no-file.md) |
|  | [Clients behind a proxy dialled an owner that was only paused every 80 ms](clients-behind-a-proxy-storm-a-paused-owner.md) |
|  | [Clients dialled an owner that was only paused, until their leases ran out](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) |
|  | [Concurrent calls for ranges took a transaction far past its bound, for good](concurrent-ranges-passed-the-bound.md) |
|  | [Dead grantors were never replaced while an external etcd was slow](dead-grantors-were-never-replaced-beside-a-slow-etcd.md) |
|  | [Each call beyond a budget that was full of unsettled calls made a replacement of its own](each-call-beyond-a-full-budget-made-a-replacement.md) |
|  | [Each call for a range that had to wait went through all the others of its transaction](each-waiting-range-went-through-its-transactions-others.md) |
|  | [Four of five coordinators waited for the fifth for ever](four-of-five-coordinators-waited-for-the-fifth.md) |
|  | [Giving back a part of millions of keys stalled its owner](giving-back-millions-of-keys-stalled-their-owner.md) |
|  | [Half a request on a connection whose window is always full kept dead callers' locks for up to 30 s](half-a-request-behind-a-full-window-delays-the-reaper.md) |
|  | [Half a request on a connection that is always busy keeps dead callers' locks for up to 30 s](half-a-request-on-a-busy-connection-delays-the-reaper.md) |
|  | [`rowlock init`, run straight after a start, founded a second cluster or left a backup out](init-missed-nodes-that-had-not-yet-called.md) |
|  | [Under a raised budget, keys that a range absorbed could count twice](keys-that-a-range-absorbs-under-a-raised-budget-count-twice.md) |
|  | [Keys that were given back kept memory, so drains failed and bystanders were refused](keys-that-were-given-back-kept-their-memory.md) |
|  | [`rowlock kill` could return while the locks stood on a node that their shard had just moved to](kill-missed-a-shard-that-moved.md) |
|  | [`rowlock kill` returned early when the owner died](kill-returned-early-when-the-owner-died.md) |
|  | [One `LockAvailable` under thousands of readers' ranges stalled its owner](lockavailable-under-many-readers-stalled-its-owner.md) |
|  | [`rowlock locks` left out the locks of a shard that moved, and listed others twice](locks-left-out-a-shard-that-moved.md) |
|  | [Long transactions that queued in one table shut another table's gate for good](long-transactions-shut-a-gate-for-good.md) |
|  | [Long transactions that enter by `TryLock`, and end now and then, still keep a gate shut](long-transactions-that-end-now-and-then-still-shut-a-gate.md) |
|  | [With lock memory full, more than 16 big calls that are asked again at once can be refused, and keep their locks](many-big-calls-asked-again-can-be-refused-and-keep-their-locks.md) |
|  | [Thousands of one transaction's calls for one key held their owner for so long that leases ran out](many-calls-for-one-key-held-their-owner.md) |
|  | [A call for millions of keys inside its own range stalled its owner](millions-of-keys-inside-a-range-stalled-their-owner.md) |
|  | [`rowlock move-coordinator` reported another move as its own](move-coordinator-reported-anothers-move-as-its-own.md) |
|  | [Several moves in a row take a cycle through a dead client past 2 s](moves-lengthen-a-cycle-through-a-dead-client.md) |
|  | [After three moves, a waiting `LockAll` held a part for the rest of its wait](moves-used-up-a-waiting-lockalls-long-waits.md) |
|  | [For a while, no shard with a waiting call could move from 0.1.0 to this release](no-shard-with-a-waiting-call-could-move-from-0-1-0.md) |
|  | [A stuck holder does not yield for a call at the back of a long queue](nobody-yields-for-a-call-in-a-tail.md) |
|  | [Behind a proxy and over a long route, the one early dial was lost in the break, and the next came too late](one-early-dial-was-lost-in-a-break-beyond-a-proxy.md) |
|  | [After a move and a recovery, one old folder started a second cluster](one-old-folder-started-a-cluster-after-a-move-and-a-recovery.md) |
|  | [One transaction's burst of calls kept the deadlocks of its client's other transactions from being broken](one-transactions-burst-held-up-the-deadlocks-of-others.md) |
|  | [Only a node's first owner asked whether a waiter still waits](only-the-first-owner-asked-waiters.md) |
|  | [The passes of large calls held up other cycles](passes-of-large-calls-held-up-other-cycles.md) |
|  | [pgfence's Install failed when several processes called it at once](pgfence-could-not-be-installed-twice-at-once.md) |
|  | [A second role could not install its own table in pgfence](pgfence-could-not-be-installed-by-a-second-role.md) |
|  | [pgfence failed under a `search_path` without the installer's schema](pgfence-needed-the-installers-search-path.md) |
|  | [pgfence failed for a role with grants on columns](pgfence-failed-with-grants-on-columns.md) |
|  | [pgfence refused an upsert of a new row, and the deletion of a childless parent](pgfence-refused-statements-that-changed-no-row.md) |
|  | [pgfence could not send UUID keys through PgBouncer](pgfence-could-not-send-uuids-through-pgbouncer.md) |
|  | [pgfence cut an id that was too long, and changed a row that it had not locked](pgfence-cut-an-id-into-another.md) |
|  | [pgfence failed on an updatable view](pgfence-failed-on-a-view.md) |
|  | [pgfence left a row unusable after its key had changed](pgfence-left-a-row-unusable-after-its-key-changed.md) |
|  | [A rule let a stale holder's write through pgfence, so a committed update was lost](pgfence-let-a-rule-write-for-a-stale-holder.md) |
|  | [pgfence let triggers and cascades write without a fence, so a committed update was lost](pgfence-let-triggers-and-cascades-write.md) |
|  | [pgfence's `Read` returned one id's second row as that of a missing id](pgfence-read-one-ids-second-row-as-anothers.md) |
|  | [pgfence took a disabled guard for a guard, so a committed update was lost](pgfence-took-a-disabled-guard-for-a-guard.md) |
|  | [pgfence took a fence of NULL for its own, so a committed update was lost](pgfence-took-a-null-fence-for-its-own.md) |
|  | [pgfence took a row that a trigger had skipped for a lost lock](pgfence-took-a-skipped-row-for-a-lost-lock.md) |
|  | [pgfence's new check of its guards was slow beside partitions, and two smaller faults](pgfences-check-of-its-guards-had-three-faults.md) |
|  | [pgfence's `Install` failed beside the last release's](pgfences-install-failed-beside-the-last-releases.md) |
|  | [pgfence's `Read` fired the table's `UPDATE` triggers](pgfences-read-fired-the-users-triggers.md) |
|  | [pgfence's `Read` missed a part of the commit that it had waited for](pgfences-read-missed-the-commit-that-it-waited-for.md) |
|  | [A second `Install` of pgfence blocked plain reads](pgfences-second-install-blocked-readers.md) |
|  | [pgfence's `Read` of `*` returned a column of its own](pgfences-star-showed-a-column-of-its-own.md) |
|  | [Readers that held nothing passed writers, if their `LockAll` had two parts in one shard](readers-of-two-tables-passed-writers.md) |
|  | [A paused caller keeps its locks for a minute, because the node has taken in its flood of health checks](reading-ahead-takes-in-what-only-the-throttle-holds-up.md) |
|  | [Releases in the background kept a TypeScript process alive for their whole lease](releases-in-the-background-kept-a-typescript-process-alive.md) |
|  | [Repeats of Release at a dead node took a TypeScript process's whole event loop](repeats-of-release-took-a-typescript-process-whole-event-loop.md) |
|  | [Revocable grants put twin keys back into snapshots, and a node of 0.1.0 then granted a key twice](revocable-grants-showed-an-earlier-version-twin-keys.md) |
|  | [TypeScript's `run` repeated a long unlock at a busy node for ever](run-repeated-a-long-unlock-at-a-busy-node-for-ever.md) |
|  | [`Run` gave the same error for a payment that had committed and for one that had not](run-reported-a-deadline-for-work-that-had-committed.md) |
|  | [A client was taken for silent where it had just been heard, and a call hid its wait in the credit queue](seeds-that-fail-and-were-not-traced.md) |
|  | [Settings did not reach an owner that was cut off from etcd](settings-did-not-reach-an-owner-that-was-cut-off-from-etcd.md) |
|  | [Settings that kept changing could keep a node from joining or resigning, and the grantors from being replaced](settings-kept-a-node-from-joining.md) |
|  | [A cluster or a backup that was far over the limit of table settings did not start](a-cluster-far-over-the-limit-of-settings-does-not-start.md) |
|  | [Hundreds of nodes kept small coordinators from a new quorum](a-crowd-kept-small-coordinators-from-a-new-quorum.md) |
|  | [A draining standby was dismissed just as its owner failed](a-draining-standby-was-dismissed-as-its-owner-failed.md) |
|  | [A hand-over overlooked the keepers that are no coordinators](a-hand-over-overlooked-the-other-keepers.md) |
|  | [A move within a zone left both of a shard's copies there](a-move-within-a-zone-leaves-both-copies-there.md) |
|  | [A busy shard's standby chased a light one's for ever](a-busy-shards-standby-chased-a-light-ones.md) |
|  | [A node went on sparing etcd after it was back, and could not write its shards' records](a-node-spared-an-etcd-that-was-back.md) |
|  | [Several clients with long leases that stopped hearing delayed one another's cycles](several-clients-that-stop-hearing-delay-each-others-cycles.md) |
|  | [Short ranges could pass the oldest call more than 64 times](short-ranges-pass-a-call-more-than-64-times.md) |
|  | [Some keys of a big call did not count when a deadlock's victim was chosen](some-keys-of-a-big-call-added-no-weight.md) |
|  | [Sweeps that gathered twice never came to some of a call's edges](sweeps-that-gathered-twice-never-came-to-some-edges.md) |
|  | [The console's p99 was above every wait](the-consoles-p99-was-above-every-wait.md) |
|  | [After four billion savepoints, a rollback freed locks from before its savepoint](the-count-of-savepoints-began-again.md) |
|  | [`rowlock demo` said that every promise held when it had not tested one](the-demo-claimed-a-promise-that-it-had-not-tested.md) |
|  | [The fault tests no longer noticed a panic of etcd](the-fault-tests-no-longer-noticed-a-panic-of-etcd.md) |
|  | [The last release's `Install` weakened pgfence's guard on all tables](the-last-releases-install-weakened-pgfences-guard.md) |
|  | [The links that a node opens for its callers of the public API were not charged](the-links-of-the-gateways-clients-are-not-charged.md) |
|  | [Under the race detector, the test of a flood on links failed because it could not flood](the-test-of-a-flood-on-links-could-not-flood.md) |
|  | [Thousands of one transaction's unsettled calls that overlap make their owner slow, and a snapshot long](thousands-of-unsettled-calls-make-long-steps.md) |
|  | [Transactions of two statements starved a call that spans shards](transactions-of-two-statements-starved-a-call-that-spans-shards.md) |
|  | [Two calls of several parts can give way to each other for about 150 round trips](two-calls-keep-giving-way-to-each-other.md) |
|  | [During a move, two empty folders of three did not make the cluster wait](two-empty-folders-did-not-wait-during-a-move.md) |
|  | [Two nodes of one name both got in if they joined at the same moment](two-nodes-of-one-name-can-join-at-once.md) |
|  | [Two recoveries at once made two clusters](two-recoveries-at-once-made-two-clusters.md) |
|  | [The ledger's twophase committed a part although `Do` failed](twophase-committed-a-part-whose-begin-had-not-run.md) |
|  | [Behind a balancer, TypeScript sent its KeepAlives to the wrong node for good](typescript-believed-another-node-behind-a-balancer.md) |
|  | [With a `dns:///` address, a silent connection cost TypeScript its locks](typescript-kept-a-silent-connection-to-a-dns-address.md) |
|  | [TypeScript locked what a buffer held later](typescript-locked-what-a-buffer-held-later.md) |
|  | [TypeScript's releases waited for their turns long after their node was back](typescript-releases-waited-for-turns-after-their-node-was-back.md) |
|  | [TypeScript's `run` reported success for work whose locks `close` had taken away](typescript-reported-success-after-close.md) |
|  | [TypeScript rolled back a lock that was asked for before the savepoint](typescript-rolled-back-a-lock-from-before-the-savepoint.md) |
|  | [TypeScript said `limit` when something had changed](typescript-said-limit-when-something-had-changed.md) |
|  | [TypeScript stayed with a node that was cut off from its cluster](typescript-stayed-with-a-node-that-was-cut-off.md) |
|  | [In TypeScript, a call that another transaction's signal withdrew aborted its own healthy transaction](typescript-took-a-signals-reason-for-the-nodes-answer.md) |
|  | [A TypeScript `Client` whose constructor had failed crashed the process later](typescripts-failed-constructor-crashed-the-process.md) |
|  | [TypeScript's KeepAlives piled up, and cost 20,000 transactions their leases](typescripts-keepalives-piled-up.md) |
|  | [TypeScript's lock timeout blamed a healthy node](typescripts-lock-timeout-blamed-a-healthy-node.md) |
|  | [TypeScript's lock timeout did not end a call at a silent node](typescripts-lock-timeout-did-not-end-a-call-at-a-silent-node.md) |
|  | [A local cluster failed to start because it had just been founded](up-failed-on-the-cluster-that-it-had-just-founded.md) |
|  | [`rowlock up` hung without a word after an init that was cut short](up-hung-after-an-init-that-was-cut-short.md) |
|  | [`rowlock up` hung without a word on a full disk](up-hung-on-a-full-disk.md) |
|  | [`rowlock up --budget N` on a used folder reset the default exact limit](up-reset-the-exact-limit.md) |
|  | [A waiter that a range stops makes nobody yield for its other keys](a-waiter-behind-a-range-makes-nobody-yield.md) |
|  | [Waiting for far clients made a stopping node give up or be killed](waiting-for-far-clients-made-stops-fail.md) |
|  | [`rowlock init` misses a healthy owner that has the named node as a seed](init-misses-a-healthy-owner-that-has-its-node-as-a-seed.md) |
|  | [A data folder from before 0.1.0 was refused](a-folder-from-before-0-1-0-was-refused.md) |
|  | [With 50,000 callers a table serves a fifth to a third of what 200 get](a-crowd-is-served-at-a-fifth-of-the-rate.md) |
|  | [Under a raised budget, a scan made a waiting `LockAll` hold a part](under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md) |
|  | [After a break in a flood, a cycle can stand for just over 2 s](a-cycle-in-a-flood-under-long-leases-is-late.md) |
|  | [A scan that keeps renewing all its claims in the way hides a cycle](a-scan-that-renews-all-its-claims-hides-a-cycle.md) |
|  | [The ledger gave up on a settlement that failed after Prepare](the-ledger-gave-up-after-prepare.md) |
|  | [The ledger left the prepared locks of a settlement that had committed](the-ledger-left-prepared-locks.md) |
|  | [A range that failed freed the keys of a later call](a-failed-range-freed-a-later-calls-keys.md) |
|  | [A call on a sharded table can be refused although it fits, beside very large concurrent calls](a-recount-of-huge-concurrent-calls-refuses-one-that-fits.md) |
|  | [A `LockAvailable` that is repeated after a break keeps the range of its lost grant](a-repeated-lockavailable-keeps-the-range-of-its-lost-grant.md) |
|  | [A call that already waits is refused if its edges do not fit in lock memory](a-wait-whose-edges-do-not-fit-is-refused.md) |
|  | [A `LockAvailable` that asked again for a skipped key passed a sharded table's limit](a-skipped-key-passed-a-sharded-tables-limit.md) |
|  | [A `LockAvailable` that met the limit in a later round left a range](a-lockavailable-that-met-the-limit-left-a-range.md) |
|  | [A key that was being withdrawn from an absent shard counted twice](a-withdrawn-key-counted-twice.md) |
|  | [A call for no keys did not report the range that a failed call had left](a-call-for-no-keys-missed-a-failed-calls-range.md) |
|  | [Thousands of ranges that are locked at once delay the next call, and a cycle through it](thousands-of-ranges-at-once-delay-a-cycle.md) |
|  | [A LockAll that timed out left the weight of its granted part](a-failed-lockall-left-the-weight-of-its-granted-part.md) |
|  | [A call that spans shards can still starve, among statements that span shards or if a part is large](a-call-that-spans-shards-can-still-starve.md) |
|  | [A call took a round trip for each of its shards after all had come free](a-call-took-a-round-trip-for-each-shard-that-had-come-free.md) |
|  | [A writer's `LockAll` can be passed more than 64 times for each call ahead](a-lockall-loses-its-count-of-passes.md) |
| x3 | [Bystanders are refused beside a very large exact transaction](bystanders-are-refused-when-a-huge-exact-transaction-ends.md) |
|  | [Keys that a range had absorbed counted against a later call](absorbed-keys-counted-against-a-later-call.md) |
|  | [A busy client could draw its caller's whole ration of lock memory](a-busy-client-drew-its-callers-whole-ration.md) |
|  | [A surge or a stall outlasted its cause, and took all of a client's memory](a-surge-or-a-stall-outlasted-its-cause.md) |
|  | [A call for hundreds of keys that had waited was refused its grant, when waiters had filled the memory](a-waiting-call-for-hundreds-of-keys-was-refused-its-grant.md) |
|  | [A shard's timers stopped if its first notice came from a queue that turned long](a-shards-first-notice-stopped-its-timers.md) |
|  | [A large `LockAll` that became firm while it waited was the victim of a small transaction](a-call-that-became-firm-while-it-waited-weighed-nothing.md) |
|  | [A call that had become firm was made a victim by its earlier weight](a-firm-call-was-cut-by-its-earlier-weight.md) |
|  | [A call that becomes firm has two weights, so its cycle can have two victims](a-call-that-becomes-firm-has-two-weights.md) |
|  | [A reader yielded to a queue that had only other readers in it](readers-yielded-to-their-own-queue.md) |
|  | [A release of thousands of waiting calls stops its node from reading](a-large-release-stops-its-node-from-reading.md) |
