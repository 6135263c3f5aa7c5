# Storage accepts the grants of one cluster

- **Problem.** An operator can found a cluster twice, with disjoint seeds or a forced recovery, and no protocol prevents that. Both then grant one key, and their fences cannot be compared.
- **Options.** Trust the cluster's name; pin the id in each client; or pin it in the storage. Move the pin by itself when a cluster descends from the pinned one, or only on an operator's command.
- **Choice.** Every grant carries the id. A client may pin it, and `pgfence` always does, at its first stamp. Only an operator moves that pin.
- **Deciding number.** None: it is a matter of safety. The id is a string that the client has already, so a grant allocates nothing for it.
- **Status.** It stands.

*The code of what lost.* The other options were not built.

Two clusters that were founded by mistake have the same name, so the name does not help. A pin in each client needs every client's configuration to be right, and the storage is the one place that both clusters must reach.

The pin does not follow a recovery by itself. A recovery gets a new id just when it could not prove that the old cluster has stopped. Two such recoveries both descend from the pinned cluster, and the first to stamp would win by chance.

## Moving the pin

The operator's binary has no PostgreSQL driver, and should need no password of a database. So `rowlock pin` prints a statement for `psql`, with the id and the first fence of the cluster's oldest epoch.
The statement refuses unless that is above every stored fence. Otherwise the new cluster's stamps would be refused as stale, and `Run` would retry them for ever.

Each stamp and each write reads the pin, and takes no lock on its row: one row that every transaction locked would be a hot spot.
The move is a `TRUNCATE` and an `INSERT`. The `TRUNCATE` waits for all that have read the pin. And an old snapshot then sees no pin at all, and fails when it tries to make one, where after an `UPDATE` it would see the old pin and pass.

The pin cannot tell apart two clusters that old folders have started under one id.

TypeScript checks its option on each grant, since the node that it calls is the cluster's client, and follows a recovery by itself.
