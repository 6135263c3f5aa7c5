# A surge of single requests to the public API outlasts its cause

Ids: none (found later). State: open.

**How it showed.** A one-core node served 1,450 transactions a second by single gRPC requests. Offered twice that, it completed 125 a second after 4 s, aborted 4,000 transactions, and had not recovered 5 s after the surge. That is one model-run trial.

**Cause.** The requests queue inside HTTP/2, before [admission](../admission.md) sees them, and `KeepAlive` queues with them.

**Fix.** Not tried. To refuse a `Begin` costs the node about as much as to serve it. Through the stream, 74% of the peak completed in one run, and it recovered at once.

**Cost.** None yet.

**Test.** None.
