# Who is trusted with what

- **Problem.** A node's ports can free any lock, and what one client sends for deadlock detection reaches others.
- **Options.** A CA for each role, or the role in the certificate's name. A link known by its certificate, or by a token. etcd given the certificates, or its ports relayed.
- **Choice.** The role is the common name, a link's owner is its token, routes are closed unless listed, and the node relays etcd's ports.
- **Deciding number.** None decided it. In 460,000 fuzzed inputs, no forged id, epoch or probe freed a lock.
- **Status.** The roles stand. The quotas of connections, and what was left open, are replaced by [callers](callers.md). [docs/trust.md](../docs/trust.md) has the model as it is now.

*The code of what lost.* The quotas are in 3df8beb. The other options were not built, so they have no commit.

## The problem

A node's ports can free any lock: by a kill, a forged hand-over or a write to etcd. And clients are part of deadlock
detection, so what one sends reaches others.

## The model

| who | can | cannot |
| --- | --- | --- |
| a stranger | use CPU on handshakes | send a request, or run a node out of files |
| a web page | link to the console | send any other request, even with the browser's certificate |
| a client | lock any key, for ever; fill lock memory; lie about its priority; see the ids, labels and keys on its own deadlocks, and the id and label of [whoever blocks it](tracing-waits.md) | release, use or list another's locks; pose as a node |
| an admin | see and end any transaction; drain; change settings | hand over a shard, join, or reach etcd |
| a node | anything | |

A later attack showed that a client can also make others *lose* their locks, by exhausting a node.

So clients are trusted not to get in the way, since one range over a table stops it, and for nothing else. The limits on them are against
accidents. There are no permissions by table, and no revocation but a new CA. An open connection outlives its certificate.

## Choices

**The role is the common name**, because that is the one field by which etcd can admit a peer. Only a node's certificate is valid for a
server, so even `curl`, which knows no roles, does not take a client for a node. One CA for each role would do as well, and triple the work of replacing one.

**A link's owner is its token, not its certificate.** A hundred database nodes may share one certificate, and must not touch each other's
transactions. The certificate is looked at once, in the handshake. A lock pays one stored time and, for a new transaction, one comparison.

**Routes are closed unless listed** (`internal/node/access`). A role given beside each route would be easier to read, and one that was forgotten would be open.

**etcd's ports are relayed.** The plan was to hand etcd the same files. Its source says otherwise: it reads its CAs once, takes any number
of unfinished handshakes, and its TLS listener stops for good at the first failed `accept`, which a flood can cause. So the node ends TLS
itself, and passes nodes' connections to a Unix socket. etcd still *dials* its peers with the bundle that it started with, so a
new bundle restarts each member in turn. That path was there already, for a coordinator that comes back.
Turns 2 s apart were not enough: once, the first member took 6 s to return, the other two then both found all voting, and stopped together. That cost the quorum and a shard. Now each says that it means to stop before it asks the others.

**A full room evicts.** A plain cap on connections gives the node to whoever fills it first. A newcomer takes the place of the oldest idle
connection, which costs that one a redial and no lock. The rooms are shares of the limit on open files. With them made endless,
the flood test under TLS fails: the night's clients cannot connect. Without TLS it passed once all the same, slowly, so it now also counts the node's open files.

**DNS rebinding is refused by the Host header.** `Sec-Fetch-Site` and `Origin` stop other origins, but a rebound page *is* the same origin.
The price is that a plain-HTTP caller who uses an unknown name needs `--http-names`. gRPC and our own commands are exempt, by signs that no page can give.

## What attacking it found

No forged id, epoch or probe freed a lock or aborted anyone, in the tests or in a minute each of `FuzzReceive` (260,000 inputs) and `FuzzProbe` (200,000).
Reading the code found three holes that the fuzzers, which make small inputs, would not have. Each was a failing test first:

| a client sends | before | now |
| --- | --- | --- |
| a probe padded with an unknown protobuf field | the next *client* passed it on, over the size of a request, and lost its link | owners drop a probe larger than an honest one can be |
| 500 waiting calls with padded weights | the heap grew by 9.1 MB, and 0.8 MB were charged | the known fields are copied |
| `LockAvailable` and a rollback, in 500 transactions | 8.2 MB of remembered picks, and 0.3 MB charged | picks are charged |

Protobuf keeps fields that it does not know, so any message that is stored or passed on is as large as its sender likes.

The poller was the expected trouble, since it answers TLS with "try later" in the middle of a record. It needed no change: records cut into
single bytes, and messages cut into records of three, come through.

## Left open

- Without TLS, etcd's own ports have neither the limits on connections nor the check of the Host header.
- Nothing limits the rate of handshakes, so a large enough flood costs CPU. Keep the ports behind a firewall all the same.
- A client's id is 64 bits of its token's hash. Finding a token for any one of 1,000 live clients takes about 2^54 hashes.

## What it costs

    rowlock bench night
    rowlock bench night --tls
    rowlock bench night --consoles 1

These compare a night as it is, with TLS, and with one console open. The last makes the page's requests, and leaves out the browser.
