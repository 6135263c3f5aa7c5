# A thousand TLS clients that start at once

- **Problem.** When 1,000 clients connected to one-core owners together, [97% of the transactions never finished](earlier-runs-at-scale.md#200-one-core-machines).
- **Options.** Have clients dial less; have the node give handshakes less of its time; or have it skip those whose clients have gone.
- **Choice.** The first two. A client dials once a second while its handshake queues, and on one core handshakes rest for as long as they work.
- **Deciding number.** On a third of a core, 30% of the transactions of clients that were already connected were refused. Now none are, at a p99 of 26 to 36 ms.
- **Status.** It stands, and [dial-storms](dial-storms.md) adds to it. On separate machines [it is not enough](runs-at-scale.md#1000-tls-clients) for an owner with a seventh of a core.

*The code of what lost.* 1f9e42e has the client's change alone, and its parent has neither. Skipping was not built.

## The cause

A client that has no connection dials every 80 ms, and lets the attempts overlap, because TCP takes a second to repeat a lost SYN. That is harmless while attempts are lost or refused.
But each one that *reaches* a node costs it a handshake. Once the queue was longer than 80 ms, a thousand clients offered 12,500 handshakes a second to a core that can do about 1,000.
An attempt was given up after 3 s, so in the end the node shook hands only with clients that had gone. We had supposed that the thousand handshakes themselves were too much. They take about a second.

## Figures

One owner on one core, on loopback. A thousand clients in four processes begin together, with 2,000 transactions a second in all. Four bystanders are connected already, and make 1,000 a second with `Validate`.
To stand for a slow machine, two spinning processes shared the owner's core. Every run is listed.

| | the core | the thousand: failed, and p99 | bystanders: failed, and p99 |
| --- | --- | --- | --- |
| before | whole | 0.3%, 3.7 s | not run |
| | a third | **30%** | **30%** |
| clients dial once a second | whole | none, 0.9 and 1.2 s | none, 85 ms (one run had none) |
| | a third | none, 1.7 and 2.4 s | none, 114 ms; and **31%** |
| and handshakes rest (**kept**) | whole | none, 1.3 s | none, 6.6 ms |
| | a third | none, 2.0 and 2.0 s | none, 26 and 36 ms |

**Dialling less was not enough**, though we had expected it to be. Handshakes take turns "on a quarter of the cores", and with one core that was all of it. Each hands its turn straight to the next,
and Go's scheduler runs such a chain ahead of a thread that has just come back from a system call. So links went unread for a tenth of a second at a time, which the owner took for an overload.

## What was left as it was

- **A client that may still hold locks at a node dials every 80 ms**, as before. A connection that a proxy has accepted may lead nowhere, and a second's patience would cost the lease. Few clients hold locks at one node at one moment.
- **The node still answers an attempt that has been given up.** There is now at most one for each client and each second of queue, and they stand behind the useful ones. Skipping them needs a system call that only Linux has.
- **Sessions are not resumed.** That would make a second handshake cheaper, but not the first, and every connection must face the present certificates.
