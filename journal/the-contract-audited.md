# Which of the contract's changes were approved

- **Problem.** A list of changes to the contract was approved before the third design was built, and any other promise that is not kept is a bug. But rules gained exceptions while bugs were mended.
- **Options.** Let the contract's text stand, or compare each rule with ae9974d2's contract, its guarantees and its Go documentation.
- **Choice.** The second, in a model-run review by a model that wrote none of the code. One promise was restored, and six exceptions are now known issues.
- **Deciding number.** Five of the six were shown in scenes of under 25 lines. One is a victim of a cycle that never stood.
- **Status.** It stands. It leaves out rules 12.3, 12.6 and 12.7: see [lost-waits](lost-waits.md).

*The code of what lost.* No design lost here.

## Weaker, and not approved

| rule | at ae9974d2, or as approved | now | what was done |
| --- | --- | --- | --- |
| the modes | `NoKeyUpdate` was 3, and `Exclusive` 4. | 3 was `Increment`, and 4 `NoKeyUpdate`. | [Restored](increments.md) |
| 13.2 | A wait ends when its owner hears that it is withdrawn. | A mirrored one lasts until the standby hears. | [Open](bugs/a-standbys-stale-wait-makes-a-victim.md) |
| 9.7 | `ErrLimit` is for a call that cannot fit. | A range that fits gets it beside an earlier call. | [Fixed](bugs/a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) |
| 9.8 | The same. | Sharing keys that fit get it beside a `LockAll` that coarsens. | [Open](bugs/a-lockall-that-passes-a-limit-leaves-a-range.md) in fewer cases, and no longer a rule |
| 10.3 | A call holds up keys outside a range after 16 retreats. | It also does after 64 short ranges. | [Open](bugs/short-ranges-end-a-calls-stepping-aside-early.md) |
| 17.8 | Doubt ends with the lease, unless the transaction is mirrored. | One that is cut off during a move has 10 s. | [Fixed](bugs/a-doubt-after-a-move-outlasts-the-lease.md) |
| 4.4 | Only first calls, and those of a burst, wait outside a jam. | A holder's later call can. This was only read. | [Open](bugs/a-jam-among-a-few-keys-closes-the-whole-table.md), with the bug that it narrows |

None of the six was simply taken out, since each is the price of another fix. Rule 2.7's limit of about 1 MiB [was a known issue already](bugs/a-big-call-takes-a-round-trip-for-each-chunk.md).

## Approved, or needed for a stated goal

| rule | why |
| --- | --- |
| 2.4 to 2.6, 14.4 | A part counts as held after a late recall or 16 retreats. The protocol then adds the call's keys to its weight. |
| 2.7 (two round trips), 4.2, 4.7, 7.2, 7.5, 7.6, 12.4, 12.5, 13.1, 14.1 to 14.3, 15.3, 15.4, 16.1, 17.4, 18.6, 22.4, 24.1, 25.2 | Each is in the list, or in the protocol that came with it. |
| 4.1, 4.10 | Not in the list. But a hot key had to keep 80% of its commits under short deadlines, with no option set, and a queue by age serves those who are about to give up. Only a call close to its own deadline loses its turn. |
| 5.4 | Errors had to name the blocker, with `errors.Is` working as before. ae9974d2's guide tested the context's error with that too. A program that uses `==` breaks, and no error can both equal the context's and carry a holder. |
| 11.7 to 11.9 | A client may refuse new transactions beyond a bound. The goal spares 100,000 that hold or wait for locks, and 11.8 counts neither. |
| 15.2, 26.5, 26.7 | The protocol frees a mirrored transaction's keys only once the standby knows, and the design accepts that this can wait for etcd. |
| 17.8 while a node keeps the locks, 17.9 | Not in the list. But a move had to abort nobody, also far clients and through a stall of etcd. |
| 18.7 | A mirrored call waits for an absent shard. It gives up after 10 s, where every such call did after 1.25 s. |
| 22.2 | Any lock of 100 ms is long. So is a queue that takes over 100 ms, and we count a shard's backlog as one. |
| 26.4, first half | A failover restarts clients' leases. |
| 26.8 | The design of standbys has copies count against lock memory, and go first. |
| 27.2 | The protocol has a prepared branch lose its waits with its client's lease. |

## No weaker than at ae9974d2

| rule | why |
| --- | --- |
| 2.3 | The old rule 2 let a waiting call reserve any of its parts. Only the guide said that those were the earlier ones. |
| 4.6 | The old guarantees had it for tables where over 32 wait. A call is now stopped up to 32 more times, and no number was promised. |
| 11.4 | `ErrLimit` always stood for lock memory too, waiters included. |
| 11.5 | An overloaded owner's refusals were allowed. One now comes after 50 ms, where the guarantees gave 100. |
| 17.5 | A starved owner took up to 3 s before. Over 333 owners now take up to 0.2 s more. |
| 22.1 | No time was promised for a yield. |
| 26.4, second half; 26.6 | They are about locks that a failover used to lose altogether. A victim was promised only a longest time. |
| 27.9 | Prepared transactions are new. The design fails one call of such a cycle. A second fails only if the first one's client is silent, as the 2 s demand. |
