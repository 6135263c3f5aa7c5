# Prepared transactions: a name has a home

- **Problem.** When the coordinator of a two-phase commit died, its lease ended, and an ordinary payment got its row 1.5 s later, ahead of the recovery.
- **Options.** Ask every shard for a name, as the protocol's model did, or give each name a home shard. Rename a branch for its new client, or keep its id. End an interrupted `Prepare` by a further round, or let the nodes find what it left.
- **Choice.** A home shard, a lasting id, and nodes that clear remains.
- **Deciding number.** None was timed. A home makes `Prepare` two round trips to the transaction's own shards and one more, where a unique name would otherwise need all of up to 4,096.
- **Status.** It stands.

*The code of what lost.* The other options were only reasoned about, apart from the model's, which has no commit.

## What was kept from the model

Each branch lists all the others by their tickets, so one branch is enough to notice a loss. A branch exists before it is listed, and obeys its highest generation.
`TAKEN` comes before any renewal, and the new client numbers its calls above all earlier ones. The rules stand in the two files called `prepare.go` in `internal/core`.

## What was changed, and why

**A home shard.** The model assumed unique names. To refuse one that is in use, some one place must decide, so each name has a branch in the shard that it hashes to.
That branch also counts the generations, so two clients that attach need no random tie-break. Only if the home knows nothing are all shards asked, to tell a loss from an unknown name.
That search takes nothing. If it did, it could catch a `Prepare` that finished just after the home had answered, and free it as lost.

**The id stays.** Renaming a branch would have reached the stream, the edges and everyone who awaits it. So a prepared branch has a *handle* beside its id, and only requests and notices use that.

**The client waits out the earlier trust,** and not the owner. The owner only says how long. To enforce it would need a time in each stream's head, and a rule for every request that can free a key.
The price is that a hostile client that knows a name can free its locks early, which [trust.md](../docs/trust.md) says.

**Only an explicit release frees anything.** The first design let an aborted transaction release what it still had, as any other does. But a client that is overtaken in one shard
cannot tell that from a loss if it missed `TAKEN`, and would free the other shards just before its successor came for them. So every other end sends a `RELEASE` that leaves prepared branches.

**Remains.** No number of rounds makes `Prepare` or `Release` atomic, since the client can die in the last. But a listed branch that is missing never comes back, so anyone can see that a transaction is past attaching.
Each node asks that about its branches without a client, and kills them after 10 s. The wait lets a quick recovery be told of a loss, where a later one finds the name unknown.
This also frees the rest of a transaction that has lost one shard to a double failure. Telling the two cases apart would need each shard to remember whether its locks have ever been lost, and was not built.

## Mistakes found by reading

- A client that attached its own transaction was not sent `TAKEN`, because the owner compared sessions and not handles.
- A takeover used the step of `RESUME`, which under a long lease keeps waits as shadows. The new client would never have undone them.

## Checks

All were model-run. `TestAPreparedTransactionIsHandedOnWholeThroughFaults` has clients take one transaction from each other and add keys to it, while clients and connections fail, one node at a time is lost, and shards move.
It passed 1,500 seeds: no key was granted to another, no two clients trusted the locks at once, and no `Attach` reported a loss. `FuzzReceiveBesideAStandby` ran 34,000 hostile scripts.
Neither the simulator's general oracle nor the history checker has prepared transactions in its workload yet.
