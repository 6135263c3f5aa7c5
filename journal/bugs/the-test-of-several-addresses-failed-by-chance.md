# The test of a command with several addresses failed by chance

Ids: none (found later). State: fixed.

**Found by** CI.

**How it showed.** About once in a thousand runs, `TestOfSeveralAddressesACommandUsesTheBestThatAnswers` chose the broken address ahead of the unready one.

**Cause.** The test was wrong. Its unready node answered without a body, which no real node does. `net/http` puts the connection of such an answer back in its pool before the caller has the answer.
If that caller is cancelled just then, it closes the connection, and the next request on it fails with "context canceled". Of 8,000 requests that each followed a cancelled one, 63 failed so. With a body, none did.

**Fix.** The stand-in answers as a node does. The cases and what they require are unchanged.

**Cost.** None.

**Test.** The same.
