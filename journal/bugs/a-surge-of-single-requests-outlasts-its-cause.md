# A surge of single requests to the public API outlasts its cause

Ids: none (found later). State: mostly fixed in gRPC, and otherwise open.

**How it showed.** A one-core node served 1,450 transactions a second by single gRPC requests. Offered twice that, it completed 125 a second after 4 s, aborted 4,000 transactions, and had not recovered 5 s after the surge. That is one model-run trial.

**Cause.** The requests queue inside HTTP/2, before [admission](../admission.md) sees them, so those that would finish transactions lie behind those that begin more. And their bodies shared a small window, for which a `KeepAlive` waited too.

**Fix.** They share none, and a `Begin` waits while the node is behind with its caller. [The journal](../surges-of-single-requests.md) has the rules and the figures.

**What is left.** In gRPC a `Begin` is now [refused before it reaches `net/http`](../overload-of-the-public-api.md), once the surge has been noticed. In JSON, to refuse one still costs the node about as much as to serve it. When that held for gRPC too, at twice the peak over 20 or 100 connections only a quarter of the peak completed, and with 100 the pile outlasted the surge by 3 s. At six times the peak on one connection it did so by 2 s. In HTTP/1 no `Begin` waits, and that was not measured.

**An attempt, which was not kept.** One bound replaced the timers: a line of over 64 always refuses. These are two runs each over 100 connections, with 4,000 a second for 4 s and 600 afterwards, on a host that stole about half of the cores.
The pile reached 6,000 and not 10,000, and 7 s after the surge under 2,000 were left and not over 5,000. But under either rule hundreds a second still failed then, and that bound would refuse a plain burst too.

**Cost.** In a surge that lasts for over a second, `Begin` gets `UNAVAILABLE`.

**Test.** Those of `internal/node/callers/surge_test.go`, and `TestUnreadBodiesAreChargedAndHoldUpNoOther`. `rowlock bench surge --single-requests --clients 100` shows what is left, and for HTTP/1 so does `TestASurgeOfBeginsInHTTP1IsHeldBack`, which is marked as expected to fail.
