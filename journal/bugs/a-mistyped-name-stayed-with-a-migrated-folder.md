# A mistyped name stayed with a migrated folder

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A folder from before 0.1.0 was once started with a wrong `--cluster`. It then refused the right one.

**Cause.** Such a folder has no name, and its migration saved that of the flag.

**Fix.** A folder that is still as the migration left it takes the name of each start.

**Cost.** None.

**Test.** `TestAMistypedNameAtTheFirstStartDoesNotStayWithAnOldFolder` in `internal/node`.
