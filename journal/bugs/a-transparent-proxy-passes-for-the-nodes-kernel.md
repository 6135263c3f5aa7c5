# A client takes a transparent proxy for the node's kernel, and does not replace a dead connection in time

Ids: none (found later). State: open.

**How it showed.** A proxy showed the node the client's own address and port. Its connection then died without a word, though a new one would have worked at once. The client made none until its lease had ended, so its transaction was aborted, against rule 17. With a lease of a minute, its next call had no answer after 20 s.

**Cause.** [The fix for the storm of dials](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) brought this. The client believes TCP's acknowledgements if the node sees the connection come from the client's own address and port. Such a proxy meets that test, and acknowledges what it never passes on.

**Fix.** Only for longer leases. The acknowledgements are now believed for no longer than the default lease, after which the client dials at the pace that it keeps when no lease is at stake. Under the default lease that is too late. One earlier dial for each silence would mend it, but every client of a paused owner would make that dial too, and whether the owner bears that on a thin path has not been measured. The fix for the storm stays, since the storm needed no proxy at all.

**Cost.** A client with a longer lease dials an owner that has been paused for over 1.5 s, as one with the default lease does.

**Test.** `TestASilentBreakBehindATransparentProxyLosesNothing` in `dial_linux_test.go` shows what is open, and `TestAClientWithALongLeaseReplacesADeadConnectionThatSeemsSound` what is fixed.
