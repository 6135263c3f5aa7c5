# pgfence's Run hid that prepared locks had stayed

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, [in the example's settlement](the-ledgers-settlement-hid-a-failed-release.md).

**How it showed.** A function prepared its transaction and committed, and the release failed. `pgfence.Run` returned nil, and the locks stayed for good.

**Cause.** It dropped every error of a release, on the ground that a lease ends the locks. No lease ends prepared ones.

**Fix.** `ReleaseError` says whether the transaction was prepared, and `pgfence.Run` returns it if so.

**Cost.** A caller that prepares can get an error although its work has committed, as it can from `Client.Run`.

**Test.** The scene "Run reports a failed release of prepared locks, which no lease ends" of `TestFences` in `pgfence/pgfence_test.go`.
