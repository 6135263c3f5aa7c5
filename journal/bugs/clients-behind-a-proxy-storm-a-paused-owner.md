# Clients behind a proxy dialled an owner that was only paused every 80 ms

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Ten clients behind a proxy made well over a hundred connections while their owner paused for 2 s. With 200 clients on a thin path, [such a storm](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) made a pause of a second abort a settlement. The test counts the dials, and does not show that abort.

**Cause.** A client spared a silent owner only if it knew that the owner's own kernel acknowledged what was sent. Behind a proxy or an address translation, or with a node of 0.1.0, it did not know that, and dialled as quickly as it would after a break.

**Fix.** [Acknowledgements now count whoever sends them](a-transparent-proxy-passes-for-the-nodes-kernel.md), and put the dials off until a break of a second would be over. [A client that cannot ask its kernel](a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md) still dials as before.

**Cost.** A connection that dies beyond a proxy is replaced 0.4 s later than it was.

**Test.** `TestClientsBehindAProxyDoNotStormAPausedOwner` in `dial_linux_test.go`.
