# Workers that back off can keep a surge going

Ids: none (found later). State: fixed.

**Found by** [a model-run check of overload](../checking-overload.md).

**How it shows.** 8,000 workers share one client, and each waits 100 ms after an error. None was refused until a burst of 20,000 overflowed the room.
Then 27,000 to 47,000 calls a second were refused for the ten seconds that we watched, while 26,000 to 39,000 committed. b8a2a260 had room for that burst. After a larger surge it too went on refusing, with workers who waited 10 ms.

**Cause.** In a surge the room is for 0.1 s of work, which is less than the pool. So the pool's own retries are refused, and many refusals mean a surge.
[The client tries the usual room for one period](../jams.md), and ends the surge unless the pile grows by a third as many as had been refused. Workers who wait over 70 ms pass that test, as new callers do.

**Fix.** The trial [goes on while the pile levels off](../what-a-refusal-costs.md#workers-that-back-off), as that of a pool does.

**Cost.** A real surge whose arrivals falter has a trial of more than one period, and so a larger pile. A pool that is seconds of its client's work, and backs off for a second or more, still counts as a surge.

**Test.** `TestASurgeEndsForWorkersThatBackOff` in `internal/core/admission/admission_test.go`.
