# Clients dialled an owner that was only paused, until their leases ran out

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** An owner that holds a settlement may pause for a second at no cost to any transaction. With 200 clients, on [a path of 6,000 packets a second](../dial-storms.md#trials), such a pause aborted the settlement in three runs of three. The clients made 2,600 to 3,500 connections, and in the run that we looked at nothing was served for 8 s.

**Cause.** A client could not tell a dead connection from a paused process. So after 0.6 s of silence it dialled every 80 ms, to save its lease from a break. When the owner woke, those connections took the packets and the time that the renewals needed.

**Fix.** While its lease may still be saved, the client asks its kernel about the old connection. If the node's kernel has acknowledged everything, and nothing has been lost since before the silence, a new connection is unlikely to help. At first none was made, which cut the connections of those three runs to 2 at most, and aborted nothing. But [a proxy can pass for the node](a-transparent-proxy-passes-for-the-nodes-kernel.md), so now a few are made after a second of silence. Dropping packets still draws dials at once.

With a dialer that wraps its connections, and on other systems than Linux, the client has no such evidence, and went on dialling as before. [That storm](a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md) was mended later. The simulator has no kernel, so its clients still dial a paused owner every 80 ms.

**Cost.** One system call a second for each link in use.

**Test.** `TestClientsDoNotDialAnOwnerThatIsOnlyPaused` and `TestClientsDoDialASilentOwnerBehindAProxy` in `dial_linux_test.go`.
