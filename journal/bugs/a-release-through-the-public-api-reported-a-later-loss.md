# `Release` through the public API reported a loss that came after it was asked for

Ids: none (found later). State: fixed.

**Found by** the fix of [the same bug in the Go client](a-busy-clients-release-reported-a-later-loss.md).

**How it showed.** A caller released while its trust ran. The request was delayed, an owner died meanwhile, and the answer was `ABORTED`. So `run` said that committed work had lost its locks, and it had not.

**Cause.** The node judged a release by when its own client started it. And any client failed a release if the news of the loss had reached it first.

**Fix.** The node goes by when it read the request. That alone would leave out the network and the socket, where most of a delay is. So a caller also says whether its trust was still running, and the release then counts as made before the node's last promise ended. Both libraries do.
The holder notes until when the locks had lasted when an owner says that it has lost them. A release that was called before then succeeds, from Go too.

**Cost.** One field of `ReleaseRequest`, and one of a transaction. A release that comes after the client has given the transaction up still fails: that is 0.8 s after the news, or when a lease has ended. Not every owner is then waited for, so rule 16.1 forbids a success. A prepared transaction's fails too, since its other locks stay.

**Test.** `TestAReleaseThatWasAskedForUnderTrustReportsNoLaterLoss` in `internal/node/gateway`, and `TestAReleaseThatTheNewsOfALossOvertakesFailsOnlyIfItWasAskedForInDoubt` in `internal/core/holder`.
