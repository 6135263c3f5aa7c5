# A failed call keeps its range if that fitted only by absorbing other locks

Ids: none (found later). State: fixed.

**How it showed.** It was a remainder of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). A transaction is within two entries of the bound of rule 9, which usually means that it has a coarsened range and a full budget of keys beside it. It asks for a range over some of those keys, and the call fails while its grant is on the way. The range stays until `Release` or a rollback.

**Cause.** A range can be taken back because it absorbs nothing until its call has returned. Here the range and the keys together would pass the bound, so it absorbed them at once and was final. To free it then would have freed those keys.

**Fix.** Such a range is now revocable like any other. While its call's outcome is open, the owner has both the range and what it will absorb. No design can keep less, since it must be able to end in either state.
To set the absorbed locks aside would keep just as much, only out of the checkers' sight. The two extra endpoints are the call's request, which an owner also keeps, uncounted, for as long as a call waits.
Both outcomes are within the bound, and no caller is told of more entries than that. The owner asks to hear the outcome at once (`keep_at_once`), and the client says it again after a break.

Two checkers had to learn this. The simulator's oracle leaves the ends of a range uncounted only if it overlaps another lock, and only while its call is out or that word is on the way. The lock table's model does so while the grant is revocable.
`lab/check` is unchanged in this.

**Cost.** One field on the link, and one more message after such a call. For about a round trip the owner has two entries beyond the bound for each such call, which rule 9 now says.
A concurrent call is planned against both the range and the keys, so it may coarsen sooner, or get `ErrLimit` in a sharing mode.
Such ranges are admitted to lock memory, and rule 11 has a new limit on them, since a faulty client need never say how its calls ended.

**Test.** `TestARangeThatFitsOnlyByAbsorbingCanBeRevoked` in `internal/core/locktable/revocable_test.go`, and `TestARangeAtTheBoundIsTakenBackOrAbsorbsAtOnce` in `lab/sim/world/withdraw_test.go`.
