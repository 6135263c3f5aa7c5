# A flipped bit in one folder spread to all

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After a full stop, one bit of one `node.json` was flipped so that it was still JSON. The cluster started without its settings, or with another budget, and overwrote the good folders. With `--single`, fences fell.

**Cause.** No file had a checksum.

**Fix.** `node.json`, `restore.json` and a backup begin with one. A backup on the standard output was missed at first. A folder that fails it counts as empty, and `--single` and `restore` refuse. A file of an earlier release has none, and is unprotected until it is next written.

**Cost.** Whoever edits a backup must delete its second line.

**Test.** `TestNoFlippedBitChangesWhatACheckedFileSays` in `internal/folder`, and `TestAPrintedBackupIsRestoredOnlyIfItIsUnchanged` in `cmd/rowlock`.
