# The public API: two times, not one

- **Problem.** A caller in another language holds locks through a node that can die, and must know by its own clock how long to trust them.
- **Options.** A transaction that lasts as long as a stream; one lease; a victim that keeps its locks for its caller's lease; renewals passed through to the owners; or two times.
- **Choice.** Two times: a lease after which the node releases, and a shorter trust for which the caller may rely on its locks.
- **Deciding number.** Without any one of its five rules, a rival held a key that the caller still trusted, for 195 ms to 58 s. With all of them, never.
- **Status.** It stands. Its quotas are replaced by [callers](callers.md), and [typescript-client](typescript-client.md) amends it.

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

A caller in another language holds locks through a node, which is one more thing that can die or pause.
The caller must know on its own clock how long to trust its locks. A dead caller's cycle must still end in 2 s, and a
victim must know before others get its locks, even if the answer that says so never arrives.

## Options

| design | why not |
| --- | --- |
| A transaction lasts as long as a stream | A paused caller keeps its stream open. And curl cannot drive one. |
| One lease, as in etcd: "yours for 1.5 s from each renewal" | The node may itself have less than that from the owner, and a victim's locks go after 0.9 s. |
| Hold a victim's locks until its caller's lease ends | Safe, but adds up to 1.5 s to a deadlock, and an hour if the caller asked for an hour. |
| Pass the caller's renewals through to the owners | No leases in series, but a link for each caller and owner, and callers that track each shard. |
| **A lease for reaping, and a shorter trust for relying** | Callers must track one more number. |

Only the last was built. The **lease** (1.5 s) says when the node gives up on a silent caller. The **trust** (at most
0.88 s) says how long the caller may rely on its locks, counted from when it sent the request. A lapse of trust is
not fatal, so a second's outage still loses nothing. Because trust is shorter than the 0.9 s for which any aborted
transaction keeps its locks, no abort needs to reach the caller in time.
Both have since become 80 ms shorter, because at a busy owner a victim's release took 148 ms, and so passed the second of rule 15.

## Every rule is needed

Each was taken out in turn, and `go test ./internal/node/gateway` run. The figure is how long a rival held the key while
the caller still trusted it.

| without | overlap |
| --- | --- |
| the cap of the node's own trust (with a 60 s lease) | 58 s |
| the cap of 0.9 s, for a victim that is not told | 504 ms |
| the cap of the caller's lease (500 ms) | 373 ms |
| holding back a grant until earlier promises cover it | 195 ms |
| waiting for promises to end when the node stops | 865 ms |

The fourth is easy to miss. A renewal promises 0.88 s for what is held. Then a grant arrives from another owner, on a
lease with 0.5 s left. The caller could take the smaller, but replies overtake each other, and every language would
have to get that right. So the node holds the grant back until that lease is renewed, and callers just take the latest instant.

With all rules, in one run with Node's stock gRPC client on a heavily loaded VM:

| fault | a rival had the key after | which was after the caller's trust by |
| --- | --- | --- |
| caller paused | 1.46 s | 663 ms |
| caller killed or paused, on a cycle | 0.93 and 0.98 s | |
| its node killed, paused | 1.43 and 1.44 s | 693 and 766 ms |
| its node stopped in good order | | 34 ms |

## Two more traps

- **Unary requests have no order.** Only `Begin` makes a handle, so a late `Lock` after `Release` finds nothing. But a
  repeated `RollbackTo` would free locks taken since the first, silently. Rollbacks are therefore numbered, and calls for
  locks name the latest. A new handle after each rollback fails when that very reply is lost.
- **Waiting calls starve their own cure.** With Go's default of 250 streams a connection, 400 waiting calls kept the
  `Release` that would free them from being sent, until the test gave up after 10 s. Streams are now all but unlimited, and
  memory quotas bound them, with separate room for renewals. Filling the quota of transactions then showed that those already
  open could not take another lock, so newcomers are now refused first. Those quotas have since become part of [one rule for all callers](callers.md).

## What it costs

    go test ./internal/node/gateway -run xxx -bench Transaction

Three keys locked and released, 256 callers, everything on 4 cores of a VM at a load of 85: three runs, good only for their ratios.

| caller | nodes' CPU a transaction, µs |
| --- | --- |
| Go client | 17 to 19 |
| HTTP/1 and JSON | 615 to 660 |
| gRPC, one connection | 879 to 932 |

That is 35 to 50 times more, for three unbatched HTTP requests and the client's work; a profile is spread over `net/http`,
connect and the allocator. We had expected gRPC to beat JSON. The API is for reach: a caller with the customer's 40,000 a
second needs many nodes as gateways, or the Go client. A streaming method that batches would be the next step.

An open transaction with one lock took 2.4 KB of heap, the owner's share included, and is charged 2.5 KiB.
A waiting call took 22 KB of resident memory, and is charged 35 KiB.
