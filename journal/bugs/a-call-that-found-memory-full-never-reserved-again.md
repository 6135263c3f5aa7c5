# A call that found lock memory full never reserved its keys again, and starved

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The simulator found it, once it drew endless transactions of two statements. In seed 8000007851 a `LockTable` on a whole table still waited after 30 s, while thousands of those passed it.

**Cause.** A call that waits for a range, or for something long, reserves only a little. When that wait ends it needs memory to reserve the rest, and does without if there is none.
It tried again only if its need or its scope changed. Reserving nothing, it held up nobody, and no pass was counted against it.

**Fix.** Such a call tries again each time that it is looked at, which is whenever the holder in its way lets go.

**Cost.** None was measured. While memory stays full the call still reserves nothing.

**Test.** `TestACallThatHadNoMemoryToReserveDoesSoOnceThereIsSome` in `internal/core/locktable/memory_test.go`.
