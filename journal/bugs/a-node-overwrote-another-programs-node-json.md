# A node overwrote another program's `node.json` in its data folder

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A node whose `--dir` held some other `node.json` started as if the folder were empty, and replaced the file when it joined.

**Cause.** JSON without rowlock's fields decoded as an empty checkpoint, and anything that is no JSON counted as damaged.

**Fix.** A node refuses to start beside JSON that is whole and not its own. Anything else cannot be told from a damaged file, which must not keep a node from starting, so it is first copied to `node.json.damaged-` and a checksum. If the copy fails, the log says so and the node goes on.

**Cost.** Those copies stay until an operator deletes them.

**Test.** The table of refused command lines in `cmd/rowlock/up_test.go`, and `TestADamagedFolderCountsAsEmpty` in `internal/node/heal_test.go`.
