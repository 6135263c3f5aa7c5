# `rowlock lease 500us` set the default lease without an error

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The command succeeded, and the lease went back to half a second.

**Cause.** The duration was rounded down to milliseconds before it was checked, and 0 means the default.

**Fix.** The command checks the duration as it was given.

**Cost.** None.

**Test.** `TestAMistakeGetsOneClearLine` in `cmd/rowlock/up_test.go`.
