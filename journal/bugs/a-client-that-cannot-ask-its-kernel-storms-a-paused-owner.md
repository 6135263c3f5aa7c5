# A client that could not ask its kernel dialled an owner that was only paused every 80 ms

Ids: none (found later). State: fixed, but for one case that is open.

**How it showed.** Ten clients whose dialer wraps its connections made well over a hundred while their owner paused for 2 s. With 200 such clients on [a thin path](../dial-storms.md#trials), a pause of a second aborted a settlement in every run.

**Found by** a model-run review of [the first fix for that storm](clients-dialled-a-paused-owner-until-their-leases-ran-out.md).

**Cause.** A client spared a silent owner only if its kernel showed that what is sent is acknowledged. It can ask only on Linux, and only about a plain TCP connection.

**Fix.** Such a client dials after 0.6 s and every 80 ms, as before, but only until an attempt is accepted. That shows on any system that the other kernel is there, so it keeps [the slow pace](a-transparent-proxy-passes-for-the-nodes-kernel.md) from then on (`mayHelpUnseen` in `driver/dial.go`). A client whose lease is shorter than the default dials as before.

The first fix also waited until a request had gone unanswered for a second, which did better on the thin path. Model-run checks of the running system broke it twice. With a dialer that takes 0.3 s, as a tunnel may, one dead connection aborted 40 clients of 40. Beginning earlier by as long as the last dial took did not help if that had been quick. A dead connection is the more ordinary fault, so that wait is gone, and **on the thin path a pause can still abort a settlement,** as it did in one trial of four.

The trial on the thin path was run again, with clients that did not ask their kernel:

| rule | runs in which the settlement failed | connections asked for |
| --- | --- | --- |
| as it was | 4 of 4 | about 2,100 |
| dial after 0.6 s as before, and slow down once an attempt is accepted (**kept**) | 1 of 4 | 400 to 800 |
| wait for the second, and slow down once an attempt is accepted | 0 of 15 | 70 to 125 |
| wait for the second, and keep the slow pace in any case | 0 of 6 | 60 to 160 |

The last rule would leave only 70 ms of the lease after some breaks of just under a second.

**Also tried,** [with these figures](../redialling-in-time.md). If no attempt is made beside one that has been accepted, ten clients dial ten times, as the marked test asks. But a break of 0.95 s beyond a proxy then aborted 40 clients of 40, and the thin path still lost its settlement in three runs of three. So it is the early dial that does the harm. Waiting for the second lost it in none of three, but dials of 0.5 s then aborted 40 of 40. With a lease of 1.85 s for everyone they aborted none, but that lets a deaf client hold up others for over 2 s.

**Cost.** If the accepted attempt leads nowhere, as through a proxy during a break, the next comes up to 0.4 s later.

**Test.** `TestClientsWithWrappedConnectionsDoNotStormAPausedOwner` and `TestAWrappedConnectionIsReplacedInTimeThoughTheDialIsSlow` in `dial_linux_test.go`, and `TestWithoutAKernelToAskAttemptsAreFewOnceOneIsAccepted` in `internal/client/driver/dial_test.go`. `TestClientsWithWrappedConnectionsDialAPausedOwnerAtMostOnce` shows what is open: ten clients dial 30 times.
