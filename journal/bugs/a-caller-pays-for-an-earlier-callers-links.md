# A caller of the public API pays for links that an earlier caller opened

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** The smallest node serves twenty callers of one table under TLS. After thirteen others had used every owner and released their transactions, it refused one of those twenty. A model-run review of the fix that charges for links found it.

**Cause.** A new caller is given any idle client, with the links that it has, and a client dropped none until it had been idle for 10 s. So where clients passed from caller to caller, each came to have a link to every owner that any of them used.

**Fix.** A caller still takes over those links, which spares it the dials. But [links that no open transaction needs are closed](callers-that-start-together-are-all-refused.md) before anyone is refused one, whoever opened them.

**Cost.** As in that bug. Unused links are not closed to make room for transactions, or a caller that hoards those could take away the others' links.

**Test.** `TestACallerDoesNotPayForTheOwnersThatAnEarlierCallerUsed` in `internal/node/gateway/callers_test.go`.
