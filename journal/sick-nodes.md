# Sick nodes: one measure, taken by the others

- **Problem.** An owner that lost 5% of its packets, had 30 ms of delay or a tenth of a core kept its shards, and its clients had a p99 of 0.14 to 1.4 s for good.
- **Options.** Mend the node's own measures; time the lease's requests; have neighbours watch each other; or have the grantors probe every node.
- **Choice.** The last. One comparison of round trips replaces the rules for late reads, for stolen time and for nodes that keep standing still. Package `health` has the rules.
- **Deciding number.** On six nodes the p99 is back in 2 to 4 s for all four faults.
- **Status.** It stands. It replaces [slow-machines](slow-machines.md). All runs are model-run.
