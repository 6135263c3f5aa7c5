# The remains of prepared transactions were cleared at 32 a second

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A client died while it released 1,000 prepared transactions. After 18 s, 744 keys were still blocked, and the last went after 45 s. Rule 27.8 says 15 s.

**Cause.** Each was killed by its id in the whole cluster, as an operator would, and so only 64 were in each round of 2 s.

**Fix.** Each node ends only its own broken branches, which needs no request, and ends all that are due. A branch that is known to be broken counts as lacking for those that list it. A node asks about all its orphans in each round.

**Cost.** The rounds are 1 s apart, and their questions are no longer limited to 1,000.

**Test.** `TestThousandsOfRemainsGoAsSoonAsOne` in `internal/node/inspect`.
