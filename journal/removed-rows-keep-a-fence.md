# Removed rows keep a fence

**Problem.** [A stale increment was accepted](bugs/pgfence-accepts-a-stale-increment-of-a-replaced-row.md) by a row that had taken the place of another. An increment has read nothing, so it cannot tell the two apart. Something must outlive the old row.

Only the last option was built. The others were rejected by argument, and nothing was timed.

| option | verdict |
| --- | --- |
| Leave the deleter's stamp in `rowlock_stamps` | The deleter could write a row that another has inserted. A stamp also belongs to one partition, and the new row may be in another. |
| Remove such a stamp at the commit if the row is then absent | It needs no lasting space, but misses a holder that deletes and inserts in two transactions. The functions' owner may also lack the right to look for the row. |
| One highest fence of any deletion for each table | Fences of different shards cannot be compared, so healthy increments would be refused for good. |
| Entries that expire | A pause has no bound, so safety would rest on a clock. |
| A table of its own, with one entry for each key, which only increments read | Chosen. Stamps mean what they did, and an upgrade only adds a table. |

The price is space that grows with the number of keys ever removed. Each entry has its time, so an operator who knows that no older process is alive can prune them.
