# A clock that chrony slews could outlast its lease

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** By reading. chrony by default slews a clock by up to 8.3%, and leases allowed for 2%.
The same reading found that a connection's count of losses wrapped around if the network duplicated packets. Any change of that count made a client take a sound connection for a lossy one.

**Cause.** Linux slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` along with the wall clock. The count was an unsigned difference.

**Fix.** Leases are counted on a clock that is not slewed, and the times that users get allow for a slew: see [slewed-clocks](../slewed-clocks.md). The count is signed, and only a rise is a loss.

**Test.** `TestASlewDoesNotChangeTheRate` in `internal/clock`, `TestHeldUntilAllowsForASlewedClock` in `clustertest`, `TestTrustAllowsForASlewedClock` in `internal/node/gateway`, and `TestDuplicatedPacketsAreNoLosses` in `internal/net/transport`. All fail without the fix.
