# A node's file took `null` for a name, and a list for its last item

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `zone: null` and `zone: ~` made zones of those names, and `zone: [a, b]` meant `b`. By the same check's reading, `rowlock restore` could not read a pipe.

**Cause.** Each value went to its flag as it was written, and each item of a list in turn. `restore` read its file twice.

**Fix.** YAML's null is an empty value. Several items are refused unless the flag takes a list. `restore` reads once.

**Cost.** A node that really is called `null` needs quotes.

**Test.** `TestAFlagBeatsTheEnvironmentWhichBeatsTheFile` and `TestABackupIsRestoredFromAPipe` in `cmd/rowlock`.
