# A pedantic registry refuses a node's metrics

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it shows.** `Gather` fails with "unregistered descriptor" if `server.Config.Registry` is from `prometheus.NewPedanticRegistry`.

**Cause.** The collector describes one metric, and makes the descriptors of the rest in each scrape.

**Why it is open.** No fix has been built. A collector that describes nothing would pass, but could not be removed when its node closes. Each metric needs a fixed descriptor.

**Test.** `TestAPedanticRegistryAcceptsANodesMetrics` in `server/server_test.go`.
