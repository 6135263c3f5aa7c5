# pgfence wrote a row's id in place of a missing argument

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `Update` with `balance = $1` and no argument gave account 42 the balance 42.

**Cause.** pgfence numbers its own parameters after the caller's arguments. `Increment` had the same mistake.

**Fix.** Both find the highest parameter outside strings, names and comments. If it has no argument, the batch fails with `ErrInvalid` before anything is sent.

**Cost.** One scan of the clause, which was not timed. It assumes that `standard_conforming_strings` is on.

**Test.** `TestStamps` in `pgfence/stamp_test.go`: the scene about a parameter without an argument.
