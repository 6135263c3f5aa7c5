# An owner warns its standby of a silence

- **Problem.** Over half of the seeds that fail have a cycle through a silent client while a shard is away. A promoted standby gave such a client 0.4 s more, or 0.75 s if it had never heard it, however long it had been silent.
- **Options.** Carry the silence to the standby. Count less of an owner's own absence in the client's favour. Fail the waiter's call. Or shorten the silence.
- **Choice.** The first two. The silence counts from when either node last heard the client, and an owner's absence counts only from when it heard no client at all.
- **Deciding number.** A cycle whose owner dies 1.3 s into the silence now ends in time. With the owner cut off from the coordinators for 1.5 s, the silent client's locks go after 2.40 s, where it was 2.82 s.
- **Status.** It stands, but [a sweep](known-causes.md#the-sweeps) hardly shows it. The goal of under 50 failures in a million is missed.

*The code of what lost.* The other options were only weighed. All runs and readings here were model-run.

## The rule

An owner looks at the client of each awaited mirrored branch. Once that has been out of touch for 0.5 s, the owner sends the branch's head again, with the silence. It withdraws that within 0.1 s of the client's return.
It sends no warning while the silence may be its own doing. A promoted standby with a warning gives the client only the rest of the 1.5 s, counted from when it or the owner last heard it. `owner/silence.go` has this.

The standby keeps warnings by client and not by branch. Eight more bytes in each branch failed the test of what 8,000 waiting retries may cost.

## The promise that gives way

Rule 17.9 gave every client at least 0.4 s to find the next owner. A client that the standby has been warned of now gets none of that, unless the standby has heard it since.

1. The 0.4 s are for a client that was in touch. One that both nodes have missed for 1.5 s is silent by rule 12.6 as it is written.
2. No lock goes while it is trusted. A standby gives no trust, and the former owner's has ended by the promotion.
3. A client loses by it if it does not renew at the standby, and had been away for 0.5 s when the owner's stream stopped. Its break may then be over within the second. That takes two faults, and a deadlock's end in 2 s ranks above keeping locks through a fault.

A second model checked this. It found the third step too narrow at first, since a withdrawal is also lost when the owner and its standby are parted.

## Why the sweeps hardly show it

The known cause is many causes. Of 46 failures in 200,000 seeds at c0e6f9a6, 26 had it. By their lists of faults and about a dozen traces, they have three faults or more as a rule, and no one kind makes up even half.

| kind | for example | what would end it |
| --- | --- | --- |
| The shard is still away when the 2 s are over. | 910038164, 910113088 | Only the waiter's own client can act then. |
| The client is back for a moment, and then it or its owner fails. | 910072829, 910088395 | A silence that a short return does not end. |
| The owner had been cut off, and gives its clients time to return. | 910036493, 910064142 | In part, the second choice above. |
| The end of the silent client's branch waits for a standby. | 910174031, 910188089 | Rule 26.7 would have to give way. |
| A promotion gives a silent client new time. | 910121367 | The warning. |

The arithmetic is against any small change. A silence takes 1.55 s, and rule 12.3 allows nothing for the first 0.75 s of an outage. So a cycle is late whenever an outage of over 0.45 s does not overlap the silence.

## The options that were not built

| option | why not |
| --- | --- |
| The owner tells the waiters of the silence too, and a waiter's call fails 0.35 s after that is over. | By a reading of the 46 it would end about 12. A healthy payment would then fail for another client's fault, and the oracle would need a new excuse. |
| Each waiter needs word, every 1.9 s, that its holder is in touch and hides no call. | It might end over half. But it needs a message for every long wait, and fails calls through any slow failover. |
| A silence of 1.25 s. | A break of a second, a renewal that was due, and a new connection do not fit into that. |
| The standby counts from when it got the branch, with no warning. | The clients behind the public API never renew at standbys, so all would count as silent. |

## Wrong guesses

- That seven in ten failures had one cause, since they had one name.
- That a seed which passes after a change was mended by it. Of the 46, 33 passed afterwards, and fresh seeds failed nearly as often as before. One more message gives a run another course.
