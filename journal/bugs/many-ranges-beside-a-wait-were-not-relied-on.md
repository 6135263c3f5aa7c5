# Beside a waiting call, hundreds of ranges gave a false ErrLimit, or a request that was too long

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** One call of a transaction waited, while it took 600 shared ranges in another table. A call for keys inside those ranges, which cost nothing, failed with `ErrLimit`.
With 256 ranges, keys of 100 bytes and an attached transaction, a request had 17,774 bytes. A node takes 17,408, and closes the connection of one that is longer. The simulator does not, and only showed the length.

**Cause.** A refusal [names the calls above the floor](a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) that could change it, and the repeat listed those that had returned.
The owner looked at only the latest 256 ranges, and always the same ones. Nothing bounded the list, and an attached transaction's numbers take six bytes each.

**Fix.** The client sends the whole span between two open calls, so one waiting call makes one span. The owner's 256 looks skip what is in a span, and it names the last range that it looks at, so each round gets further.

**Cost.** None.

**Test.** `TestRangesAbsorbKeysBesideAWaitHoweverManyTheyAre` in `lab/sim/world`.

**A second fix.** A call whose spans would not fit its requests still got a false `ErrLimit`. That took dozens of open calls, each followed by a range that the call needed.
The cause was that the owner forgot the spans with each request, though a call that has returned stays so. Its records now remember that. A request brings only the spans that the latest refusal asked for, 16 at most, and the client's test of its length has gone.
Such a call takes a round trip for each 16 waits, once, and again after a move. `TestRangesAbsorbKeysThoughAWaitComesBeforeEach` shows it.
