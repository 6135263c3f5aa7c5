# Without TLS, another site's page got requests through to a node

Ids: a9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A page in Chromium started the node's profiler, and got GETs and a POST through to etcd's ports. It could not read the answers.

**Cause.** The guard relied on `Sec-Fetch-Site`, which browsers send only to https and to localhost, and on `Origin`, which a plain GET lacks. At etcd's ports only a connection's first request is checked, so such a GET cleared the way for others.

**Fix.** Etcd's ports refuse every browser, by its `User-Agent`. Elsewhere a browser's GET that has neither header gets only the console's files, unless it has a header that the console's script adds.

**Cost.** Without TLS, and except at localhost, a browser cannot open `/metrics` or the profiler. Nor can a program that calls itself Mozilla. A browser that its user has given another name is not recognised.

**Test.** `TestOtherOriginsAreRefused` and `TestNoBrowserPassesAtEtcdsPorts` in `internal/node/access/access_test.go`.
