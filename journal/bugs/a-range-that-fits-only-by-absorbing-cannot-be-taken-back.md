# A failed call keeps its range if that fitted only by absorbing other locks

Ids: none (found later). State: open.

**How it showed.** It is what remains of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). A transaction is within two entries of the bound of rule 9, which usually means that it has a coarsened range and a full budget of keys beside it. It asks for a range over some of those keys, and the call fails while its grant is on the way. The range stays until `Release` or a rollback.

**Cause.** A range can be taken back because it absorbs nothing until its call has returned. Here the range and the keys together would pass the bound, so it absorbs them at once and is final (`putOffAbsorbing` in `locktable/revocable.go`). To free it then would free those keys.

**Fix.** Keeping both was tried, and the simulator rightly found the bound passed. The absorbed locks could be set aside with the grant, and restored if it is revoked. They would have to follow rollbacks and moves, and still count against concurrent calls, or restoring them would pass the bound. That was not reached. The simulator has no excuse for this case, so a new seed may find it.

**Cost.** None yet.

**Test.** `TestARangeThatFitsOnlyByAbsorbingCanBeRevoked` in `internal/core/locktable/revocable_test.go`.
