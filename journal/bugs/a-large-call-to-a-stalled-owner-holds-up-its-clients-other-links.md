# A large call to a stalled owner holds up its client's links to other owners

Ids: none (found later). State: open.

**Found by** [a model-run check from outside](../relays-and-spare-disks-checked-from-outside.md).

**How it shows.** An owner behind four relays stood still for 0.55 s, while 100 clients each sent it a call of 0.8 MB. One of them also had short transactions at another owner.
Those waited for 351 to 451 ms in four runs of six. Where no such client sent a large call, they waited for at most 83 ms in four runs. Nobody was aborted, since the client dials an owner whose link is silent.

**Cause.** A relay parks the requests for a trunk or a window that is full, but only 16 KiB for each client. Then it stops reading that client's connection, which carries all its links. A client has credit for 1 to 4 MiB at each owner.

**Attempts.** None. A relay could park as much as the credit allows, and charge it to the caller. Or it could close only the link that has too much parked, whose client would then dial the stalled owner.

**Test.** `TestALargeCallToAStalledOwnerHoldsUpNoOtherLinkOfItsClient` in `internal/node/server`.
