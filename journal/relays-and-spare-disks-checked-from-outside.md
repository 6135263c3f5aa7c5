# Relays and spare disks, checked from outside

A model-run check on real processes, by one who wrote neither [the one connection to a relay](one-connection-for-all-owners.md) nor [the spare disk](a-spare-disk-for-the-log.md).
It had four shared cores, so its times are rough. Its programs were not kept. It saw no wrong answer and no loss, and found that a stalled owner can hold up calls to another.

## Relays

Nine nodes were three coordinators, two owners and four relays. 72 clients with late packets crowded the owners. Six more locked, held for 10 or 700 ms, validated and released at each owner.
They checked each grant for a second holder and a fence that fell, and counted their writes to each node, which showed that they were relayed. Each row was run with and without TLS.

| fault | aborted | the slowest call |
| --- | --- | --- |
| a relay is killed, stopped or drained | none | 104 ms |
| all relays are killed amid two calls of 400,000 keys | none | 161 ms |
| a relay pauses for 3 s | none | 0.44 to 0.77 s |
| two calls of 400,000 keys, with no fault | none | 64 ms |
| an owner pauses for 0.7 s | none | 61 ms at the other owner |
| an owner pauses for 3 s | only its own holders | 70 ms at the other owner |
| the owner of both tables is killed | only its own holders | 0.5 s |

One pause of 0.75 s cost an owner its shards, as it may. `chaos --crowd --seed 77`, with nine nodes and 16 faults, kept every promise.

**A stalled owner beside large calls.** An owner paused for 0.55 s, and clients sent it calls of 0.8 MB. With 12 such clients nothing showed, since credit kept them from filling a trunk.
With 100, calls to the other owner took 442 to 576 ms in three runs of three. A relay then stopped reading everyone who had a link on the full trunk, which 3b382cbf mended meanwhile.
After it, bystanders waited for at most 83 ms. [A client that has itself sent a large call still waits](bugs/a-large-call-to-a-stalled-owner-holds-up-its-clients-other-links.md).

**The tests, without their changes.** Each rule was undone by hand, and each test then failed or hung.

| undone | test |
| --- | --- |
| late replies keep a link with its relay | `TestALinkStaysWithARelayThatBringsItsOwnersLateReplies` |
| requests are parked | `TestAnOwnerThatStandsStillHoldsUpNoLinkToAnother` |
| replies wait for other owners' | `TestTheRepliesOfSeveralOwnersWaitForOneAnother`, which hung |
| a trunk's end closes only its own links | `TestATrunksEndClosesOnlyItsOwnLinks` |
| a client has one link to an owner | `TestARelayTakesNothingOnAClientsWord`, which hung |
| owners rank a relay by its address | `TestClientsAreSpreadOverRelaysAndStayWithTheirOwn`; `TestAClientReachesAllOwnersOverOneConnection`, which hung |

Those that hung were ended after 6 to 20 s. a6a57abc, which keeps a relay that gains a light shard, came with no test. The pause in `giveRelayAChance` was not undone.

## The log

Eight workers prepared, attached and released transactions with a key in each of two tables, on three and on five nodes, with and without TLS. Every node got SIGKILL at a random moment, which cannot show a missing sync.
A disk hung by `fsfreeze` on a loop device, and its folder was put back as it was while frozen. A slow disk was one that froze again and again, for up to 0.8 s. An old copy was taken 0.2 to 1.7 s before the cut.

A rival tried every prepared key from the moment of the restart. Then each prepared name had to attach, each slot's last three released names had to be gone, and each fence had to rise.
All that held in the 47 cuts that could be judged. Two of them began with the folders of 2394c0eb, and 27 had one disk hung and another's folder old.

| at the restart | the cluster | the prepared locks |
| --- | --- | --- |
| a hung disk, an old folder, or both; one empty folder of five | returned by itself in 5 to 7 s | came back |
| one empty folder of three | needed the `recover` that the status gave, and kept its id | came back |
| one node of five gone | likewise | some shards stayed closed until `Recover`, which took a minute |
| two empty folders, or one node of three gone | needed a forced `recover`, as the status said | were given up, and the cluster stayed closed until `Recover` |

Four more cuts were spoilt by the checker's own mistakes, and those cases were run again. It had called `Recover` with a client's certificate, given that only 25 s, and named a dead node in place of `ADDR`.

The manual said that a cluster of three with too few folders needs a forced recovery, which gives up prepared locks. It did not say that an empty node at the lost one's address avoids that. Now it does.

## A refusal that was cut short

`TestBadFramesCloseOnlyTheirOwnLink` failed in 12 runs of 1,000, with an EOF in place of the reason. A closing link can be flushed by two goroutines, and the second closed it while the first was writing.
It now waits for that write, and the test passed 1,000 times. At 2394c0eb it had passed 500 times, and we did not trace what made the race likelier.
