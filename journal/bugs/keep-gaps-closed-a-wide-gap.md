# Keep-gaps closed a wide gap among text keys

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A job had two blocks of accounts that were 900 billion apart, and the key `fees/1`. One range covered both blocks.

**Cause.** Gaps were measured in the 8 bytes after the prefix that all keys shared, so those among the accounts had no width.

**Fix.** Each gap is measured from its own two ends (`held/gaps.go`).

**Cost.** Measuring a gap reads both its keys.

**Test.** `TestKeepingGapsLeavesTheWidestOpenAmongTextKeysOfSeveralPrefixes` in `internal/core/held`.
