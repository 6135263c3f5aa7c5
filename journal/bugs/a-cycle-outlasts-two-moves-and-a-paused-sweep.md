# A cycle through a silent member stands for 2.3 s if both its shards move while the sweep's leader is paused

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A sweep passed over a silent member, and its leader was paused just before the verdict left. Both shards of the cycle moved, and the member came back. With a pause of 0.5 s the cycle stood for 2.004 s, with 0.7 s for 2.2 s, and with a second or more for 2.3 s. With one move or none it ended within 1.98 s. A model-run review of the fix found it.

**Cause.** Another node took over the sweeps at once, but its first gathering waited 0.4 s for the very leader that it had replaced. That gathering had read the shards just after their move, before the live member had asked again, so it had no cycle. By the next one, the silent member's protection was nearly over. The simulator's leader waited the 0.4 s in every sweep. A real one does so only in its first, but is asked 0.1 s later, so it too would have passed the 2 s.

**Fix.** A node that begins to lead after a rest has been asked because the nodes before it did not answer. It gathers from those too, but does not wait for them until they have answered once, and then sweeps again (`TakesOver`, and rule 4 of package sweeper). The simulator's leader does the same. It still waits in every sweep for any other owner that is down.

**Cost.** One more sweep, when a node takes over from one that does answer it.

**Test.** `TestACycleEndsInTimeThoughItsShardsMoveAndItsSweepsLeaderStaysPaused` in `lab/sim/world/longlease_test.go`. `TestANodeThatTakesOverDoesNotWaitForTheLeaderBeforeIt` in `internal/node/sweeper` shows it of a real node.
