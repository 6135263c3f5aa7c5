# Stopping coordinators one at a time lost the keepers' majority

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Five of ten nodes were retired in 22 s, each once the status said `ready`. No setting could be saved afterwards, and the list of keepers could not change.

**Cause.** The list was shortened for a node that stops only if that was no coordinator. A coordinator is expected back, but it loses its seat after 3 s, and stays a keeper for a minute.

**Fix.** A coordinator that stops also waits for a shorter list, if too few keepers would run without it and some of the silent ones can be dropped.

**Cost.** Such a stop waits for that change, or for 8 s if it cannot be made.

**Test.** `TestWhomAStewardChooses` in `internal/cluster/membership`.
