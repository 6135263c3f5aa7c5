# A backup with other line ends was read without its checksum

Ids: none (found later). State: fixed.

**Found by** a model-run reading.

**How it showed.** In a test, a file with CRLF line ends and a lowered epoch was accepted. So was one that had been indented with tabs, or put on one line.

**Cause.** The checksum was recognised only with the very white space that it was written with. A file without one is read as it is, since earlier releases wrote none.

**Fix.** It is recognised whenever it is the first field. A file that does not match is compared again with its white space as it was written, so a backup that is whole still opens.

**Cost.** A file that a tool has changed in more than its white space, as by escaping characters differently, is refused until its checksum is deleted.

**Test.** `TestAFileIsCheckedThoughItsWhiteSpaceHasChanged` in `internal/folder`.

**A byte order mark.** An intact backup with one, or in UTF-16, was refused as damaged. It is now decoded first. `TestABackupIsRestoredAsWindowsSavesIt` failed without that.
