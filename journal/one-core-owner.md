# A one-core owner with 200 clients

- **Problem.** The ledger's busiest table gets 10,000 transactions a second, and a one-core owner refused 5 to 30% of those. A bare prototype carried twice as many.
- **Options.** To be tried.
- **Choice.** None yet.
- **Deciding number.** None yet.
- **Status.** Open.

*The code of what lost.* None.

## The question for separate machines

Does the third core still refuse that load, and if so, is it for credit, for heartbeats or for hot keys? On one machine a packet costs a tenth as much, so the owner is never full at this rate.
Six machines answer it: a coordinator, the owner, and four with 50 clients each.
