# A surge of single requests to the public API outlasts its cause

Ids: none (found later). State: fixed for one connection in HTTP/2, and otherwise open.

**How it showed.** A one-core node served 1,450 transactions a second by single gRPC requests. Offered twice that, it completed 125 a second after 4 s, aborted 4,000 transactions, and had not recovered 5 s after the surge. That is one model-run trial.

**Cause.** The requests queue inside HTTP/2, before [admission](../admission.md) sees them, so those that would finish transactions lie behind those that begin more. And their bodies shared a small window, for which a `KeepAlive` waited too.

**Fix.** They share none, and a `Begin` waits while the node is behind with its caller. [The journal](../surges-of-single-requests.md) has the rules and the figures.

**What is left.** To refuse a `Begin` costs the node about as much as to serve it. So at twice the peak over 20 or 100 connections only a quarter of the peak completed, and with 100 the pile outlasted the surge by 3 s. At six times the peak on one connection it did so by 2 s. In HTTP/1 no `Begin` waits, and that was not measured.

**Cost.** In a surge that lasts for over a second, `Begin` gets `UNAVAILABLE`.

**Test.** Those of `internal/node/callers/surge_test.go`, and `TestUnreadBodiesAreChargedAndHoldUpNoOther`. `rowlock bench surge --single-requests --clients 100` shows what is left.
