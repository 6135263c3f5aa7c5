# A label that was not UTF-8 hung another caller's Java client

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One caller spoke the lock protocol itself, and held a key under a label that ended in half a character. Another's Java client met that key once. All its calls then hung, and its other transaction kept its locks.

**Cause.** Owners checked only a label's length. The public API copies it into a protobuf string, which Java refuses to parse, and the node sent that answer again on every new connection.

**Fix.** Owners refuse such a label, in a `LOCK` and in a `PREPARE`. The only other text that a client chooses and others see is a prepared name, which was already checked. Messages of errors are cleaned, and the commands quote labels.

**Cost.** A scan of at most 128 bytes for each call. It was not timed.

**Test.** `TestNoBranchIsPreparedUnderALabelThatIsNotUTF8`, and the row "half a character" in `internal/core/owner/lock_test.go`.
