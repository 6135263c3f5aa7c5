# Fewer frames: one release for a node, and no waiting for a ride

- **Problem.** A transaction in two tables cost eight frames, and twelve with `Validate`. Between machines, packets are what fills a node.
- **Options.** Send one `RELEASE` or `CHECK` to a node for all its shards, and answer it in one frame; or also keep a release's answer back for up to 4 ms, to ride in the next reply.
- **Choice.** One frame for a node. Answers do not wait.
- **Deciding number.** `uniform` on four one-core owners: 224, 212 and 222 thousand a second when answers go at once, and 209, 191 and 198 when they wait.
- **Status.** Committing within `HeldUntil` stands. The shared frames went with [the second core](the-third-core.md). They saved little when there were as many nodes as shards.

*The code of what lost.* Answers that wait are in 2072ea6.

## What a transaction costs

Counted in the client, on loopback, with four nodes unless it says otherwise. Packets are TCP's own count, both ways. Before, there was a frame each way for each lock call, each shard's release and each shard's check.

| | frames before | frames | packets |
| --- | --- | --- | --- |
| `uniform` | 7.9 | 7.4 | 1.9 |
| with `--validate` | 11.8 | 10.9 | 2.5 |
| on one node | 7.9 | 5.9; 5.1 with answers that wait | 0.7 with those |
| `day`, 200 clients, 20,000 a second | 7.9 | 7.6 | 8.2 |
| with `--validate` | 11.8 | 11.1 | 11.4 |
| the release alone, on sharded tables | about 29 | 7.2 | |

Frames for one node already shared a write, so this saves encoding and not packets. On thin links every frame is a packet, and there is seldom another to ride with.

**A wrong guess:** that `PROGRESS` had made `uniform` slower. It sends none. `day` sends 0.005 for a transaction, and `hot` 0.095, with 0.048 of `QUEUED`: a fiftieth of its frames.

## Answers that wait

2072ea6 has them, at an owner with no time to spare. In the simulator, where a frame has a fixed cost, four clients then completed 1.16 of what that owner could before. Real processes did not follow.
A caller waits for its `Release`, so in a closed loop the wait is taken from the load: 200 clients fell from 130,000 a second to 82,000. Waiting only if the client had other transactions at the node cured most of that, but not the loss above.
With 200 clients in an open loop they completed 71, 37 and 61 thousand a second, against 66, 58 and 51 without.

## Committing within `HeldUntil`

    rowlock bench hot --round-trip 1ms --callers 128 --validate [--trust-lease 100ms]

On 12 cores of a busy machine, three rounds in turn.

| transactions a second | `Validate` | `HeldUntil` |
| --- | --- | --- |
| `uniform` | 192,000, 213,000, 197,000 | 238,000, 256,000, 261,000 |
| `hot`, with round trips of 1 to 2 ms | 939, 924, 968 | 1,351, 1,318, 1,373 |

A hot key is held for one round trip less, of about three. [The guide](../docs/client.md#committing-safely) says when that is safe.
