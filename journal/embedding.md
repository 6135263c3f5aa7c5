# A node inside another program, and how it is installed

- **Problem.** The ledger's lock tables live in its database nodes, but the node was an internal package. A unit test had to start a process. `go get` and `go install` both failed.
- **Options.** For tests: a bare lock server without etcd, or the whole node. For releases: a release tool, or `tar` and `dpkg-deb`.
- **Choice.** The whole node, with three waits taken out of its start. A script of 40 lines.
- **Deciding number.** From nothing to the first grant took 395 ms, and takes 55. The aim was 100.
- **Status.** It stands.

*The code of what lost.* Neither was built. A bare lock server would have had no public API, no `kill` and no settings, and would have been a second way to wire a node.

## The start

The times are from the log of one start. The total is the mean of ten, on a busy machine.

| wait | it took | what ended it |
| --- | --- | --- |
| etcd's only member waited for an election timeout | 120 ms | It campaigns at once. |
| the node's first dial of its own etcd failed, and backed off | 280 ms | A single node dials once its member votes. |
| the controller's first round came before the node's first lease | 100 ms | The first rounds follow more closely. |

A single node also waited a second at its stop for another to take its shards. None can, since it is the only coordinator.

## What `Start` waits for

Only for the ports, unless the node is single. The nodes of a new cluster wait for `init`, so a `Start` that waited for service could never be followed by one.

## Global state

The node's own was small: the collector's settings were already the command's, two handlers of panics wrote to package `log`, and etcd's debug lines went to standard error.
What etcd and gRPC register when they are imported cannot be avoided while etcd is embedded. [The manual](../docs/embedding.md) lists it.

A Prometheus collector that describes no metric cannot be removed from its registry. So ours describes one.

## Several addresses

A command does not try them in turn, since a `kill` or a `recover` that gets no answer may have taken effect. It asks all whether they are ready, and then sends its request to one.
