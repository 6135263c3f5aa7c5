# Shared transactions: each worker is one more session on the creator's transaction

- **Problem.** A distributed database runs one UPDATE on many nodes. `Attach` aborts the other workers, and as separate transactions they can wait for one another's rivals in a cycle that no graph shows.
- **Options.** Teach owners that a branch has several clients. Have the creator's process forward calls. Keep the transaction in one node's gateway, with one handle for all or with a session for each.
- **Choice.** A session for each, in the public API's stream. The core is unchanged. The creator's session makes every promise, and nothing is freed until the workers' promises have ended.
- **Deciding number.** Without that wait, workers trusted a rival's lock for 178 to 254 ms. With it none did, under eleven kinds of fault. A call takes 2.5 to 3 times as long as a direct one.
- **Status.** It stands.

*The code of what lost.* The other options were reasoned and not built, so they have no commit.

## Where the transaction lives

| option | why not |
| --- | --- |
| several clients on one branch | Calls are numbered by one client, and undoing, the budget over shards, yielding and mirroring all rest on that. It is a rewrite of both halves of the protocol. |
| the creator's process forwards | A database process would need a port and a certificate to serve on. |
| one handle, in single requests | Any worker's request renews the one lease, so a dead creator is never noticed. The node cannot tell whose trust a `Release` must wait out. And a call that is given up by closing its connection may be granted unseen. |
| **a session for each member** | It has a lease and a promise for each already. The stream does each command once, and answers a cancellation. |

## Rule 17.6 for every worker

The argument is at the top of `internal/node/gateway/shared.go`. Three parts of it were not in the first sketch.

- **One worker's grant must be safe for as long as the others were promised.** Worker A trusts until T, and worker B is then granted a lock at an owner whose lease ends before T. The gateway holds a grant back for its own caller's promises already. So all promises go through the creator's session, and that rule covers the team.
- **A member needs trust before the first lock.** An ordinary transaction without locks has a nil `Err`. A worker cannot know that it has none, since another may just have taken one.
- **A rollback frees workers' locks too.** We weighed three rules. To let it pass breaks 17.6 for a worker that is paused in the middle of a failed statement. To refuse it leaves the creator waiting for a dead worker's lease, with `ErrInvalid`.
  So it ends just the workers that have asked for locks since the savepoint, and waits them out. The node cannot wait inside the command, for the creator's later commands would pass it. It answers `UNAVAILABLE` after the wait, and the Go client sends the rollback again, and holds its later calls back.

A worker could leave by itself as soon as it hears of the end, which would cut the creator's wait from 0.3 s to a round trip. That would break what its `HeldUntil` has promised, and take a victim's time to undo. It does not.

Two faults were found by reading it again. A creator's `Validate` before the first lock promised 0.66 s, which then held back the first grant, so every member's promise now has a grant's bound.
And under a lease of an hour, a member whose node had died stayed in doubt for that hour. A refused connection now ends the transaction after 1.5 s. A node that is only silent is still waited for, for the member's lease.

## How the client speaks

| option | a small program's binary | |
| --- | --- | --- |
| before | 11.76 MB | |
| **gRPC on one HTTP/2 stream, in 260 lines, with `hpack`** | 12.07 MB | no change to the node's ports |
| the same, and `net/http` linked | 13.61 MB | `TestImportsPointOneWay` forbids it |

The client cannot link the public API's generated messages either. A program that has its own copy of `locks.proto` would panic when both were registered.
So `proto/rowlock/remote` repeats the fields that it uses, and a test compares the two.

## What it costs

`go test -run xxx -bench Shared -count 3 ./clustertest`, with three nodes and all clients on two cores of a busy machine. These are the ranges of three runs, for each call.

| | direct | shared |
| --- | --- | --- |
| one worker, one key | 190 to 221 µs | 536 to 574 µs |
| four workers, one key | 57 to 68 µs | 149 to 187 µs |
| four workers, 1,000 keys | 93 to 99 µs | 260 to 294 µs |
| begin, join, lock, leave and release | | 1.6 to 1.7 ms |

So four workers lock 3.4 to 3.8 million keys a second there. The floor is twice the direct time, for two hops. The rest is the HTTP/2 server's hand-overs between goroutines.

## How it was checked

`TestNoMemberTrustsARivalsLock` runs a creator and three workers as processes, which print how far they trust. It pauses, kills and cuts off a worker and the creator, and pauses, kills and stops the node.
In `lab/traffic` a team is recorded as one transaction, which counts on its locks while any worker does. Four times in five its creator releases, closes or loses its connections behind the workers' backs.
With the wait taken out of the node, the test failed in all five of its cases about workers, and `rowlock-lab chaos audit --api` broke exclusion within its first second.
The simulator has no gateway, so it draws no shared transactions.
