# A power cut on separate machines

- **Problem.** Killing a process leaves its page cache, so no test on one machine can show that [the log of prepared locks](the-log-of-prepared-locks.md) lacks an `fsync`.
- **Options.** The simulator's disk, which drops what was not synced; machines that really lose it.
- **Choice.** Both.
- **Deciding number.** None yet.
- **Status.** The run is still to be made.

## The question for separate machines

Does every prepared payment come back, and no released one, when all nodes lose their unsynced writes at once? Does the same check fail without the `fsync`? Three nodes and a client answer that.
