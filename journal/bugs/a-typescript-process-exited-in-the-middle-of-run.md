# After one reset of a connection with TLS, a TypeScript process could exit in the middle of `run`, with code 0

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A batch job had four loops of `run`, and nothing else that kept Node alive. A firewall reset its connection once. In 17 of 40 jobs the process ended at once, with no error and its work undone.

**Cause.** Node 20's session of HTTP/2 over TLS can miss a reset. Its streams never end, and its socket no longer holds the event loop. The timers with which the library would have replaced the connection keep no process alive, by design.

**Fix.** A channel keeps the process alive with a timer of its own while any call is out. The silent connection is then replaced like any other. A channel that is closed fails its calls itself, and does not count on the socket to end them.

**Cost.** One timer for each channel. Since Node does not report such a reset, a call for locks that was out fails only after about 4 s, as on any silent connection.

**Test.** `TestATypeScriptProcessLivesForAsLongAsACallIsOut` in `internal/node/gateway/typescript_test.go`.
