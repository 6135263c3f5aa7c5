# Showing jams and yields

- **Problem.** `status` said ready through a jam of 83 s. But any burst closes a table's gate, and that must alarm nobody.
- **Options.** Call a table jammed by the gate's own rule, by the wait of the oldest call outside, or by how long the gate has stayed closed.
- **Choice.** The last: calls outside for a second, without a break. The alert fires when there has been some jam for a minute.
- **Deciding number.** With `deep` from 1,000 callers, the oldest call outside had waited only 110 ms when the gate had been closed for 3 s.
- **Status.** It stands.

*The code of what lost.* The other options were not built, so they have no commit.

Only the choice was built. The gate's own rule (too many holders in a deep wait) was passed over because the gate exists to keep it false.

Asked about ten times a second for 10 s, on three nodes that shared four cores with the load, `status` showed a jam in 0 of 88 answers during `night` at 20,000 a second,
and in 64 of 72 during `deep` from 1,000 callers, whose first second cannot count. That is one run of each.

## Wrong guesses

- The first test of a jam had 1,000 callers take two keys in order. Over 900 waited, and the gate never stayed closed. That is a queue for hot keys, which moves as fast as it can,
  and `RowlockSlowWaits` is its alert. `skewed` from 5,000 callers is the same: 4,700 waiting, and none outside.
- The first alert was on one jam of 30 s. After 8 s of overload from 3,000 callers, the console showed five of eight tables jammed, and only two of those since the start.
  A jam moves between tables, so the alert now adds them up.

## Whose word

An owner knows who held whom up. It cannot know what the one that yielded was waiting for in another shard, or how many transactions wait inside a client.
Both are shown as the client's word, and the count only breaks ties between roots, so that a client cannot put an innocent transaction at the top of `rowlock waits`.
An owner believes one `YIELD` for each `WANTED` that it sent.

A client reports that count whenever it has changed by a sixteenth. Repeating `WATCH` would have needed no new message, but a `WATCH` that crosses the obstacle's release
earns a second turn at the pace of return.

A jam leaves `ready` in `status --json` alone. Scripts wait for that between two restarts, and a load balancer that drops a jammed node cures nothing.
