# Silent keepers slowed changes of settings

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Two nodes of five were paused, and 200 settings were changed at once at one node. About 22 a second were made, and up to 56 were refused after 6 s, truthfully.

**Cause.** A node makes [two changes at a time](changes-of-settings-crowded-out-moves.md), and each keeps its turn until it is saved.
A poll in which a keeper answered just before it had saved waited 50 ms for the silent ones, before it asked again.

**Fix.** In those 50 ms the poll now asks the others again. A silent keeper is still greeted once in each poll, and is asked with the others as soon as it has answered.
To end the poll at the first majority would be wrong, since a quick keeper with a full disk would always be in that.

| 200 changes, on three cores, in four runs | took | refused |
| --- | --- | --- |
| before, with two paused | 6.1 s | 85 of 800 |
| after, with two paused | 1.8 to 2.2 s | none |
| after, with none paused | 1.2 to 1.5 s | none |

**Cost.** While a keeper is silent, the others are asked up to six times in a poll. A save that needs a keeper which was silent takes one more round trip.

**Test.** `TestASaveWaitsForSilentKeepersOnlyIfItNeedsThem` in `internal/node/discovery`, in simulated time. The case on real processes judges speed, so it is `BenchmarkSettingsBesideSilentKeepers` in `internal/node`.
