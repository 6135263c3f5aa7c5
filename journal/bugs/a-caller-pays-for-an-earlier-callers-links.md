# A caller of the public API pays for links that an earlier caller opened

Ids: none (found later). State: open.

**How it showed.** The smallest node serves twenty callers of one table under TLS. After thirteen others had used every owner and released their transactions, it refused one of those twenty.

**Cause.** A new caller is given any idle client, with the links that it has, and a client drops none until it has been idle for 10 s. So where clients pass from caller to caller, each comes to have a link to every owner that any of them used.

**Fix.** Not tried. An idle client could be closed and made anew when it changes hands, at the price of a dial in that `Begin`, or its unused links could be closed.

**Cost.** None.

**Test.** `TestACallerDoesNotPayForTheOwnersThatAnEarlierCallerUsed` in `internal/node/gateway/callers_test.go`.
