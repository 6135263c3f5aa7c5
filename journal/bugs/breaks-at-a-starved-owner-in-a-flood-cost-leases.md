# Breaks at a starved owner in a flood cost clients their leases

Ids: none (found later). State: open.

**Found by** `rowlock-lab chaos flood`, unchanged.

**How it showed.** These are all the runs that were made on 16 cores. The machine's other 16 were busy. The last six runs took the three commits in turn.

| code | passed | what broke |
| --- | --- | --- |
| `01b90d7` | 2 of 2 | |
| `840e251a` | 2 of 2 | |
| `a43d2587` | 2 of 6 | In four runs, 6 to 182 transactions were aborted, and 48 to 334 calls were refused with no excuse. The examples that were read had lost their lease. In two of those runs a cycle stood for up to 2.11 s. |

No key was held twice in any run.

**Cause.** Not traced. The runs suggest that a fix after `840e251a` has made it likelier, but are too few to prove that. Those two builds carried about the same load. The changes that such a flood reaches are the calls of owners to their seeds, one more report of a holder's progress, and the wait for ranges to be kept.

**Fix.** Not tried.

**Cost.** None yet.

**Test.** `TestBreaksAtAFloodedOwnerWithASixthOfACoreAbortNobody` in `lab/chaos/drill_test.go`.
