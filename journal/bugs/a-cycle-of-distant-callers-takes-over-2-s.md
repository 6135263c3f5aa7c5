# A cycle of distant or busy callers of the public API takes over 2 s

Ids: none (found later). State: open.

**Found by** a tester of the running system. [The fix for cancelled calls](a-victim-of-a-call-that-its-caller-has-cancelled.md) has caused it.

**How it shows.** Two healthy callers in HTTP/2 deadlock across two shards. With a round trip of 400 ms the victim hears after 2.6 s, against rule 12. Before that fix it took one round trip. Event loops that are busy in slices of 400 ms have the same effect.

**Cause.** A confirmation waits for two pings at one member after another, and first for the ping that is out already.

**What was tried.** A confirmation used to wait for two such earlier pings, and now waits for one. With a round trip of 300 ms the victim hears after 1.8 s, where it took 2.1 to 2.35 s. A fix would have to ask all members at once, as a roll call does. That has not been tried.

**Test.** `TestACycleOfTwoDistantCallersEndsInTime` in `internal/node/gateway/yield_test.go`.
