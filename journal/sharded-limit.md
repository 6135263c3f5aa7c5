# The exact limit of a sharded table

- **Problem.** The exact limit of a sharded table caps a sum that no owner knows, and the client counted some keys twice.
- **Options.** Leave out the keys that another call names; keep the set of keys in the client; allow one call at a time; or guess high, and count only when the guess is refused.
- **Choice.** The last.
- **Deciding number.** The simulator failed on 154 of 3,000 seeds before, and on none of 20,000 after.
- **Status.** It stands.

*The code of what lost.* The code that counted twice is in 947a557. The other options were not built.

## The problem

Rule 9 caps the sum over all shards, which no owner knows, and rule 3 lets calls run at once. The client kept room for every key of every
call that was out, so a key that two calls named counted twice. So did a held key that a waiting call was upgrading, and a call that was about to be refused
took room from one that fitted. Each gave `ErrLimit` to a call that rules 1 and 9 grant. It was known and documented, and three checkers excused it.
With the excuse taken out, the simulator fails on 154 of its first 3,000 seeds.

| option | why not, or why |
| --- | --- |
| Leave out of a call's room the keys that another call names | If that call is withdrawn, nobody has room for them. On paper three calls pass the limit. Not built. |
| The client keeps the set of keys | A map entry for every key on the common path, and after a withdrawal on a broken connection it cannot know what was granted. Not built. |
| One call at a time in a sharded table | A call would wait behind another's wait for a lock, against rule 3. Not built. |
| **Guess high, and take a census only if the guess is refused** | Nothing changes away from the limit. Near it, a call pays a round trip to each shard that it or an earlier call still names. |

The census asks each owner for two figures in one step, the entries held and the named keys not held, so a grant that races it cannot change their sum.
Calls are admitted in the order in which they began, and the last one admitted has counted all before it. `internal/core/holder/census.go` has the rest.

**Result.** No violation in 20,000 seeds, with an oracle that counts each key once, ignores refused calls, and no longer allows a sharded table two keys of slack.

**What was wrong before.** The earlier fix for `LockAvailable` (904ae7a) cured one symptom. The cause was that the client asked an owner only about one call's own keys.
