# Silent keepers slow changes of settings

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** Two nodes of five were paused, and 200 settings were changed at once at one node. About 22 a second were made, and up to 56 were refused after 6 s, truthfully. With no pause, all took 1.1 s.

**Cause,** by reading. A node makes [two changes at a time](changes-of-settings-crowded-out-moves.md), and each keeps its turn until it is saved.
With a bare majority running, a poll in which one keeper answers just before it has saved waits for the silent ones, before it asks again.

**What is left to try.** A poll could ask again those that have answered, while it waits for the rest. To end it at the first majority would be wrong, since a quick keeper with a full disk would always be in that.
To give the turn back before the save would drop part of the bound that protects moves. None of these has been built.

**Test.** `TestSilentKeepersGetNoChangeOfASettingRefused` in `internal/node` is marked as expected to fail, by timing.
