# A client renews at its standbys too

- **Problem.** Under [the rule for silent clients](silent-clients.md), a promoted standby gave each client 0.75 s to come. That [aborted healthy settlements](bugs/the-rule-for-silent-clients-aborts-too-many.md) whose clients were far from it.
- **Options.** Give more time. Have the owner tell its standby of silences. Or have the client keep a session with the standby.
- **Choice.** A client with a mirrored branch renews at that shard's standby. A promoted standby goes by what it has heard itself.
- **Deciding number.** At 300 ms from the standby, on real processes, 8 of 8 settlements were aborted before, and none after.
- **Status.** It stands. [A silence and a failover in turn](bugs/some-cycles-escape-the-rule-for-silent-clients.md) can still pass 2 s.

*The code of what lost.* The fixed time is `unknownSilence` in `owner/silence.go`, and still serves for a client that the standby has never heard. The others were only weighed.

## The options

| option | why not |
| --- | --- |
| The silence begins anew at the promotion. | A client that dies with its owner keeps a cycle standing for 2.4 s, which is what the rule was made to end. |
| As much time as the 2 s leave, which is about 1.1 s. | To connect to some node, look the shard up, connect again and resume takes about eight round trips. So that helps only up to about 200 ms. |
| The owner streams each client's silence. | It says who had already failed. It cannot tell a client that dies with the owner from one that is on its way. |
| The client renews at the standby. | Chosen. The standby knows who is alive, and its announcement and the `RESUME` take one round trip. |

## The rule

The owner's route for a shard names its standby's address. The client reaches that node as it does an owner, for as long as it has a branch there that has been copied.

At a promotion, a client is silent 1.5 s after the standby last heard it, but no sooner than 0.4 s and a round trip after the shard opens (five if it has no session), and no later than 1 s after.
The upper bound lets a client use its whole second of pause just then. Together with a failover of 0.8 s, it also ends a cycle in time if the client dies just then.
A node remembers the clients of its last 4,096 closed sessions at least, so a break or a reset does not make it forget.

A seed can be another name for the standby, and a second session would fence the first. So a link notes its node's own address, and the client renews over that link if it has one.

[A warning from the owner](warning-the-standby.md) now takes that lower bound away.

## What it costs

A client with mirrored transactions has one more connection for each standby that it would not use anyway, and renews there as often as at an owner. A change of standby is announced to the owner's clients. None of this was timed.

The clients that a node keeps for callers of the public API do not renew at standbys. At first they did, and a later `Begin` was then refused for links that its caller had not paid for.
They have at least 0.4 s from the promotion, as before, which is too little if their node is over about 100 ms from the standby and near the owner.

## Wrong guesses

- That the distance to the owner says something of the distance to its standby. A standby is placed in another zone on purpose.
- That exact knowledge of the silence would also end every cycle in 2 s. It cannot, if the owner fails just before the silence is over.
