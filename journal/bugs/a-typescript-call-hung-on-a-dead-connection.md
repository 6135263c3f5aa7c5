# A TypeScript call hung on a dead connection while its locks were kept alive

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The packets of one connection were dropped, as a firewall does that has lost its entry. A `lock` never returned, and its transaction was renewed all the while, so rivals waited too. A model-run check of the running system found it.

**Cause.** Only KeepAlives moved to a new connection. Nothing watched the old one any more.

**Fix.** All requests move. Those that were out are repeated, except calls for locks: a copy that still waited in the node could take what its caller never hears of. They stay on the old connection, which is asked for signs of life, and fail with `unavailable` once it has been silent for a further 3.3 s. A connection without transactions is replaced when a `Begin` goes unanswered.

**Cost.** A call for locks on a connection that is silent for about 4 s, while a new one works, fails even if the old one would have come back.

**Test.** `TestATypeScriptCallEndsWhenItsConnectionDiesWithoutAWord`, `TestATypeScriptCallCarriesOnIfItsConnectionWasOnlySlow` and `TestTypeScriptReplacesADeadConnectionThatHasNoTransactions` in `internal/node/gateway/typescript_test.go`.
