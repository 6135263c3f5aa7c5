# After an upgrade across a full stop, an owner's folder from 0.1.0 counts as empty

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run check of the running system.

**How it showed.** An owner was in the coordinators' `--join`. All nodes stopped on release 0.1.0 and started on this one, one coordinator with an empty folder. The cluster waited for that owner, although it answered with its own folder.

**Cause.** A start with an empty folder waits for each seed whose folder has never caught up. Release 0.1.0 notes that a folder has caught up only if it is a coordinator's. An owner does so once it has joined under this release, so an upgrade of one node at a time should not meet this.

**Fix.** None has been built. Such a folder looks like one that was emptied, and has then only heard from an old copy. To trust that would let [one old folder start a second cluster](one-old-folder-started-a-second-cluster.md) again. This release could mark its own folders to tell the two apart, but 0.1.0 would drop the mark on the way back. The status names the way out: take the owner out of `--join`.

**Cost.** None.

**Test.** `TestOneEmptyFolderIsEnoughBesideASeedThatHasOnlyRunTheLastRelease` in `internal/node/coordinators_test.go`.

**Changed rule.** A full start goes by the [keepers](../keepers.md), and no longer waits for seeds. The keepers of a folder of 0.1.0 are its coordinators, so no owner's folder counts. The test is gone with the rule.
