# The manual is for a first reading, and the exact rules are for contributors

- **Problem.** The README and `docs/` had 47,400 words. The contract had 138 rules, full of tuning constants, and a user could not find what to rely on.
- **Options.** Reword the 138 rules in place; renumber a shorter list and drop the rest; keep the rules as they are, and write a second, plain contract above them.
- **Choice.** The last. The contract has 41 clauses, C1 to C41, and each cites its [exact rules](../docs/internals/rules.md), which kept their words and numbers.
- **Deciding number.** 78 files of code and tests cite a rule by its number. The contract went from 7,800 words to 1,900, and the whole manual to about 22,000.
- **Status.** It stands. All the reading and checking was model-run.

*What lost* was only reasoned about. `git show 2394c0eb:docs/PAGE.md` gives each earlier page.

## Why two contracts

A trial reworded five rules in place. They read far better, but three of them lost a bound, such as the 128 transactions of rule 26.9. Plain words and exact bounds pull apart.
The price of two texts is that they can drift, and no test compares them. So a clause gives the usual case, names its exceptions only by kind, and must promise less than its rules.

## Where the words went

| what | where it is now |
| --- | --- |
| the exact rules, the architecture and the glossary: 12,500 words | `docs/internals`, unchanged but for links and this round's features |
| thresholds of leases, queues, sick nodes, spinning and old folders | [`thresholds.md`](../docs/internals/thresholds.md), in their old words |
| figures and goals against earlier versions, with the goals that were missed | `git show 2394c0eb:docs/performance.md`, and `docs/figures` at that commit |
| the user pages' other 31,000 words | rewritten. Most of the saving is in facts that stood on two or three pages, in samples of output, and in tables that became sentences |

## What the checks found

The first draft cut too much: it came to 20,000 words, and a list of each old page's facts showed over a hundred that a user still needs. Most were a clause long, such as that a retry inherits no option.

Read against the rules, seven clauses of the draft promised too much. For example, "one of the two disks may be lost" is false for a node with `--scratch`, and three keepers then need a command.

A run of the manual's steps on real nodes with TLS stumbled twice:

- The example called `Recover` and `Relock` on one client. With TLS that must be an admin's, so the application's own certificate could not attach afterwards. A bullet below the example warned of that, and the reader still did it. The example now has two clients.
- After a power cut that also loses one of three machines, the recovery is forced, and the command in the status has the placeholder `ADDR`. The manual said neither.
