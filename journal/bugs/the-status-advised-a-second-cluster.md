# The status advised a command that started a second cluster

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One old folder and two empty ones were cut off from nodes that served. The status gave a `rowlock recover` with `--stopped`, and no condition. It ran forced, and both clusters granted one key.

**Cause.** The only warning was in the refusal of a command that does not name the silent nodes, and the advice had named them.

**Fix.** Every message that gives the whole command first says who is silent, that they must have stopped for good, and whether the recovery is forced.
The status also never said that a full start would wait for a dead coordinator, since it took a node that it lists for one that answers. It does now.

**Cost.** The message is longer.

**Test.** `TestAWaitSaysWhatItsCommandPromises` in `internal/cluster/membership`, and `TestTheStatusSaysThatAFullStartWouldWaitForASilentCoordinator` in `cmd/rowlock`.
