# `recover` ignored a negative fence

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `rowlock recover --above-fence` took a negative number, as from an overflow in a script, and promised nothing.

**Cause.** `Backup.Skip` read it as 0.

**Fix.** It refuses, so the command and the admin interface both do.

**Cost.** None.

**Test.** `internal/cluster/record/record_test.go`.
