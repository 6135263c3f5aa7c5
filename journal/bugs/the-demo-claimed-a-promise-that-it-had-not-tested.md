# `rowlock demo` said that every promise held when it had not tested one

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** With `--duration 1s --rate 0.001` it printed "not tested" beside a promise, then "Every promise held.", and exited 0. It also took `--rate NaN`.

**Cause.** It looked only for violations, and not for evidence.

**Fix.** It names each promise that the night did not test, and exits 1. A rate must be a finite number.

**Cost.** None.

**Test.** `TestANightThatTestsTooLittleClaimsNoPromiseThatItLeftOut` in `lab/demo/demo_test.go`, and `TestAMistakeGetsOneClearLine` in `cmd/rowlock/up_test.go`.
