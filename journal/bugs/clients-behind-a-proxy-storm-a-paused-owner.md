# Clients behind a proxy dial an owner that is only paused every 80 ms

Ids: none (found later). State: open.

**How it showed.** Ten clients behind a proxy make well over a hundred connections while their owner pauses for 2 s. With 200 clients on a thin path, [such a storm](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) made a pause of a second abort a settlement. The test counts the dials, and does not show that abort.

**Cause.** A client spares a silent owner only if its kernel shows that the owner's kernel acknowledges what is sent. Behind a proxy that shows nothing, and the client cannot tell an address translation from a proxy. Nor has it that evidence on other systems than Linux, with a dialer that wraps its connections, or from a node of 0.1.0. So it dials as quickly as it would after a break.

**Fix.** Not tried. Not to dial would break rule 17, since the old connection may be dead. To wait for an attempt that the proxy has accepted would too, since [that attempt may lead nowhere](../handshake-storms.md). What is left is to make such connections cheaper for the owner, or to have it read the renewals on its old connections before it accepts new ones. The second would pass no test that counts dials, and needs one that looks for the abort.

**Cost.** While it is open, availability: transactions can be aborted after a pause that should cost nothing.

**Test.** `TestClientsBehindAProxyDoNotStormAPausedOwner` in `dial_linux_test.go`.
