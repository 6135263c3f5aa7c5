# `Prepare` succeeded though its standby had no room for the locks

Ids: none (found later). State: fixed.

**Found by** a model that read the code for ways to break it. No release had it.

**How it showed.** With the standby's lock memory full, the owner answered that the standby had the transaction, against rule 27.5. The owner's loss would then have taken a prepared transaction's locks.

**Cause.** A standby had begun to acknowledge a large batch before it replayed it. The replay failed, and the word that the copy was discarded came after the answer had left.

**Fix.** A standby whose lock memory is over three quarters full answers after the replay. Below that, no batch can use up the rest.

**Test.** `TestAPrepareIsNotConfirmedByAStandbyThatHasNoRoomForIt` in `internal/core/owner/mirror_test.go`.
