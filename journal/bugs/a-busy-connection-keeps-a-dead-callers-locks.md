# A busy connection on which nothing new begins keeps a dead caller's locks

Ids: none (found later). State: open.

**How it showed.** A caller fell silent on a connection that it shared with others, as behind a proxy. Their requests always had one waiting for a turn, and none of them began a transaction. Its locks outlasted its lease, for as long as that went on, up to 5 minutes.

**Cause.** [The fix](a-callers-own-burst-cost-it-its-locks.md) that keeps a live caller's locks does not count such time as silence, since a `KeepAlive` may lie unread. Only a request of a new transaction proves that none does.

**Fix.** Connections that carry new transactions are mended. For the rest, a `KeepAlive` could echo a time from the node's last answer, which would prove the same. That needs a new field, and was not tried. Nor was it tried to note how many bytes the socket holds when the lease ends, and to end the excuse once those have been handled. That proves nothing while the socket is full, and has to count through TLS.

**Why the first fix stays.** Both bugs are rare, and neither lets a key be held twice.

- The old one needs a live caller whose connection is a whole lease behind: 20,000 requests at once did that on one flooded core, and 4,000 did not. Another caller can bring it about. It aborts every transaction that is renewed on that connection, a settlement of hours too, and does so again with each burst. Nobody can step in.
- This one needs an abandoned transaction, and a connection that has requests waiting for half of the time or more, and that no newer transaction is used there. A proxy with short transactions on it does not meet the last. A caller with a connection of its own meets it only for twice as long as it takes to handle what it had sent, which was 45 s for that burst. What is left is a connection with only long transactions on it, one of which is forgotten. Those who want its keys wait, and `rowlock kill` ends that. A deadlock's victim is not released by this timer, so cycles are broken as before. A hostile caller gains nothing, since it may hold a lock for ever anyway.

For those who wait, 5 minutes are worse than one abort. But the old bug let one caller cost another its locks, and this one takes a caller's own neglect as well as the load, so the old one is judged the worse. The limit was 30 s at first, which that burst outlasted. Five minutes is a margin, and not a measured need.

**Cost.** None yet.

**Test.** `TestADeadCallerLosesItsLocksThoughNobodyBeginsOnItsBusyConnection` in `internal/node/gateway/callers_test.go`.
