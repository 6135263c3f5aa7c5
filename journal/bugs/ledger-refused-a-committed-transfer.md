# The ledger example reported a committed transfer as refused

Ids: a7. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A process that does not know how a transfer ended repeats it by its name. If the transfer had taken over half of the balance,
the repeat said "insufficient funds", although the money had moved.

**Cause.** `twophase.Do` ran the work first, and met its name only at the commit. So the work saw its own earlier debit, and failed before that.

**Fix.** After any failed attempt, whether in the work or in its commit, `Do` looks for the name among the decisions, and returns nil if it is there.
If the home cannot say, the error is `ErrUnknown`, and does not match the attempt's own error. Looking only before the attempt would miss a commit that was under way.

**Cost.** One query for each failed attempt.

**Test.** `TestACommittedTransferIsNeverReportedAsRefused` in `examples/ledger/ledger_test.go`.
