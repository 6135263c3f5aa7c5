# `restore` dropped settings of an edited backup

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** `"exact-limit"`, as the flag is spelt, was ignored. Of a table that stood twice, the first entry was lost. Both exited 0 with no message.

**Cause.** `json.Unmarshal` skips unknown names, and keeps the last of equal ones.

**Fix.** An unknown name among a table's settings is refused, and so is any name that stands twice. Unknown names at the top are still kept.

**Cost.** A backup of a later release with a new kind of setting is refused. No earlier release wrote a setting that this one lacks.

**Test.** Three cases of `TestRestoreRefusesWhatIsNoBackupAndLeavesItAlone`, which failed without the fix.
