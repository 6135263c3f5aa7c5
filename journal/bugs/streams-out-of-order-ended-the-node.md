# HTTP/2 requests on streams that were out of order ended the node, or took it past its memory

Ids: a22, a23. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Four requests from any client made the node panic in the goroutine that reads frames. With another order, one connection took a node with 64 MiB of lock memory past 600 MiB.

**Cause.** The front end counted a request only if its stream had the highest number so far. `net/http` resets a stream with a malformed header without noting its number, so it went on to accept lower numbers. Those requests were neither counted nor charged, and the count of requests on their way to a handler fell below zero.

**Fix.** The connection is closed at any HEADERS frame whose number has not risen, so whatever `net/http` takes for a request has been counted. Three gaps of the same kind are closed too. Half a preface made the front end read HTTP/2 where the server read HTTP/1. A needless frame of 1 KiB or more, such as one for a stream that had ended, was never slowed. The unfinished head of an HTTP/1 request, which can take half a megabyte once it is parsed, was not charged.

**Cost.** An HTTP/2 request may have no trailers. Neither gRPC nor Connect sends any.

**Test.** `TestNoOrderOfStreamsEndsTheNode`, `TestRequestsOnLowerStreamsStayWithinTheNodesMemory`, `TestHalfAPrefaceGetsNoAnswer`, `TestNeedlessFramesAreStepsHoweverLarge` and `TestUnfinishedHeadersOfHTTP1AreCharged` in `internal/node/callers/conn_test.go`.
