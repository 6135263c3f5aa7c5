# A stuck holder

- **Problem.** An idle holder of the fee account failed every payment for seven minutes. No alert fired, since each wait ended at a timeout of 5 s. The idle limit was a flag of the node, and needed a restart.
- **Options.** For a table's metrics: a counter in each table's own state, one for each table that has settings, or a few for each shard that follow the traffic.
- **Choice.** Alerts on the blocker and on timeouts, an idle limit among the live settings, and eight counters for each shard.
- **Deciding number.** None was measured. In the alerts' test both page within two minutes.
- **Status.** It stands.

*The code of what lost.* Neither was built. A table's state goes when its last lock does, so its counters would keep starting again. And the table that is in trouble has seldom been given settings.

**A holder can block others in tables with different limits.** One count for the branch was wrong either way. Ten minutes in a table with a limit of an hour
would end it the moment that somebody waited in one with a limit of a second. If that reset the count, passing waiters would put the longer limit off for ever. So there is a count for each limit.

**Rounds run only while something waits under a limit,** so a standing wait elsewhere still costs nothing. A change of the settings starts one round, which finds those who wait already.

**Age alone would page for every settlement.** So the alert takes a minute without a call, or half an hour of age. An owner knows only of calls in its own shard, and a settlement that has moved on to another looks idle.
