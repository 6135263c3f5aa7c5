# A registry's label stopped a node's start

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `server.Start` failed with "duplicate label names" if its registry added a label such as `node` or `owner`.

**Cause.** Some metrics have those labels. Since [all are described](a-pedantic-registry-refuses-a-nodes-metrics.md), the registry finds the clash at once, and not in a scrape.

**Fix.** The node's own label gets the prefix `exported_`.

**Cost.** A few more calls of the registry at the start.

**Test.** `TestARegistrysLabelMayHaveTheNameOfOneOfTheNodes` in `server/server_test.go`, which failed before.
