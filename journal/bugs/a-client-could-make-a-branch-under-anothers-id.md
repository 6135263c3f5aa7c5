# A client could make a prepared branch under another's id

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code. A test then showed it.

**How it showed.** A `PREPARE` with another client's id made a branch under it. The real transaction could then not lock in that shard. By reading, the false branch's waits counted as the real one's, and once it was cleared as remains, the real one was killed everywhere.

**Cause.** A client that has attached must make branches under an id that is not its own, so the owner took any.

**Fix.** A client's id is now the hash of a proof, which is the hash of its token. A branch is made only with the proof, and the home gives that only to a client that may attach. The proof opens no session. A client of the public API's node that has prepared for one certificate is never lent to another. Remains are [ended branch by branch](remains-were-cleared-at-32-a-second.md), and not by id.

**Cost.** 16 bytes in each `PREPARE`. A caller that has prepared keeps one of its node's 256 places in the public API for 10 s after its last transaction.

**Test.** `TestNoBranchIsMadeUnderAnotherClientsIDWithoutItsProof` in `internal/core/owner`.
