# Waiting for far clients made a stopping node give up or be killed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** One client at a round trip of 750 ms had a transaction at a node that got SIGTERM. When two standbys were stopped just after it, the node stopped without a hand-over, and all 512 near holders of its shard were aborted.
With 1,024 shards, a single stop took longer than the 120 s that the unit and the manifests allow. A near client counted as far too, if it had once dialled during a pause. That broke P79 and P80, with no fault. No release had this bug.

**Cause.** [The fix for far clients in a planned move](a-planned-move-aborts-a-far-client.md) slept for up to 3 s in every attempt at every move. It did so while it had one of the eight turns to move, and before it had asked the receiver. Those waits also counted against the 8 s in which a stop must make progress.

**Fix.** That fix is undone.

**Cost.** A planned move can again abort a far client. That is the lesser bug, since it harms only that client, and a longer lease avoids it.

**Test.** None was added, since the code that waited is gone. The model-run check's cases were run again on real processes.
