# A member that is back from a silence is passed over in cycles that close afterwards

Ids: none (found later). State: open.

**How it showed.** A client with a lease of 30 s was paused for 1.7 s, and a sweep passed its waiting call over. A stronger transaction closed a new cycle with that call 0.1 s after the client was back, and was aborted. The weaker could have been told, so that breaks rule 14.

**Cause.** [Sweeps go on passing it over for 0.8 s](a-member-that-came-back-went-on-being-passed-over.md), in case the verdict in its place has been lost (`outranks` in `owner/rollcall.go`). The cycle that stood during its silence needs that, or it would stand for over 2 s. But the mark is on the transaction, and so covers every cycle. A new one could wait until the protection has ended, and still be broken in time.

**Fix.** Not reached. The test passes without `outranks`, but the older cycle needs it. A sweep would have to tell a cycle whose edges all stood during the silence from a later one.

**Cost.** None.

**Test.** `TestAMemberThatIsBackIsTheVictimOfACycleThatClosesAfterwards` in `lab/sim/world/longlease_test.go`.
