# `rowlock backup` replaced a symbolic link, and left its target as it was

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A link to a safe place became a plain file, so the copy in the safe place stayed old. A private file also became readable by all.

**Cause.** A file is replaced by renaming a new one over its path.

**Fix.** The link is followed first, and the old file's permissions are kept. Anything but a plain file, such as a device, is refused.

**Cost.** None.

**Test.** `TestWriteFollowsALinkAndKeepsPermissions` in `internal/folder/folder_test.go`.
