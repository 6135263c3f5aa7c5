# A full start waits for keepers that it should have forgotten

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** A keeper restarted with its folder at another address. The next full start waited for the old address, and the advised `give-up NAME` failed as ambiguous. After `recover --stopped`, the next full start waited for the same nodes again.

**Cause.** Absent keepers are listed by address alone, and an unforced recovery leaves that list as it is. Both came with [the fix for keepers that had left](copies-do-not-wait-for-a-keeper-that-had-left.md).

**Attempts.** None yet.

**Test.** None yet.
