# An only coordinator that returns empty waits, though the other keepers have kept running

Ids: none (found later). State: open.

**Found by** a model-run check of [the rule for old folders](../old-folders.md).

**How it showed.** Of three keepers, the only coordinator came back with an empty folder. The cluster waited for an operator.

**Cause.** Three keepers no longer start beside an empty folder. The argument for that covers only a full stop.

**Attempts.** None yet.

**Test.** None yet.
