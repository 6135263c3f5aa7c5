# Clients that dial a slow owner to death

- **Problem.** Nine minutes into [a night on 200 small machines](runs-at-scale.md#the-long-night), the busiest owner stopped serving, and did nothing but accept connections until it was replaced, over seven minutes later.
- **Options.** Never dial beside an open connection; slow every dial down; or slow them down only once no lease can be saved.
- **Choice.** The last. Each attempt under way then doubles the wait for the next, and a connection that was slow to make is given time to answer.
- **Deciding number.** On a path of 6,000 packets a second, 200 clients never recovered from their owner's pause of one or two seconds, in four runs. Now they do in 8 to 11 s, in six runs of six.
- **Status.** It stands. The first second and a half was still a storm, and could cost locks. [That is mended](bugs/clients-dialled-a-paused-owner-until-their-leases-ran-out.md), also [where the client cannot ask its kernel](bugs/a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md).

*The code of what lost.* The old rules are in the parent of 63a8032. The trials below were switches of a few lines, and have no commit.

## The cause

A client dials again when a link has been silent for 0.6 s, because the connection may be dead, and replaces it as soon as the new one is made. It did so every 80 ms, and after 20 attempts every 200 ms.
[An earlier rule](handshake-storms.md) held dials back only when there was no connection at all. The owner's machine could take about 1,000 connections a second, and 200 clients offered just that.
Thousands stood in its queue, so each was replaced before the node had read its `HELLO`. The node kept its lease all the while, since the coordinators' connections were old.

The simulator has tests of this, and they passed. It charges a node for a connection, but its network has no queue.

## Trials

In a network namespace, `tc qdisc add dev lo root tbf rate 48mbit burst 80k mpu 1000 limit 800k` makes a path that counts packets, and queues some seconds of them.
200 clients ran `rough-night --tables 1 --keys 2 --key-skew 0` at 500 to 1,000 a second, and the one node was stopped for 1 or 2 s.

| rule | runs that recovered | connections made, in thousands |
| --- | --- | --- |
| as it was | 0 of 4 | 34, in the one run that counted them |
| dial quickly only within a lease of the last *reply*, and double the wait otherwise | 0 of 3 | not counted |
| dial quickly only within a lease of the last *request that was answered* | 0 of 3 | 15 to 16 |
| and spare a connection that was slow to make | 3 of 3, slowly | 3 to 5 |
| and take late answers for a sign of life for 0.6 s, if their requests were sent during the silence (**kept**) | 6 of 6 | 2.2 to 3.7 |
| double the wait and spare slow connections, even while a lease runs out | 3 of 3, in 6 to 7 s | 1.8 to 2.2 |
| never dial beside an open connection | 3 of 3, **at once** | 0.2 |

The last two rows are better here. We did not take them because a client would then lose its locks to a break of under a second that leaves its connection dead, which rule 17 forbids.
Asking the kernel whether the node still acknowledges what is sent would tell the two cases apart. That was done later.

On the 200 machines, at 40,000 a second, we then stopped the busiest owner for a second. It accepted 1,600 connections, and served as before within 3 s. It did end 100 transactions whose leases had run out.

## A client that is short of CPU

One process with 3,200 TLS links to make, on a third of a core, did not get them made in 16 s. On a whole core it did. Having its handshakes take turns, as a node's do, did not help, and was dropped.
That was before this change, and has not been tried since.
