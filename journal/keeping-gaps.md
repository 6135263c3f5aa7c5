# Coarsening: one range, or several that keep the gaps

- **Problem.** One outlying key makes the smallest covering range nearly a table lock.
- **Options.** Coarsen into one range, or into up to 512 that leave the widest gaps open.
- **Choice.** Both, chosen for each table. One range is the default.
- **Deciding number.** Beside 100 clusters of rows, one range blocked 96% of the other transactions and keeping gaps blocked none, for 7 to 21 times the shard's time.
- **Status.** It stands.

*The code of what lost.* Neither lost: both are in the present code.

## The problem

One outlying key, such as a fee account, makes the smallest covering range nearly a table lock.

## Options

The default is a single range. A table may instead keep gaps: a replacement is then up to 512 ranges, and takes at most half the
budget, so that the other half fills with exact keys before the next one. The widest gaps stay open. Gaps that others hold may displace only
the narrower half of those, since others soon leave and a closed gap stays closed.

    go test ./internal/core/locktable -run xxx -bench Gaps -benchtime 1x

3M rows of 100M in calls of 1,000, at the default budget, with the highest row first. "Blocked" is the share of 100,000 one-row
transactions, uniform over the table, that then wait although their row was not settled. Times are the lock table's alone, from single runs
on a heavily loaded VM. Each cell is *ascending order / random order*.

| settlement | policy | blocked by a gap, % | time in the shard, ms | p99 step, µs |
| --- | --- | --- | --- | --- |
| dense | one range | 0 / 0 | 16 / 55 | 7 / 58 |
| | gaps | 0 / 0 | 127 / 452 | 347 / 348 |
| 100 clusters | one range | 96 / 96 | 19 / 69 | 6 / 65 |
| | gaps | 0 / 0 | 142 / 452 | 403 / 358 |
| a block and an outlier | one range | 97 / 97 | 15 / 58 | 7 / 65 |
| | gaps | 0 / 0 | 159 / 570 | 340 / 479 |
| scattered uniformly | one range | 96.0 / 96.0 | 30 / 39 | 7 / 26 |
| | gaps | 95.9 / 95.9 | 539 / 829 | 1,217 / 2,526 |

## Choice

Both stay, chosen per table. Keeping gaps frees the table for clusters and outliers: not one of 100,000 was blocked. It costs 7 to 21 times
the shard's time, and each coarsening holds the shard for a third of a millisecond or more, which bystanders feel. So it is not the default.

**Neither helps a settlement that is scattered uniformly**, nor, by construction, one with many more than 512 clusters. Raise that table's
budget instead: an exact key in a big ascending call costs 8.5 bytes.

A surprise: under a single range, a late outlier often does no harm. Once the block is covered its keys cost nothing, the budget is never
passed again, and the outlier stays exact. Our first benchmark shuffled it in, and showed no difference between the policies.
