# One wrong bit in a lone node's log gave a prepared lock to a rival

Ids: none (found later). State: fixed before any release.

**Found by** a model-run reading of the log's store, and then shown on a real node.

**How it showed.** A node with `--single` prepared two transactions and was killed. One bit was changed in the later of the two roots of its `prepared.db`.
It started without a warning, and granted the second transaction's key to another. Rule 27.3 has the shard stay closed. Any log on one disk could go that way, and so could one whose other folder was lost.

**Cause.** bbolt takes a root with a wrong checksum for a commit that never finished, and opens the one before. So damage made an old copy, which only a second disk can show.
`TestDamageIsNeverBelieved` accepted any earlier position.

**Fix.** A file counts as damaged unless both roots are sound, and are of two commits in a row.

**Cost.** A disk that tears a write of 80 bytes within one sector now loses its log in that power cut. The shard then comes from the other disk, or stays closed.

A model-run second reading found no fault in that. A disk that loses a whole synced write of a root still leaves an old copy, which only a second disk shows.

**Test.** `TestADamagedRootDoesNotUndoACommit` in `internal/node/preparedlog`. `TestDamageIsNeverBelieved` now accepts only the last position, or none.
