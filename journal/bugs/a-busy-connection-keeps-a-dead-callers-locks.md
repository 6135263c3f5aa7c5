# A busy connection on which nothing new begins keeps a dead caller's locks

Ids: none (found later). State: open.

**How it showed.** A caller fell silent on a connection that it shared with others, as behind a proxy. Their requests always had one waiting for a turn, and none of them began a transaction. Its locks outlasted its lease, for as long as that went on, up to 5 minutes.

**Cause.** [The fix](a-callers-own-burst-cost-it-its-locks.md) that keeps a live caller's locks does not count such time as silence, since a `KeepAlive` may lie unread. Only a request of a new transaction proves that none does.

**Fix.** Connections that carry new transactions are mended. For the rest, a `KeepAlive` could echo a time from the node's last answer, which would prove the same. That needs a new field, and was not tried. The first fix stays, because to abort a live caller for another's flood is worse.

**Cost.** None yet.

**Test.** `TestADeadCallerLosesItsLocksThoughNobodyBeginsOnItsBusyConnection` in `internal/node/gateway/callers_test.go`.
