# `init` ignored the backup beside an old external etcd

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An external etcd came back from a snapshot with the keys of a 3df8beb cluster. A backup was restored with `--above-fence`, and `init` reported a founding. A setting was lost, and fences fell.

**Cause.** `init` takes over such keys when no node has a folder, which is how that release is upgraded. It did so even if a node had a backup.

**Fix.** With a backup, `init` refuses an etcd that is not empty, and says to delete the keys. It does not delete them itself, since they may be those of a cluster that still serves.

**Test.** `TestInitRefusesABackupBesideAnEarlierReleasesKeys` in `internal/node`, which fails without the fix.
