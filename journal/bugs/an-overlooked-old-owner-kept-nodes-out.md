# An owner that an upgrade had overlooked kept new nodes out

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An owner of ae9974d2 ran on beside the upgraded cluster, and kept joining it. A coordinator that was then restarted ended, because that owner refused it.

**Cause.** A node gave way to any member of another version.

**Fix.** It gives way only to those that grant the leases: the coordinators, or with an external etcd, the nodes chosen for that.
A first fix went by the coordinators alone. With an external etcd, an owner of ae9974d2 or e3ee674e that had been paused through the upgrade still kept nodes out.

**Cost.** One more read of the map, by a node that finds a namesake or another version among the members. The old owner goes on joining until it is stopped. It gets no shard, and the status says that it does not answer.

**Test.** `TestAnOwnerOfAnotherVersionKeepsNoNodeOut` in `internal/node`.
