# A second `Install` of pgfence blocked plain reads

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** `Install` is documented as harmless to repeat. Behind one open reader it held up every other read of the table for 1.8 s.

**Cause.** `ALTER TABLE ... ADD COLUMN IF NOT EXISTS` takes its exclusive lock before it finds that it has nothing to do, and later readers queue behind it. Replacing the triggers held up writers in the same way.

**Fix.** `Install` asks the catalog, and changes only what is missing or disabled.

**Cost.** None.

**Test.** `TestStamps` in `pgfence/stamp_test.go`: the scene about a second `Install`.
