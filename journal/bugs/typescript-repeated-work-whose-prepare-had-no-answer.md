# TypeScript repeated work whose prepare had no answer

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The second attempt waited for ever for the first one's prepared locks.

**Cause.** `run` went by whether `prepare` had succeeded.

**Fix.** It goes by whether `prepare` was sent, unless that was refused as `invalid`. The first version had one flag, which an invalid call cleared beside a valid one. It now counts them.

**Cost.** Such work fails, also if the node never got the request.

**Test.** `TestTypeScriptDoesNotRepeatWorkWhosePrepareWentUnanswered` in `internal/node/gateway`.
