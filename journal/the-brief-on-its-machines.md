# The brief's load on one-core machines

- **Problem.** 197 one-core owners refused a quarter of 40,000 transactions a second at ae9974d2.
- **Options.** They depend on what the runs show.
- **Choice.** None yet.
- **Deciding number.** None yet.
- **Status.** Open.

## The questions for separate machines

One machine cannot answer these, since a packet costs a tenth as much there.

1. Does the third core refuse any of that load, and how far is its p99 from the echo's? A transaction holds one owner's keys while it calls another, so one owner does not show that.
   The smallest cluster that does has an owner for each of the 64 shards, a coordinator, and the clients' machines.
2. Once that passes: does it hold on 200 machines for 15 minutes, with both settlements and no false failover, and through a kill of the settlement's owner?
3. Do 1,000 nodes with TLS and 1,024 shards form a cluster on two-core coordinators, and how soon do they replace twenty owners? Thirty-two cores cannot carry their leases. Five nodes can share a one-core machine.
4. How many four-core owners carry the peak day, and does it keep its promises through a rolling restart and a silent zone? One machine cannot offer that load from 1,000 clients.
