# Clients dialled an owner that was only paused, until their leases ran out

Ids: none (found later). State: fixed.

**How it showed.** An owner that holds a settlement may pause for a second at no cost to any transaction. With 200 clients, on [a path of 6,000 packets a second](../dial-storms.md#trials), such a pause aborted the settlement in three runs of three. The clients made 2,600 to 3,500 connections, and in the run that we looked at nothing was served for 8 s.

**Cause.** A client could not tell a dead connection from a paused process. So after 0.6 s of silence it dialled every 80 ms, to save its lease from a break. When the owner woke, those connections took the packets and the time that the renewals needed.

**Fix.** While its lease may still be saved, the client asks its kernel about the old connection. If the node's kernel has acknowledged everything, and nothing has been lost since before the silence, a new connection cannot help, and none is made. A proxy would acknowledge what it never passes on. So the node's welcome now says which address the connection comes from, and the client believes the acknowledgements only if that is its own. The same three runs then made 0 to 2 connections, and aborted nothing. Dropping all packets in either direction for 0.9 s still draws dials, and costs nothing.

Behind a proxy or an address translation, with a dialer that wraps its connections, on other systems than Linux, and with a node of 0.1.0, the client dials as before. It has no evidence there, and not to dial would break rule 17. The simulator has no kernel, so its clients dial as before too. [That storm](clients-behind-a-proxy-storm-a-paused-owner.md) is still open, and so is [a proxy that passes for the node](a-transparent-proxy-passes-for-the-nodes-kernel.md).

**Cost.** One field in the welcome, and one system call a second for each link in use.

**Test.** `TestClientsDoNotDialAnOwnerThatIsOnlyPaused` and `TestClientsDoDialASilentOwnerBehindAProxy` in `dial_linux_test.go`.
