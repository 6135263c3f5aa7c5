# TypeScript's background release of prepared locks had gaps

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The locks stayed if their node had died over a lease before `release`, which then said that they were lost. They also stayed if the answer to the background attach was lost. At nodes of e3ee674e, which ignore `revision`, that attach took a later transaction of the same name, and freed its locks.

**Cause.** A transaction whose handle had ended was never released. The library took its own lost try for another client's attach, since both changed the revision. It did not check what it had attached. By reading, it also kept only the first name of several unconfirmed calls of `prepare`.

**Fix.** Every failed `release` goes on in the background, under each name that the transaction may have. If only its node has gone, it fails as `unavailable`.
A try sends the new field `keep_revision`, and the home counts such generations apart. So it can be repeated, and still takes nothing from a recovery. A try that is answered with another revision, or none, leaves the locks.
To accept the next revision after a lost answer would have needed no field. But that revision may be a recovery's, whose locks would then be freed. Go needs no attach, since it reaches the owners itself, and Java cannot prepare.

**Cost.** A `release` after the handle has ended now frees the locks, where it left them. At a node of e3ee674e a try still takes a namesake over, whose holder must attach it again.

**Test.** `TestTypeScriptReleasesAPreparedTransactionWhoseHandleHasEnded`, `TestTypeScriptsBackgroundReleaseGoesOnAfterATryWhoseAnswerIsLost` and `TestTypeScriptsBackgroundReleaseSparesANamesakeAtANodeThatIgnoresRevisions` in `internal/node/gateway`.
