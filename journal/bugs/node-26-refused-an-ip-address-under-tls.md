# Under TLS, Node 26 could reach no node by its IP address

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Every `begin` failed with `unavailable`, which `run` repeats.

**Cause.** grpc-js sends the host as the server's name, also if it is an IP address. TLS forbids that, and Node now refuses it.

**Fix.** The library takes such a name out of the connector of grpc-js. The certificate is still checked against the address.

**Cost.** It relies on one more private field of grpc-js.

**Test.** `TestTypeScriptUnderTLSChecksANodesIPAddressAndSendsItAsNoName` in `internal/node/gateway`.
