# Placing shards: by count until load says otherwise

- **Problem.** Shards must start evenly spread and part when they are busy, without moving for ever, and at no cost that is the square of the nodes.
- **Options.** Every node hashes shards over the members; nodes race to claim shards; or one controller decides.
- **Choice.** A controller, which places by count until load is high and clearly uneven.
- **Deciding number.** None decided it. Deciding for 1,000 nodes and 1,024 shards takes 0.44 ms when nothing needs to move.
- **Status.** The rules of balance stand. How the controller is chosen is replaced by [leases-from-memory](leases-from-memory.md).

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

Shards must start evenly spread, follow capacity, and part when they are busy, without moving for ever: each move is a short freeze. And nothing may
cost the square of the nodes.

## Who decides

| option | failover | a node joins | knows load |
| --- | --- | --- | --- |
| every node hashes shards over the members | no decider to lose | all N nodes hear of it: N² to form | no |
| nodes race to claim orphans | N writes for each shard | N² to form | no |
| one controller, on any node | as fast, if a new one knows the leases' ages (see node-leases.md) | one reader hears of it | yes |

Only the controller was built. Its job is a key that rides on the renewals, and goes to the first coordinator to renew once it is 1.2 s old (to any node after 1.6 s). It reads all members four times a second,
more often while one is late. Other nodes follow only the map. Forming still sends every shard's record to every node: shards × nodes events, once.

## The rules (`internal/cluster/balance`)

- A new shard goes to the node with the fewest for its capacity, counted *before* it is added. Counting after would give a node of capacity 4 three shards while small nodes
  had none. Ties go to the larger node, so the low shards, where the first tables live, start apart and on the large nodes.
- Nothing is placed until the expected nodes have joined, so a new cluster makes no moves.
- Nothing is evened out while a node is late or has just restarted. Its orphans will fill the emptiest node anyway, so a crash and restart moves no other shard.
- Load is each shard's calls a second, smoothed over 5 s. A shard moves for it only off a node with 2,000 calls a second or more, only if the busier of the two nodes gains
  a quarter or the receiver ends with under 60% of the giver's load, and only 10 s after the last move. A move for count may not make load less even. So no move raises the peak, and they end; a property test checks both.
- The rule of a quarter at first stood alone, and every test had at most two busy shards on a node. With four or more equal ones no single move gains more than a quarter: in the model, eight shards
  of 3,000 calls a second stayed on one node for ever while seven idled. Dropping the margin altogether would move shards on noise, so the 60% rule was added; the eight now end on eight nodes.
- An operator can name the coordinators (`--coordinator`) and keep shards off any node (`--capacity 0`). On one-core machines a founder that was also an owner had fallen behind and lost its lease.

## Figures

- Two busy shards that start on one node of three, 3,200 calls a second (`-bench Skew`): two moves, the last after 10.7 s, and none in the 50 s that followed.
- A model of 200 nodes, 8 of capacity 4, with 64 tables at Zipf 0.8 and the busiest on the small nodes: after 16 moves every shard above 2,000 calls a second is on a large node.
- Deciding for 1,000 nodes and 1,024 shards takes 0.44 ms when nothing needs to move.

Load is calls, not keys or CPU, so a settlement's calls of 1,000 keys weigh too little.
