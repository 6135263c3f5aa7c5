# An owner that an upgrade had overlooked kept new nodes out

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An owner of ae9974d2 ran on beside the upgraded cluster, and kept joining it. A coordinator that was then restarted ended, because that owner refused it.

**Cause.** A node gave way to any member of another version.

**Fix.** Where there are coordinators, it gives way only to those.

**Cost.** None. With an external etcd it still gives way to any running member, since no node there stands for the cluster.

**Test.** `TestAnOwnerOfAnotherVersionKeepsNoNodeOut` in `internal/node`.
