# A slow dial comes too late if the dead connection seems sound

Ids: none (found later). State: open.

**Found by** a model-run check of the running system.

**How it showed.** A client's dialer took 0.33 or 0.44 s, and returned a plain connection to a proxy. That connection died beyond the proxy. 48 clients of 60 were aborted, and none with quick dials.

**Cause.** The proxy goes on acknowledging, so the client takes its owner for paused, and [dials only after a second](a-transparent-proxy-passes-for-the-nodes-kernel.md).

**Fix,** in part, by a changed rule. A client whose last connection took 0.25 s to make has [a stretched lease](../a-flood-with-breaks.md). One whose dials turn slow only with the fault is still aborted. To begin earlier by as long as the last dial took was written, and left out without a trial: clients that start together all have slow handshakes, and would storm a paused owner again.

**Test.** `TestAConnectionThatDiesBehindAProxyIsReplacedInTimeThoughTheDialIsSlow` in `dial_linux_test.go`.

**Also tried,** [with these figures](../redialling-in-time.md). Dials of 0.5 s abort 40 clients of 40. With a first attempt 0.2 s sooner that was 15, and with one after 0.6 s it was none. But under either, 200 clients stormed a paused owner on a thin path in three runs of three, against one of four. A lease of 1.85 s for everyone also aborted none, but lets a deaf client hold up others for over 2 s.

**A draft** is described with [the break on a long route](a-break-on-a-long-route-outlasts-the-lease.md).
