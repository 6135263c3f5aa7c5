# A pedantic registry refuses a node's metrics

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it shows.** `Gather` fails with "unregistered descriptor" if `server.Config.Registry` is from `prometheus.NewPedanticRegistry`.

**Cause.** The collector describes one metric, and makes the descriptors of the rest in each scrape.

**Fix.** Each metric has a fixed descriptor, and the collector describes them all. One that describes nothing would pass too, but could not be removed when its node closes.

**Cost.** The metrics are the same. At first [a registry's label could stop the start](a-registrys-label-stopped-a-nodes-start.md).

**Test.** `TestAPedanticRegistryAcceptsANodesMetrics` in `server/server_test.go`.
