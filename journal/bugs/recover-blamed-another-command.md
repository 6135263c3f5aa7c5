# `rowlock recover` blamed another command for a change of seats

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The node that the command was asking paused just after the recovery. The command failed, saying that another had chosen the coordinators, though it had worked.

**Cause.** It compared its list with the present coordinators, which the cluster had changed by itself.

**Fix.** It also accepts a cluster that prefers the nodes it named. Only a command changes that.

**Cost.** None.

**Test.** `TestRecoverSucceedsOnlyIfItsOwnCoordinatorsHaveTheQuorum` in `cmd/rowlock`.
