# Tests that allow no abort, on a host that stalls their processes

- **Problem.** Six tests on real processes failed on a host that took up to half of the CPU away. Each allows no transaction to fail.
- **Options.** Make the product ride out those stalls; give the tests the cores of their lane; or judge by the rule that applies to a stall.
- **Choice.** Four run by themselves, and one prepares its holder. The test of `LockAll` accepts a victim only if it has measured a stall during that call. No limit, rate or seed has changed.
- **Deciding number.** Beside two other clusters, a drill's processes stood still for up to 1.26 s, and an owner's longest lease is 1 s.
- **Status.** It stands. No second model has checked the changed tests yet.

*The code of what lost.* None was committed. The longer patience is one condition, which is given below.

## The drills

`lab/chaos` ran three tests at once: up to 16 nodes, with their clients, checkers and proxies, on four cores. A drill's own client shares a process with the others' proxies.

| run | what happened |
| --- | --- |
| `TestRollingRestartAbortsNothing` beside two runs of faults, with `-race`; the host took 2.0 of 4 cores | The process had 0.6 cores. It finished 5 to 14 transactions a second where 300 began, and 3,000 piled up. Then it recorded no event for 0.63, 0.38 and 1.07 s within 3 s, and its leases ran out. No node was restarting then. |
| the same at c4073806; the host took 1.6 | It passed. That is one run, with more CPU, so it does not show that the code has become worse. |
| alone, with `-race`, on that host; and alone beside loops that took 0.4 of each core | Both passed. |
| the drill of a silent zone, in a whole lane | Five to eight seconds after the zone was back, four nodes logged that they had stood still for 0.39 to 1.26 s. Three transactions failed, the first because its lease ran out between its work and its release. |

Both are further faults, under which rule 17.8 aborts short transactions. The checker found every promise kept in both histories.

## A victim among transactions of one `LockAll`

`TestTransactionsOfOneLockAllAreNeverVictims` had a victim in a run that took 37 s, where it takes 1 to 2.
The first guess was rule 2.5, a call that had stepped aside 16 times. But none became firm in 30 runs with a probe for that.
With the test's process paused again and again for 0.25 to 0.5 s, 2 runs of 15 had a victim. That is rule 2.4: a recalled part that stays away for 200 ms counts as held. So the test claimed more than rule 2.6 does.

**A longer patience was tried.** A part then also stayed a part until both its grant and the call that waits for it were a second old.
In 15,000 simulated seeds the same five had a late cycle with that and without it, and there were 33,069 victims for 33,196.
It was left out all the same. A recall, a failover and a victim's grace take 0.2, 1 and 0.8 s, which is all of a cycle's 2 s.
So a paused client and a failover in the following second would make a cycle late, and that promise stands above keeping a paused client's locks.

**The test now measures stalls.** Another client makes a round trip to the nodes every 10 ms. A victim passes only if one of those took 100 ms while its call was out.

| | runs | result |
| --- | --- | --- |
| the process is paused for 0.25 to 0.4 s, again and again | 20 | all pass, with two victims |
| the client has the planted bug `no-recall` | 5 | all fail |
| the client ignores recalls, but still steps aside when its wait is long | 5 | all pass. Whether the old test would have was not tried |

## Stalls under the race detector

`TestCallersThatWaitForLocksAreNoOverload` showed [a bug of the client](bugs/a-long-lease-put-off-a-busy-clients-renewals.md). With that fixed it passed three runs of three, beside loops that took half of each core.
But its process had 6 to 13 GB, and a timer of 20 ms came 0.9 to 1.1 s late three times. Twice 3 GB were given back meanwhile, presumably the detector's shadow memory.
That is close to the 1.5 s of rule 12.6. The test had relied on a lease of a minute to ride out such pauses, so its holder is now prepared, as the changelog advises.

`TestBigOverlappingCallsThatFitAreAllGranted` and `TestATransactionInMostOf4096ShardsIsPreparedAndAttached` each lost a lease in one run of their package. The second one's node logged no stall.
That did not repeat in 15 runs of each on starved cores, seven of them with `-race`, so **its cause is not proved**.
Under the detector the first takes 500,000 page faults, and allocates 500 MB to grow write buffers. The second has steps of 0.3 to 0.45 s in its client. Side by side on starved cores, both had steps of 1 s.
They now run by themselves.
