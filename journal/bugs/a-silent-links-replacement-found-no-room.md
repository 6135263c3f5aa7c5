# A link that had died without a word kept the room that its replacement needed

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A fleet had over half of a node's room for links, and another caller took the rest. The fleet's links then died silently, and not one could be replaced until the old ones had been unused for 2 s, which is longer than a lease.

**Cause.** Room was kept only for links that the node had seen close. A replacement needed room of its own before the owner learned whose it was.

**Fix.** The front end reads the client's token and generation from the first message. A link of the same caller and token with a lower generation is closed, and the new one takes its room.

**Cost.** The first message of a link is decoded twice.

**Test.** `TestALinkThatReplacesASilentOneTakesItsRoom` in `internal/node/callers/pool_test.go`.
