# `Run` repeated work whose failed `Prepare` another client had attached

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code. A test then showed it.

**How it showed.** A recovery attached while `Prepare` was under way. That failed with `ErrAborted`, and `Run` called the function again.

**Cause.** `Run` held back only after a `Prepare` that had returned nil. One that fails may have got just as far.

**Fix.** It holds back whenever the transaction may have its name, unless it is a victim and so can never be whole.

**Cost.** `Run` returns the `ErrUnavailable` or `ErrAborted` of such a `Prepare`, where it used to try again.

**Test.** `TestRunDoesNotRepeatWorkWhosePrepareAnAttachHasOvertaken` in `clustertest`.
