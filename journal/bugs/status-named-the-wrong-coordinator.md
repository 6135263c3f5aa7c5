# `status` named the wrong coordinator

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Two coordinators came back at each other's addresses. Once one was killed, `status` blamed the other, which ran.

**Cause.** A seat kept the name that its address first had. 799653ce looked up the present names for `move-coordinator` alone, and only the record can name a node that is down.

**Fix.** The steward writes the present names into the seats and the preferences, as it already did for the keepers. That mends every reader, `recover --stopped NAME` included.
The list keeps its version, since a new one would interrupt the leases. So rule 11 of package `membership` now compares two lists of one version by their addresses.

**Test.** `TestStatusNamesADeadCoordinatorAsItLastRan` in `internal/node`, which fails without the fix.
