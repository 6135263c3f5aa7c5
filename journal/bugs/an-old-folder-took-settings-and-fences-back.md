# An old folder took settings and fences back, although a running node knew better

Ids: m3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The only coordinator, or several of three, came back with old folders while another node ran throughout. Settings went back and fences fell. Clients and owners that knew a higher epoch ignored the lower one for ever, so the status said `ready` while they were not served.

**Cause.** The other node's folder was as old as the coordinators', and its answers came from that folder. The coordinators asked only their seeds, once. The node's memory of higher epochs came too late, because the controller never raised the epoch of a shard that had an owner.

**Fix.** A node answers a greeting with the map that it has in force, if its folder is behind that, so even a full disk hides nothing. An old folder cannot list the nodes that joined after it was copied, so they call the coordinators: a node that has not heard from etcd for a second tells each coordinator how far it has got: once a second, or up to four times if that does not answer. No plan is made until each party has been without a quorum for 1.5 s, and has then learnt from its seeds and from the callers that know better. `rowlock recover` asks those callers and the last owners too.

A node that turns up later puts the highest epoch that it saw in another raft group into its member's record. The controller then has every shard at or below that epoch begin again above it, and logs an error. Its settings come back too: see [that bug](a-late-node-does-not-bring-lost-settings-back.md).

**Cost.** A start after a full stop takes 1.5 s longer, and up to a second more if a seed is silent. While etcd does not answer, each node sends each running coordinator a small request a second. At first it sent four, and with those 300 nodes on four cores did not found a cluster within a minute (`TestACoordinatorThatAnswersIsCalledOnceASecond` in `internal/node/discovery/canvass_test.go`). Greetings, their answers and a member's record have new fields, which 0.1.0 ignores. Its nodes do not call, and are heard only if they are seeds.

**Test.** `TestAnOldFolderCatchesUpFromARunningNode` and `TestEpochsRiseAboveThoseOfANodeThatTurnsUpLate` in `internal/node/heal_test.go`.
