# A client that cannot ask its kernel dials an owner that is only paused every 80 ms

Ids: none (found later). State: open.

**How it showed.** Ten clients whose dialer wraps its connections make well over a hundred while their owner pauses for 2 s. With 200 clients on a thin path, [such a storm](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) made a pause of a second abort a settlement. The test counts the dials, and does not show that abort.

**Cause.** A client spares a silent owner only if its kernel shows that what is sent is acknowledged. It can ask only on Linux, and only about a plain TCP connection.

**Fix.** Not tried. Such a client could keep [the same pace](a-transparent-proxy-passes-for-the-nodes-kernel.md) without the evidence, but would then be up to 0.4 s slower to recover from every silent break.

**Cost.** While it is open, availability: transactions can be aborted after a pause that should cost nothing.

**Test.** `TestClientsWithWrappedConnectionsDoNotStormAPausedOwner` in `dial_linux_test.go`.
