# Many silent cuts in a row outlast a lease in the libraries

Ids: none (found later). State: open.

**Found by** a model-run test of e6405815 on real processes, with one run of each setting.

**How it shows.** A connection goes silent, and so does each next one just after its greeting. Java lost its locks after 8 of those, and TypeScript after 11. de84848f kept them.

**Cause.** 6198c03e waits longer after each fruitless redial, so that a thin route can carry a frame. That wait has no cap. The fix stays, since the hang that it ended is worse.

**Attempts.** None. A cap below the shortest lease is left to try.

**Test.** None yet.
